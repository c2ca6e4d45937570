package measure

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"gossipmap/client"
)

type requestFunc[Value any] func(context.Context, coordinator) (Value, error)

// pollCoordinators sends request to each coordinator in turn until ctx ends. The
// requests overlap, so that a paused coordinator delays no other answer, and
// answers can arrive out of order.
func pollCoordinators[Value any](ctx context.Context, s *Session, request requestFunc[Value]) iter.Seq2[Value, error] {
	type answer struct {
		value Value
		err   error
	}
	return func(yield func(Value, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers, timer := make(chan answer), time.NewTimer(0)
		for index := 0; ctx.Err() == nil; {
			select {
			case <-timer.C:
				target := s.coordinators[index]
				index = (index + 1) % len(s.coordinators)
				timer.Reset(pollInterval)
				go func() {
					value, err := request(ctx, target)
					select {
					case answers <- answer{value, err}:
					case <-ctx.Done():
					}
				}()
			case next := <-answers:
				if !yield(next.value, next.err) {
					return
				}
			case <-ctx.Done():
			}
		}
	}
}

// pollUntilSuccess returns the first successful answer within recoveryTimeout,
// or the first error that is not retryable.
func pollUntilSuccess[Value any](ctx context.Context, s *Session, request requestFunc[Value]) (value Value, err error) {
	ctx, cancel := addRecoveryTimeout(ctx)
	defer cancel()
	for value, err = range pollCoordinators(ctx, s, request) {
		if !client.IsRetryable(err) {
			return value, err
		}
	}
	return value, errors.Join(context.Cause(ctx), err)
}

// retryRequest repeats request for up to recoveryTimeout while its error is retryable.
func retryRequest(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := addRecoveryTimeout(ctx)
	defer cancel()
	for {
		err := request(ctx)
		if !client.IsRetryable(err) {
			return err
		}
		if !waitForInterval(ctx, pollInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// waitForInterval returns false if ctx has ended.
func waitForInterval(ctx context.Context, interval time.Duration) bool {
	select {
	case <-time.After(interval):
		return true
	case <-ctx.Done():
		return false
	}
}

func addRecoveryTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("no success within %v", recoveryTimeout))
}
