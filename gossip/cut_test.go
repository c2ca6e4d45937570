package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutMessageSurvivesEncoding(t *testing.T) {
	for kind := CutOriginClass; kind <= CutDelayReplacement; kind++ {
		message := CutMessage{Round: 70_000, Layer: 2, Kind: kind, Number: 124_999}
		require.Equal(t, message, DecodeCutMessage(message.Encode()))
	}
}
