package simulator

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader"
	"gossipmap/internal/prober"
	"gossipmap/internal/storage/memory"
)

// PeerModel replaces the peers of a virtual network, which then provides only the time.
type PeerModel interface {
	// GetDirectory replaces the slice of entries on every change.
	GetDirectory() gossip.Directory
	NewClient(host ProberHost) ModelClient
}

// ProberHost is the process of a prober, as a PeerModel uses it.
type ProberHost interface {
	ReadClock() time.Duration
	// ReceiveEvent calls event once the process runs and is connected, and never after it was killed.
	ReceiveEvent(event func())
}

// ModelClient is one prober's access to a PeerModel.
type ModelClient interface {
	DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream)
	prober.CutRuntime
}

// StartModelCluster is StartCluster for the peers of model.
func StartModelCluster(model PeerModel, network *virtual.Network, config leader.Config, regions []scenario.Region, random *rand.Rand, logger *slog.Logger) *Cluster {
	c := &Cluster{Store: memory.NewStore(), config: config, network: network, model: model, random: random, logger: logger}
	c.startProcesses(regions)
	return c
}

func (c *Cluster) getDirectory() gossip.Directory {
	if c.model != nil {
		return c.model.GetDirectory()
	}
	return c.network.GetDirectory()
}

func (p *proberProcess) ReceiveEvent(event func()) { p.receiveEvent(event) }
