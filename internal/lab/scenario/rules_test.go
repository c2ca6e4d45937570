package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func TestOmittedRulesAreTheNetworksAlsoAfterEncoding(t *testing.T) {
	parsed, err := Parse([]byte("mapper: {flood_limit: 9}\nnetwork: {peer_classes: [{share: 1, channel_expiry: 0s, pool_size: 256}]}"), "")
	require.NoError(t, err)
	document, err := parsed.Encode()
	require.NoError(t, err)
	parsed, err = Parse(document, "", "network.flood_limit=6", "network.replace_bump_percent=12", "network.ignore_duration=20s")
	require.NoError(t, err)
	assert.Equal(t, gossip.Rules{FloodLimit: 9, ReplaceBumpPercent: 12}, parsed.GetMapperRules())
	expected := PeerRules{Rules: gossip.Rules{FloodLimit: 6, ReplaceBumpPercent: 12}, IgnoreDuration: 20 * time.Second, PoolSize: 256}
	assert.Equal(t, expected, parsed.Network.GetClassRules(parsed.Network.PeerClasses[0]))
}
