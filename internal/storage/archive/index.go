package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
)

// indexBlockLength is the number of records that one indexBlock describes. At least as many
// records follow the last block, so no block has a running sweep, and no block ever changes.
const indexBlockLength = 256

// indexBlock describes consecutive records of a list. Its key has the number of the last one.
// Readers scan the records after the last block, so a list is complete without its index.
type indexBlock struct {
	First, Last      uint64
	Earliest, Latest time.Time
	// Notable is set only for sweeps. It holds the result of selectNotableSweeps for all up to Last.
	Notable []measurement.SweepID `cbor:",omitempty"`
}

// recordList is a list of numbered records, each with the time by which a Period selects it.
type recordList[T any] struct {
	prefix  string
	getTime func(*T) time.Time
}

var (
	sweepList    = recordList[measurement.Sweep]{prefixSweep, func(s *measurement.Sweep) time.Time { return s.StartedAt }}
	manifestList = recordList[manifestRecord]{prefixManifest, func(m *manifestRecord) time.Time { return m.Window.Instant.Time() }}
)

// getLastBlock returns the zero value if the list has no index.
func (l recordList[T]) getLastBlock(a *Archive) (indexBlock, error) {
	key, value, err := a.node.GetLast(prefixIndex + l.prefix)
	if key == "" || err != nil {
		return indexBlock{}, err
	}
	return decodeRecord[indexBlock](value)
}

// extendIndex adds the blocks that are due. addSummary, unless nil, completes a block from the one before it and its records.
func (l recordList[T]) extendIndex(ctx context.Context, w *Writer, addSummary func(block, previous *indexBlock, records []T) error) error {
	previous, err := l.getLastBlock(w.archive)
	for err == nil {
		var numbers []uint64
		var records []T
		err = l.scanRecords(ctx, w.archive, numberRange{previous.Last + 1, maxNumber}, false, func(number uint64, record T) bool {
			numbers, records = append(numbers, number), append(records, record)
			return len(records) < 2*indexBlockLength
		})
		if err != nil || len(records) < 2*indexBlockLength {
			return err
		}
		times := make([]time.Time, indexBlockLength)
		for index := range times {
			times[index] = l.getTime(&records[index])
		}
		block := indexBlock{
			First: numbers[0], Last: numbers[indexBlockLength-1],
			Earliest: slices.MinFunc(times, time.Time.Compare), Latest: slices.MaxFunc(times, time.Time.Compare),
		}
		if addSummary != nil {
			err = addSummary(&block, &previous, records[:indexBlockLength])
		}
		if err == nil {
			err = w.commitRecord(ctx, new(replica.Transaction), makeKey(prefixIndex+l.prefix, block.Last), block)
		}
		previous = block
	}
	return err
}

// ExtendIndexes indexes the sweeps and manifests that have been added, also by earlier releases.
func (w *Writer) ExtendIndexes(ctx context.Context) error {
	addNotable := func(block, previous *indexBlock, records []measurement.Sweep) error {
		earlier, err := w.archive.getLocalSweeps(previous.Notable)
		block.Notable = selectNotableSweeps(append(earlier, records...))
		return err
	}
	return errors.Join(sweepList.extendIndex(ctx, w, addNotable), manifestList.extendIndex(ctx, w, nil))
}

// selectNotableSweeps returns the ascending IDs of the sweep with the latest alarm, and of the last sweep of each kind.
func selectNotableSweeps(sweeps []measurement.Sweep) (ids []measurement.SweepID) {
	type kind struct {
		outcome     measurement.Outcome
		reasonCode  measurement.RefusalCode
		isScheduled bool
	}
	isSeen := map[kind]bool{}
	for _, sweep := range slices.Backward(sweeps) {
		if current := (kind{sweep.Outcome, sweep.ReasonCode, !sweep.ScheduledFor.IsZero()}); !isSeen[current] {
			isSeen[current], ids = true, append(ids, sweep.ID)
		}
	}
	ids = append(ids, slices.MaxFunc(sweeps, func(a, b measurement.Sweep) int { return a.AlarmAt.Compare(b.AlarmAt) }).ID)
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (a *Archive) getLocalSweeps(ids []measurement.SweepID) (sweeps []measurement.Sweep, err error) {
	sweeps = make([]measurement.Sweep, len(ids))
	for index := 0; index < len(ids) && err == nil; index++ {
		sweeps[index], err = getLocalRecord[measurement.Sweep](a, makeKey(prefixSweep, ids[index]))
	}
	return sweeps, err
}

// ListRecentSweeps returns, in ascending order of ID, at least the last 256 sweeps. Of the earlier ones it has that with
// the latest alarm, and the last of each outcome and refusal code, both scheduled and requested. Its time does not grow with the history.
func (a *Archive) ListRecentSweeps(ctx context.Context) ([]measurement.Sweep, error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return nil, err
	}
	block, err := sweepList.getLastBlock(a)
	if err != nil {
		return nil, err
	}
	sweeps, err := a.getLocalSweeps(block.Notable)
	if err != nil {
		return nil, err
	}
	err = sweepList.scanRecords(ctx, a, numberRange{block.Last + 1, maxNumber}, false, func(_ uint64, sweep measurement.Sweep) bool {
		sweeps = append(sweeps, sweep)
		return true
	})
	return sweeps, err
}
