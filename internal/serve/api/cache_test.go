package api

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCacheComputesEachKeyOnceAndSerially(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newCache[int, int](2), time.Now()
		var readers sync.WaitGroup
		for index := range 20 {
			readers.Go(func() {
				value, err := c.getOrCompute(t.Context(), index%2, func() (int, error) {
					time.Sleep(time.Second)
					return index % 2, nil
				})
				assert.NoError(t, err)
				assert.Equal(t, index%2, value)
			})
		}
		readers.Wait()
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestCacheKeepsOnlyRecentSuccesses(t *testing.T) {
	c := newCache[int, int](2)
	for key, failure := range []error{nil, nil, nil, errors.New("failure")} {
		_, err := c.getOrCompute(t.Context(), key, func() (int, error) { return key, failure })
		require.ErrorIs(t, err, failure)
	}
	require.Equal(t, []int{1, 2}, c.entries.Keys())
}

func TestFullLimiterAnswersUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newLimiter(1)
		err := slots.run(t.Context(), func() error { return slots.run(t.Context(), func() error { return nil }) })
		require.Equal(t, http.StatusServiceUnavailable, getStatusCode(err))
		require.Empty(t, slots)
	})
}
