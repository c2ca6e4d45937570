package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendedExecutorGrantsNoWrite(t *testing.T) {
	s := newScript(t)
	b := s.addBatch(1)
	s.SetSuspended(true)
	s.advanceTime(2 * time.Second)
	require.Empty(t, s.writes[b.Batch.ID])
	s.SetSuspended(false)
	s.advanceTime(2 * time.Second)
	require.NotEmpty(t, s.writes[b.Batch.ID])
}
