package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// MaxTransactionBytes is the largest encoded size of a transaction.
const MaxTransactionBytes = 16 << 20

type operationKind uint8

// The values are stored in the Raft log.
const (
	operationPut          operationKind = 1
	operationDelete       operationKind = 2
	operationDeletePrefix operationKind = 3
	operationRequire      operationKind = 4
)

type operation struct {
	_     struct{} `cbor:",toarray"`
	Kind  operationKind
	Key   []byte
	Value []byte
}

// command is the payload of a log entry.
type command struct {
	_ struct{} `cbor:",toarray"`
	// ID is unique within the entry's term. Each process counts from a random value.
	ID         uint64
	Operations []operation
}

// Transaction is a list of changes that are applied atomically and in order,
// if all of its conditions held before the first. The zero value is empty.
type Transaction struct{ operations []operation }

// Put sets key to value.
func (t *Transaction) Put(key string, value []byte) *Transaction {
	return t.addOperation(operationPut, key, value)
}

// Delete removes key.
func (t *Transaction) Delete(key string) *Transaction {
	return t.addOperation(operationDelete, key, nil)
}

// DeletePrefix removes every key that starts with prefix.
func (t *Transaction) DeletePrefix(prefix string) *Transaction {
	return t.addOperation(operationDeletePrefix, prefix, nil)
}

// Require adds the condition that key has the expected value, or is absent if expected is nil.
func (t *Transaction) Require(key string, expected []byte) *Transaction {
	return t.addOperation(operationRequire, key, expected)
}

func (t *Transaction) addOperation(kind operationKind, key string, value []byte) *Transaction {
	t.operations = append(t.operations, operation{Kind: kind, Key: []byte(prefixData + key), Value: value})
	return t
}

// applyTo adds the command's changes to an indexed batch and to digest, or returns ErrConflict.
func (c *command) applyTo(batch *pebble.Batch, digest *contentDigest) error {
	for _, condition := range c.Operations {
		if condition.Kind != operationRequire {
			continue
		}
		actual, err := getValue(batch, condition.Key)
		if err != nil {
			return err
		}
		if (actual == nil) != (condition.Value == nil) || !bytes.Equal(actual, condition.Value) {
			return ErrConflict
		}
	}
	for _, change := range c.Operations {
		if err := change.applyTo(batch, digest); err != nil {
			return err
		}
	}
	return nil
}

func (o operation) applyTo(batch *pebble.Batch, digest *contentDigest) error {
	switch o.Kind {
	case operationPut:
		removed, err := hashKey(batch, o.Key)
		*digest += hashPair(o.Key, o.Value) - removed
		return errors.Join(err, batch.Set(o.Key, o.Value, nil))
	case operationDelete:
		removed, err := hashKey(batch, o.Key)
		*digest -= removed
		return errors.Join(err, batch.Delete(o.Key, nil))
	case operationDeletePrefix:
		removed, err := hashPrefixes(batch, string(o.Key))
		*digest -= removed
		return errors.Join(err, batch.DeleteRange(o.Key, getPrefixEnd(o.Key), nil))
	case operationRequire:
		return nil
	default:
		return fmt.Errorf("%w: log operation kind %d", ErrUnsupportedFormat, o.Kind)
	}
}
