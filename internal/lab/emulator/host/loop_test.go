package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/gossip/wire"
)

func TestOverdueEventRunsBeforeOlderWrite(t *testing.T) {
	h, writeCounts := newTestHost(), []int{}
	h.writes.Push(0, write{connection: &proberConnection{host: h}, frameType: wire.TypeMessages})
	h.scheduleAction(time.Second, func(time.Duration) { writeCounts = append(writeCounts, h.writes.Len()) })
	runEventsUntil(h, 2*time.Second)
	assert.Equal(t, []int{1}, writeCounts)
	assert.GreaterOrEqual(t, h.report.EchoLag.GetQuantileMs(1), 2000.0)
	assert.Zero(t, h.report.LinkLag.CountSamples())
}

func TestKernelTimeIsUsedUnlessTheWallClockStepped(t *testing.T) {
	now := time.Now()
	c, wallTime := clock{origin: now.Add(-time.Hour)}, now.Round(0)
	const emptyAt = 50 * time.Minute
	assert.InDelta(t, 55, c.convertKernelTime(wallTime.Add(-5*time.Minute), emptyAt).Minutes(), 0.1)
	for _, step := range []time.Duration{-20 * time.Minute, 20 * time.Minute} {
		assert.GreaterOrEqual(t, c.convertKernelTime(wallTime.Add(step), emptyAt), time.Hour)
		assert.LessOrEqual(t, c.convertKernelTime(wallTime.Add(step), emptyAt), c.getLocalTime())
	}
}
