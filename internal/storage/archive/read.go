package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/platform/failpoint"
)

// annotateError prefixes a non-nil err with the formatted subject.
func annotateError(err error, format string, values ...any) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, values...), err)
}

func getLocalRecord[T any](a *Archive, key string) (record T, err error) {
	value, err := a.getLocalValue(key)
	if err != nil {
		return record, err
	}
	return decodeRecord[T](value)
}

// getLocalContent returns the CBOR encoding of the record at key.
func (a *Archive) getLocalContent(key string) ([]byte, error) {
	value, err := a.getLocalValue(key)
	if err != nil {
		return nil, err
	}
	return decompressValue(value, nil)
}

func getCurrentRecord[T any](ctx context.Context, a *Archive, key string) (record T, err error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return record, err
	}
	return getLocalRecord[T](a, key)
}

// getImmutableRecord needs a quorum only if key is absent locally.
func getImmutableRecord[T any](ctx context.Context, a *Archive, key string) (T, error) {
	if record, err := getLocalRecord[T](a, key); !errors.Is(err, ErrNotFound) {
		return record, err
	}
	return getCurrentRecord[T](ctx, a, key)
}

func getLastRecord[T any](ctx context.Context, a *Archive, prefix string) (record T, err error) {
	if prefix != prefixManifest || !failpoint.IsActive("stale-read") {
		if err := a.node.AwaitReadIndex(ctx); err != nil {
			return record, err
		}
	}
	_, value, err := a.node.GetLast(prefix)
	if err != nil {
		return record, err
	}
	return decodeRecord[T](value)
}

// runInParallel calls process for each index below count on all cores, and returns the first error.
func runInParallel(ctx context.Context, count int, process func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return err
			}
			return process(index)
		})
	}
	return group.Wait()
}
