package careless_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/careless"
	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/protocol"
	"gossipmap/protocol/native"
)

const (
	conditionTimeout = time.Minute
	pollInterval     = 50 * time.Millisecond
)

// fixture is a connected careless mapper and the scorer's view of its network.
type fixture struct {
	mapper       *careless.Mapper
	readTruth    func() *truth.Truth
	readCounters func() truth.Counters
}

func runOnBothNetworks(t *testing.T, config *scenario.Scenario, test func(*testing.T, *fixture)) {
	t.Run("virtual", func(t *testing.T) { test(t, startVirtualNetwork(t, config)) })
	t.Run("emulator", func(t *testing.T) { test(t, startEmulator(t, config)) })
}

func connectMapper(t *testing.T, network careless.Network) *careless.Mapper {
	mapper, err := careless.Connect(t.Context(), network)
	require.NoError(t, err)
	t.Cleanup(mapper.Close)
	return mapper
}

func startEmulator(t *testing.T, config *scenario.Scenario) *fixture {
	local, err := emulator.StartLocal(t.Context(), config, 2)
	require.NoError(t, err)
	t.Cleanup(local.Close)
	network := careless.Network{
		Rules: config.Network.GetRules(), Dialer: native.NewDialer("careless", "europe"), DialConcurrency: 64,
		GetTime: time.Now, Sleep: time.Sleep,
	}
	response, err := http.Get(local.DirectoryURL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&network.Directory))
	return &fixture{
		mapper: connectMapper(t, network),
		readTruth: func() *truth.Truth {
			var rows bytes.Buffer
			require.NoError(t, local.Admin.WriteTruth(t.Context(), &rows))
			history, err := truth.Read(&rows)
			require.NoError(t, err)
			return history
		},
		readCounters: func() truth.Counters {
			report, err := local.Admin.GetReport(t.Context())
			require.NoError(t, err)
			return report.Network.Counters
		},
	}
}

func startVirtualNetwork(t *testing.T, config *scenario.Scenario) *fixture {
	network, err := virtual.New(config)
	require.NoError(t, err)
	mapper := connectMapper(t, careless.Network{
		Rules: config.Network.GetRules(), Directory: network.GetDirectory(), Dialer: virtualDialer{network},
		GetTime: network.GetWallTime, Sleep: network.AdvanceTime,
	})
	return &fixture{mapper, network.BuildTruth, network.GetCounters}
}

// virtualDialer adapts a virtual network. It omits queries, which a careless mapper ignores.
type virtualDialer struct{ network *virtual.Network }

func (d virtualDialer) Dial(_ context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	return virtualConnection{d.network.Dial(peer.ID, virtual.Client{
		Name: "careless", Region: scenario.Europe, HandleClose: handler.HandleClose,
		HandleEcho: func(messages []gossip.Message) {
			handler.HandleEcho(messages, protocol.Timestamp{At: d.network.GetWallTime()})
		},
	})}, nil
}

type virtualConnection struct{ connection *virtual.Connection }

func (c virtualConnection) Send(request protocol.Request) error {
	c.connection.SendMessages(slices.Clone(request.Messages))
	return nil
}

func (c virtualConnection) Close() error {
	c.connection.Close()
	return nil
}
