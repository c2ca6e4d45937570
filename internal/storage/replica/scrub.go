package replica

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The scrubber reads 8 MiB a second, so that a pass over 100 GiB takes under 4 hours.
const (
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 125 * time.Millisecond
	scrubPassInterval = 7 * 24 * time.Hour
)

// runScrubber reads the whole store after each start and then weekly. Pebble
// verifies each block's checksum, so damage to rarely read data is found while
// the other members still have intact copies.
func (i *incarnation) runScrubber() {
	var next []byte
	for delay := scrubStepInterval; waitForDuration(i.ctx, delay); {
		var err error
		if next, err = scrubRange(i.db, next); err != nil {
			i.config.Logger.Error("cannot verify the store", "error", err)
		}
		if delay = scrubStepInterval; next == nil {
			delay = scrubPassInterval
		}
	}
}

// scrubRange reads scrubStepBytes from key start, and returns the next key, or nil at the end.
func scrubRange(db pebble.Reader, start []byte) (next []byte, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: start})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	byteCount := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if byteCount >= scrubStepBytes {
			return bytes.Clone(iterator.Key()), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		byteCount += len(iterator.Key()) + len(value)
	}
	return nil, nil
}
