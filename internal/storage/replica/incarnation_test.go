package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// eventContext runs a queued event before it reports whether it is done.
type eventContext struct {
	context.Context
	events chan event
}

func (c eventContext) Done() <-chan struct{} {
	if len(c.events) > 0 {
		_ = (<-c.events)(nil)
	}
	return c.Context.Done()
}

// A leader that applies its own move answers the writer, and then ends its term.
func TestResultIsReturnedIfItsContextEndsAfterIt(t *testing.T) {
	current := &incarnation{ctx: t.Context(), events: make(chan event, 1)}
	for range 64 { // a select takes a random one of its ready cases
		ctx, cancel := context.WithCancelCause(t.Context())
		require.NoError(t, current.awaitResult(eventContext{ctx, current.events}, func(_ *loop, result chan<- error) {
			result <- nil
			cancel(ErrNotLeader)
		}))
	}
}
