package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"gossipmap/internal/storage/replica"
)

// A value above maxPartBytes is stored in parts. Its key holds splitRecordVersion (1 byte)
// and the prefix of their keys, and is written last, so a reader sees all of it or nothing.
const (
	splitRecordVersion = 2
	maxPartBytes       = replica.MaxTransactionBytes / 4 // an event has two values
)

// prepareValue returns the value that stores content in a record. It first commits any parts, under partPrefix.
func (w *Writer) prepareValue(ctx context.Context, partPrefix string, content []byte) ([]byte, error) {
	value, err := compressValue(content)
	if len(value) <= maxPartBytes {
		return value, err
	}
	prefix := fmt.Sprintf("%s%x/", partPrefix, sha256.Sum256(value))
	for index, part := range slices.Collect(slices.Chunk(value, maxPartBytes)) {
		if err := w.commitTransaction(ctx, new(replica.Transaction).Put(makeKey(prefix, uint64(index)), part)); err != nil {
			return nil, err
		}
	}
	return append([]byte{splitRecordVersion}, prefix...), nil
}

// getLocalValue returns the value at key, joined from its parts if it has any.
func (a *Archive) getLocalValue(key string) ([]byte, error) {
	value, err := a.node.GetValue(key)
	if len(value) == 0 || value[0] != splitRecordVersion {
		return value, err
	}
	var joined []byte
	err = a.node.ScanPrefix(string(value[1:]), func(_ string, part []byte) error {
		joined = append(joined, part...)
		return nil
	})
	return joined, err
}
