package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func TestOmittedRulesAreTheNetworksAlsoAfterEncoding(t *testing.T) {
	parsed, err := Parse([]byte("mapper: {flood_limit: 9}\nnetwork: {peer_classes: [{share: 1, channel_expiry: 0s}]}"), "")
	require.NoError(t, err)
	document, err := parsed.Encode()
	require.NoError(t, err)
	parsed, err = Parse(document, "", "network.flood_limit=6", "network.replace_bump_percent=12")
	require.NoError(t, err)
	assert.Equal(t, gossip.Rules{FloodLimit: 9, ReplaceBumpPercent: 12}, parsed.GetMapperRules())
	assert.Equal(t, PeerRules{Rules: gossip.Rules{FloodLimit: 6, ReplaceBumpPercent: 12}}, parsed.Network.GetClassRules(parsed.Network.PeerClasses[0]))
}
