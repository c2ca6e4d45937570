package hidden

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMarkerWindowGrowsWithLag(t *testing.T) {
	for tolerance, expected := range map[float32]time.Duration{0: time.Second, 12: time.Second, 60: 1500 * time.Millisecond, 271: 2500 * time.Millisecond} {
		assert.Equal(t, expected, window{tolerance: tolerance}.chooseMarkerWindow(), "tolerance %v", tolerance)
	}
}

func TestFindsLongestGap(t *testing.T) {
	for name, test := range map[string]struct {
		layer        layerDraft
		first, count int
	}{
		"empty layer":             {layerDraft{}, 0, turnCount},
		"before a source":         {layerDraft{sourceTurns: 1 << 40}, 0, 40},
		"between two markers":     {layerDraft{sourceTurns: 1 << 5, relayTurns: 1 << 50}, 6, 44},
		"not before another sink": {layerDraft{sinkTurns: getTurns(40, 10)}, 50, 14},
		"full layer":              {layerDraft{sinkTurns: getTurns(0, turnCount+1)}, 0, 0},
	} {
		first, count := test.layer.findLongestGap()
		assert.Equal(t, [2]int{test.first, test.count}, [2]int{first, count}, name)
	}
}
