package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func TestOnlyACompleteRetryLowersTheClockMargin(t *testing.T) {
	var test clockTest
	for index, step := range []struct {
		epoch, earlinessMilliseconds, marginMilliseconds int
		isTest, isTested                                 bool
	}{
		{1, 5, 10, true, false}, {1, 80, 100, true, true}, {1, 90, 110, false, true},
		{2, 0, 110, true, false}, {2, 0, 110, true, true},
		{2, 0, 110, false, true}, {2, 0, 110, false, true}, {2, 0, 110, false, true}, {2, 0, 110, false, true},
		{2, 3, 110, true, true}, {2, -7, 6, true, true},
	} {
		batch := measurement.BatchID(1 + index)
		require.Equal(t, step.isTest, test.addRelease(batch, step.epoch), batch)
		test.recordSpread(batch, time.Duration(step.earlinessMilliseconds)*time.Millisecond)
		margin, isTested := test.getMargin(step.epoch)
		require.EqualValues(t, step.marginMilliseconds, margin.Milliseconds(), batch)
		require.Equal(t, step.isTested, isTested, batch)
	}
}
