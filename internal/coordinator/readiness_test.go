package coordinator

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedFailuresOfCurrentTermEndReadiness(t *testing.T) {
	var failures failureLog
	now := time.Unix(1_800_000_000, 0)
	failures.addFailure(1, io.EOF, now)
	failures.addFailure(2, io.EOF, now)
	require.NoError(t, failures.checkTerm(2, now))
	failures.addFailure(2, io.ErrUnexpectedEOF, now)
	require.ErrorIs(t, failures.checkTerm(2, now), io.ErrUnexpectedEOF)
	require.NoError(t, failures.checkTerm(3, now))
	require.NoError(t, failures.checkTerm(2, now.Add(failureWindow)))
}
