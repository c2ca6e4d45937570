package hidden

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConfirmationOutlastsBatchesOfFewPeers(t *testing.T) {
	countBatches := func(unconfirmedCount int) (count int) {
		var p progress
		for p.startConfirmation(1000); !p.isConfirmationFinished(); count++ {
			p.addConfirmationBatch(1000-unconfirmedCount, unconfirmedCount)
		}
		return count
	}
	assert.Equal(t, 3, countBatches(10))
	assert.Equal(t, 7, countBatches(500))
}
