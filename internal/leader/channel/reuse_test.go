package channel

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChannelsAreBufferedOnlyIfBothProofPassesFit(t *testing.T) {
	assert.Equal(t, maxSeededCount, ChooseBufferSize(26400, 68, 10))
	assert.Zero(t, ChooseBufferSize(36000, 500, 10), "hubs")
	assert.Zero(t, ChooseBufferSize(26400, 68, 4), "low budget")
	assert.Zero(t, ChooseBufferSize(2000, 10, 10), "small network")
}
