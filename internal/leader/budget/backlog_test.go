package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimingBatchKeepsTheReserveForUnseenSlowLinks(t *testing.T) {
	guard := newGuard(&Release{Load: Load{LayerCount: 2, Replacements: []uint8{2}}, LastEchoAt: getTime(0), HasSpread: true, IsTiming: true})
	guard.HitReserve = 10 * time.Second
	guard.Rates.RecordBatch(1_000_000)
	require.Equal(t, Backlog{2, 0}, guard.CountBacklog(1, getTime(9)))
}
