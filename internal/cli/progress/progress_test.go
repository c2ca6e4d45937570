package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

func TestLogOutputHasOneLineForEachPhaseOrInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		bar := New(&output)
		record := measurement.Sweep{ID: 4, StartedAt: time.Now()}
		for range 12 {
			bar.Update(status.Sweep{Sweep: record, Progress: &measurement.Progress{Phase: "discover", Fraction: 0.25, ProvedOnce: 3, UndecidedPairs: 9}})
			time.Sleep(time.Second)
		}
		bar.Update(status.Sweep{Sweep: record})
		bar.Finish()
		require.Equal(t, "sweep 4:  25% 0s discover: 3 links proved once, 0 twice, 9 pairs undecided\n"+
			"sweep 4:  25% 10s discover: 3 links proved once, 0 twice, 9 pairs undecided\n"+
			"sweep 4:  25% 12s waiting for the leader\n", output.String())
	})
}
