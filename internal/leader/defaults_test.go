package leader

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/protocol"
)

func TestReusedChannelsDefaultToExclusiveChannels(t *testing.T) {
	expiry, cutLayers := protocol.Capabilities{ExpiresChannels: true}, protocol.Capabilities{CutLayers: true}
	parseConfig := func(capabilities protocol.Capabilities, arguments string) *Config {
		var flags pflag.FlagSet
		config := NewConfig(&flags, capabilities)
		require.NoError(t, flags.Parse(strings.Fields(arguments)))
		return config
	}
	for _, test := range []struct {
		capabilities protocol.Capabilities
		arguments    string
		expected     bool
	}{
		{expiry, "", true},
		{expiry, "--reused-channels=false", false},
		{expiry, "--exclusive-channels=false", false},
		{cutLayers, "", false},
	} {
		config := parseConfig(test.capabilities, test.arguments)
		require.NoError(t, config.Resolve(), test)
		require.Equal(t, test.expected, config.Settings.ReusedChannels, test)
	}
	require.ErrorContains(t, parseConfig(expiry, "--exclusive-channels=false --reused-channels").Resolve(), "exclusive_channels is false")
}
