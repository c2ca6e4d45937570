package deferred

import (
	"math"
	"math/rand/v2"
)

const levelCount = math.MaxUint8 + 1

// levelSet is a set of levels. It is a value, because the planner builds millions.
type levelSet [levelCount / 64]uint64

var allLevels = levelSet{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}

func newLevelSet(level uint8) (set levelSet) {
	set[level/64] = 1 << (level % 64)
	return set
}

// removeRange removes the levels from first to last, which may lie outside the valid range.
func (s *levelSet) removeRange(first, last int) {
	first, last = max(first, 0), min(last, levelCount-1)
	for word := first / 64; first <= last && word <= last/64; word++ {
		s[word] &^= math.MaxUint64 << max(0, first-64*word) & (math.MaxUint64 >> max(0, 64*word+63-last))
	}
}

// drawLevel returns a random element of a set that is not empty.
func (s *levelSet) drawLevel(random *rand.Rand) uint8 {
	for {
		if level := uint8(random.Uint32()); s[level/64]>>(level%64)&1 != 0 {
			return level
		}
	}
}
