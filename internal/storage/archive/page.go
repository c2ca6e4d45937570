package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// maxNumber is above that of every record.
const maxNumber = math.MaxUint64 - 1

// Period is an interval of time.
type Period interface {
	// Overlaps reports whether the period has a time from earliest to latest.
	Overlaps(earliest, latest time.Time) bool
}

// Page selects a part of a list. The zero value selects all, in ascending order of number.
type Page struct {
	// Period, unless nil, selects sweeps by their start and manifests by their instant.
	Period        Period
	IsNewestFirst bool
	// After, unless 0, is the number that precedes the page in its order.
	After uint64
	// Limit, unless 0, is the largest number of records.
	Limit int
}

// numberRange is a closed interval.
type numberRange struct{ first, last uint64 }

// errScanEnded stops a scan without a failure.
var errScanEnded = errors.New("the scan has ended")

// scanRecords passes the local records with numbers to visit, until that returns false.
func (l recordList[T]) scanRecords(ctx context.Context, a *Archive, numbers numberRange, isReverse bool, visit func(uint64, T) bool) error {
	if numbers.first > numbers.last {
		return nil
	}
	err := a.node.ScanRange(makeKey(l.prefix, numbers.first), makeKey(l.prefix, numbers.last+1), isReverse, func(key string, value []byte) error {
		number, numberErr := parseKeyNumber(key, l.prefix)
		record, err := decodeRecord[T](value)
		if err := cmp.Or(ctx.Err(), numberErr, err); err != nil {
			return annotateError(err, "key %q", key)
		}
		if !visit(number, record) {
			return errScanEnded
		}
		return nil
	})
	if errors.Is(err, errScanEnded) {
		return nil
	}
	return err
}

// listRanges returns the ascending ranges of numbers whose records can be in period.
func (l recordList[T]) listRanges(ctx context.Context, a *Archive, period Period) (ranges []numberRange, err error) {
	var lastIndexed uint64
	if period != nil {
		blocks := recordList[indexBlock]{prefix: prefixIndex + l.prefix}
		err = blocks.scanRecords(ctx, a, numberRange{0, maxNumber}, false, func(_ uint64, block indexBlock) bool {
			if lastIndexed = block.Last; period.Overlaps(block.Earliest, block.Latest) {
				ranges = append(ranges, numberRange{block.First, block.Last})
			}
			return true
		})
	}
	return append(ranges, numberRange{lastIndexed + 1, maxNumber}), err
}

// readPage is linearizable. nextAfter is Page.After of the next page, or 0 if that is empty.
func (l recordList[T]) readPage(ctx context.Context, a *Archive, page Page) (records []T, nextAfter uint64, _ error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return nil, 0, err
	}
	return l.readLocalPage(ctx, a, page)
}

func (l recordList[T]) readLocalPage(ctx context.Context, a *Archive, page Page) (records []T, nextAfter uint64, _ error) {
	ranges, err := l.listRanges(ctx, a, page.Period)
	bounds := numberRange{min(page.After, maxNumber) + 1, maxNumber}
	if page.IsNewestFirst {
		bounds = numberRange{0, page.After - 1} // 0 wraps around
		slices.Reverse(ranges)
	}
	records = []T{}
	var lastNumber uint64
	for index := 0; index < len(ranges) && err == nil && nextAfter == 0; index++ {
		numbers := numberRange{max(ranges[index].first, bounds.first), min(ranges[index].last, bounds.last)}
		err = l.scanRecords(ctx, a, numbers, page.IsNewestFirst, func(number uint64, record T) bool {
			switch at := l.getTime(&record); {
			case page.Period != nil && !page.Period.Overlaps(at, at):
			case page.Limit > 0 && len(records) == page.Limit:
				nextAfter = lastNumber
			default:
				records, lastNumber = append(records, record), number
			}
			return nextAfter == 0
		})
	}
	return records, nextAfter, err
}
