package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// GetIncarnationID changes whenever the store is reopened. Otherwise the local state changes only by committed writes.
func (n *Node) GetIncarnationID() uint64 { return n.current.Load().id }

// GetValue returns the locally applied value of key, or nil if key is absent.
func (n *Node) GetValue(key string) (value []byte, err error) {
	err = n.useContents(func(current *incarnation) error {
		value, err = getValue(current.db, []byte(prefixData+key))
		return err
	})
	return value, err
}

// GetLast returns the highest locally applied key with prefix, and its value.
// The key is "" if there is none.
func (n *Node) GetLast(prefix string) (key string, value []byte, err error) {
	err = n.useContents(func(current *incarnation) error {
		iterator, err := newPrefixIterator(current.db, prefixData+prefix)
		if err != nil {
			return err
		}
		if iterator.Last() {
			value, err = iterator.ValueAndErr()
			key, value = string(iterator.Key()[len(prefixData):]), bytes.Clone(value)
		}
		return errors.Join(err, iterator.Close())
	})
	return key, value, err
}

// ScanPrefix calls visit, in key order, for each pair with prefix in one
// consistent local state. The value is valid only during the call.
func (n *Node) ScanPrefix(prefix string, visit func(key string, value []byte) error) error {
	return n.useContents(func(current *incarnation) error {
		return scanPrefix(current.ctx, current.db, prefixData+prefix, func(key, value []byte) error {
			return visit(string(key[len(prefixData):]), value)
		})
	})
}

// ScanRange is ScanPrefix for the keys in [start, end), in descending order if isReverse.
func (n *Node) ScanRange(start, end string, isReverse bool, visit func(key string, value []byte) error) error {
	return n.useContents(func(current *incarnation) error {
		iterator, err := current.db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefixData + start), UpperBound: []byte(prefixData + end)})
		if err != nil {
			return err
		}
		seekStart, advance := iterator.First, iterator.Next
		if isReverse {
			seekStart, advance = iterator.Last, iterator.Prev
		}
		for isValid := seekStart(); isValid && err == nil; isValid = advance() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				err = cmp.Or(context.Cause(current.ctx), visit(string(iterator.Key()[len(prefixData):]), value))
			}
		}
		return errors.Join(err, iterator.Close())
	})
}

// EstimateBytes returns the disk space of the keys from start to end. It omits writes that are only in the write-ahead log.
func (n *Node) EstimateBytes(start, end string) (byteCount uint64, err error) {
	err = n.useIncarnation(func(current *incarnation) error {
		byteCount, err = current.db.EstimateDiskUsage([]byte(prefixData+start), []byte(prefixData+end))
		return err
	})
	return byteCount, err
}

// GetFreeBytes returns the space that is available in the data directory.
func (n *Node) GetFreeBytes() (uint64, error) {
	usage, err := n.fs.GetDiskUsage(n.config.DataDirectory)
	return usage.AvailBytes, err
}
