// Package control is the protocol between the emulator's directory process and
// its hosts. It carries no peer traffic. Unless stated otherwise, a time is an
// offset from the start of the network.
package control

import (
	"hash/crc32"
	"time"

	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

const (
	// Version covers this protocol and the one between hosts.
	Version = 4
	// HeartbeatInterval is the period of a host's clock requests.
	HeartbeatInterval = time.Second
)

// GetHostIndex returns the host of a peer.
func GetHostIndex(peerIndex int32, hostCount int) int { return int(peerIndex) % hostCount }

// GetAliasHostIndex returns the host whose address the directory lists for alias. It is
// independent of the host of the alias's peer.
func GetAliasHostIndex(alias string, hostCount int) int {
	return int(crc32.ChecksumIEEE([]byte(alias)) % uint32(hostCount))
}

// HostMessage goes from a host to the directory. Exactly one field is set.
type HostMessage struct {
	ClockRequest *ClockSample
	Join         *Join
	Report       *Report
}

// DirectoryMessage goes from the directory to a host. Exactly one field is set.
type DirectoryMessage struct {
	ClockReply *ClockSample
	Assignment *Assignment
	Update     *Update
	// Refusal is the reason for which the host may not join.
	Refusal string
	// IsShutdown ends the run.
	IsShutdown bool
}

// ClockSample holds monotonic clock readings, each from the start of its process.
type ClockSample struct {
	HostTime, DirectoryTime time.Duration
}

// Join offers a host to the directory.
type Join struct {
	Version                    int
	ProberAddress, MeshAddress string
}

// Assignment is a host's part of the initial network.
type Assignment struct {
	Mesh mesh.Config
	// StartedAt is the start of the network, as a ClockSample.DirectoryTime.
	StartedAt   time.Duration
	HostTimeout time.Duration
	Seed        uint64
	// FloodLimit is that of the network, and MapperFloodLimit what the mapper was told.
	FloodLimit, MapperFloodLimit int
	Delay                        scenario.Delay
	Peers                        []network.Peer
	Links                        []network.Link
	DeadEntries                  []network.DeadEntry
	// AliasTargets holds, for each alias that this host forwards, the prober address of its peer's host.
	AliasTargets map[string]string
}

// Update follows the Assignment.
type Update struct {
	// Events is future churn that involves the host.
	Events []network.Event
	// AliasTargets adds to Assignment.AliasTargets.
	AliasTargets map[string]string
	// Faults is nil if there is no new revision.
	Faults *Faults
}

// Faults is the complete set of faults in force.
type Faults struct {
	// Revision increases with each value. A host confirms it with a Report.
	Revision       int
	FailedHosts    []int
	StalledProbers []string
	// SweepNumber counts the sweeps that were announced to the directory.
	SweepNumber int
}

// Report is the state of a host. All counters are cumulative.
type Report struct {
	IsReady bool
	// Revision is that of the latest Faults in effect.
	Revision                         int
	Counters                         truth.Counters
	Lag, LinkLag, EchoLag            Histogram
	PeerCount, ProberConnectionCount int
	MissingNeighborCount             int
	RetransmissionCount              int
	CPUTime                          time.Duration
	PeakMemoryBytes                  int64
	// ProberBytes were exchanged with probers, and MeshBytes sent to other hosts.
	ProberBytes, MeshBytes int64
	// Disconnects lists the links closed for flooding since the previous Report.
	Disconnects []Disconnect
}

// Disconnect is the closure of a link by one of its peers.
type Disconnect struct {
	LinkIndex int32
	At        time.Duration
}
