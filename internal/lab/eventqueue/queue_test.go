package eventqueue

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Times include ties, the past and later rotations of the wheel.
func TestQueueMatchesStablySortedList(t *testing.T) {
	random, queue, now := rand.New(rand.NewPCG(1, 2)), &Queue[int]{}, time.Duration(0)
	var expected []item[int]
	for step := 0; step < 20_000 || len(expected) > 0; step++ {
		if step < 20_000 && random.IntN(8) > 0 {
			added := item[int]{now + time.Duration(random.Int64N(1<<random.IntN(35))-random.Int64N(2)<<20), step}
			queue.Push(added.at, added.value)
			expected = slices.Insert(expected, sort.Search(len(expected), func(index int) bool { return expected[index].at > added.at }), added)
			require.Equal(t, min(expected[0].at, now+time.Millisecond), queue.FindNextTime(now+time.Millisecond))
			continue
		}
		now += time.Duration(random.Int64N(1 << random.IntN(30)))
		for ; len(expected) > 0 && expected[0].at <= now; expected = expected[1:] {
			at, value, _ := queue.PopDue(now)
			require.Equal(t, expected[0], item[int]{at, value})
		}
		_, _, isDue := queue.PopDue(now)
		require.False(t, isDue)
		require.Equal(t, len(expected), queue.Len())
	}
}
