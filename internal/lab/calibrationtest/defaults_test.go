package calibrationtest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
)

// defaultReuse overrides the reused_channels key of parseScenario with its default.
var defaultReuse = fmt.Sprint("mapper.reused_channels=", scenario.NewDefault().Mapper.ReusedChannels)

func TestKeeperWithTwoNeighborsIsNoLinkByDefault(t *testing.T) {
	sweep := mapRing(t, "0s", simulator.Options{}, defaultReuse)
	require.Zero(t, sweep.Score.FalseLinks.Count)
	require.Len(t, sweep.Snapshot.Links, 18)
}
