package clock

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestConcurrentSleepsNeverEndBeforeTheirTick(t *testing.T) {
	var loops sync.WaitGroup
	for _, interval := range []time.Duration{time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
		loops.Go(func() {
			startAt := time.Now()
			for range 21 {
				assert.GreaterOrEqual(t, SleepUntilTick(interval), time.Duration(0))
			}
			assert.GreaterOrEqual(t, time.Since(startAt), 20*interval)
		})
	}
	loops.Wait()
}
