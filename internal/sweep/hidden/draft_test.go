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
