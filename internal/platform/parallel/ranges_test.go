package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProcessRangesVisitsEachIndexOnce(t *testing.T) {
	const rangeLength = 8
	for _, count := range []int{0, 1, rangeLength, rangeLength + 1, 1001} {
		visitCounts := make([]int, count)
		ProcessRanges(count, rangeLength, func(start, end int) {
			assert.LessOrEqual(t, end-start, rangeLength)
			for index := start; index < end; index++ {
				visitCounts[index]++
			}
		})
		assert.Equal(t, slices.Repeat([]int{1}, count), visitCounts)
	}
}
