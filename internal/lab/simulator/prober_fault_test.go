package simulator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/prober"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

type firewallMode uint8

const (
	firewallOpen firewallMode = iota
	firewallRefusesDials
	firewallDropsDials
	// firewallDropsRequests lets every dial succeed.
	firewallDropsRequests
)

// firewall is a prober.Runtime that can block the paths to the entries that isFiltered selects.
type firewall struct {
	*proberProcess
	mode       firewallMode
	isFiltered func(gossip.DirectoryEntry) bool
	streams    []*prober.Stream
	dialCount  int
}

type muteConnection struct{}

func (muteConnection) Send(protocol.Request) error { return nil }
func (muteConnection) Close() error                { return nil }

func installFirewall(p *proberProcess) *firewall {
	w := &firewall{proberProcess: p, isFiltered: func(gossip.DirectoryEntry) bool { return true }}
	p.core.Runtime = w
	return w
}

func (w *firewall) setMode(mode firewallMode) {
	w.mode = mode
	for _, stream := range w.streams {
		stream.HandleClose(errors.New("connection reset"))
	}
}

func (w *firewall) DialPeer(entry gossip.DirectoryEntry, stream *prober.Stream) {
	mode := firewallOpen
	if w.isFiltered(entry) {
		mode, w.streams, w.dialCount = w.mode, append(w.streams, stream), w.dialCount+1
	}
	switch mode {
	case firewallOpen:
		w.proberProcess.DialPeer(entry, stream)
	case firewallRefusesDials:
		w.scheduleEvent(time.Millisecond, func() { stream.HandleDial(nil, errors.New("connection refused")) })
	case firewallDropsDials:
		w.scheduleEvent(timing.DialTimeout, func() { stream.HandleDial(nil, context.DeadlineExceeded) })
	case firewallDropsRequests:
		w.scheduleEvent(time.Millisecond, func() { stream.HandleDial(muteConnection{}, nil) })
	}
}

func (f *clusterFixture) listProbersInRegion(region string) []*proberProcess {
	return slices.DeleteFunc(slices.Clone(f.cluster.probers), func(p *proberProcess) bool { return p.region.String() != region })
}

// recordStatusAfter returns the value that gets the leader's status of p after delay.
func (f *clusterFixture) recordStatusAfter(delay time.Duration, p *proberProcess) *status.Prober {
	recorded := new(status.Prober)
	f.network.ScheduleAfter(delay, func() {
		probers := f.cluster.GetLeader().GetCluster(f.network.GetWallTime()).Probers
		*recorded = probers[slices.IndexFunc(probers, func(listed status.Prober) bool { return listed.Name == p.core.Hello.Name })]
	})
	return recorded
}

func (f *clusterFixture) setControlRoundTripAfter(delay, roundTrip time.Duration, probers ...*proberProcess) {
	f.network.ScheduleAfter(delay, func() {
		for _, p := range probers {
			p.session.delay, p.session.remote.delay = roundTrip/2, roundTrip/2
		}
	})
}

func TestOtherProbersServeThePeersThatAProberCannotReach(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		mode        firewallMode
		proberCount int
		startAt     time.Duration
	}{
		"one prober's dials are refused":         {firewallRefusesDials, 1, 0},
		"one prober's requests get no answer":    {firewallDropsRequests, 1, 20 * time.Second},
		"a region's dials are refused":           {firewallRefusesDials, 2, 0},
		"a region's dials time out":              {firewallDropsDials, 2, 0},
		"a region is refused during the sweep":   {firewallRefusesDials, 2, 10 * time.Second},
		"a region times out during the sweep":    {firewallDropsDials, 2, 25 * time.Second},
		"a region's requests get no more answer": {firewallDropsRequests, 2, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newClusterFixture(t, "network.regions={europe: 0.34, north-america: 0.33, asia: 0.33, africa: 0, oceania: 0, south-america: 0}")
			blocked := f.listProbersInRegion("north-america")
			require.Len(t, blocked, 2)
			for _, p := range blocked[:fault.proberCount] {
				w := installFirewall(p)
				f.network.ScheduleAfter(fault.startAt, func() { w.setMode(fault.mode) })
			}
			recorded := f.recordStatusAfter(50*time.Second, blocked[0])
			f.requireCompleteMap(t)
			require.Equal(t, status.ProberNoConnections, recorded.State)
		})
	}
}

func isInFilteredThird(entry gossip.DirectoryEntry) bool { return entry.ID[len(entry.ID)-1]%3 == 0 }

func TestPeersThatOnlyTwoProbersReachAreMapped(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	for _, p := range f.cluster.probers[:4] {
		w := installFirewall(p)
		w.mode, w.isFiltered = firewallRefusesDials, isInFilteredThird
	}
	f.requireCompleteMap(t)
}

func TestNewLeaderFindsSubstitutesForConnectionsWithoutAnswers(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	for _, p := range f.cluster.probers[:4] {
		w := installFirewall(p)
		w.isFiltered = isInFilteredThird
		f.network.ScheduleAfter(20*time.Second, func() { w.setMode(firewallDropsRequests) })
	}
	f.network.ScheduleAfter(23*time.Second, func() { f.cluster.failLeader(5 * time.Second) })
	f.requireCompleteMap(t)
}

func TestSubstitutesLeaveAfterAProberRecovers(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	w := installFirewall(f.cluster.probers[0])
	w.setMode(firewallRefusesDials)
	var connectionCounts []int
	countConnections := func() {
		count := 0
		for _, p := range f.cluster.probers {
			count += p.core.Statistics.ConnectionCount
		}
		connectionCounts = append(connectionCounts, count)
	}
	f.network.ScheduleAfter(19*time.Second, countConnections)
	f.network.ScheduleAfter(20*time.Second, func() { w.setMode(firewallOpen) })
	f.network.ScheduleAfter(50*time.Second, countConnections)
	recorded := f.recordStatusAfter(50*time.Second, w.proberProcess)
	f.requireCompleteMap(t)
	require.Equal(t, []int{120, 120}, connectionCounts)
	require.Equal(t, status.ProberHealthy, recorded.State)
	require.Equal(t, recorded.OwnedPeers+recorded.WitnessedPeers, recorded.Connections)
}

func TestEveryProberDialsADeadEntryButOnlyTwoKeepRetrying(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	f.cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
		directory.Peers = append(slices.Clone(directory.Peers), gossip.DirectoryEntry{ID: "dead", Address: "dead.invalid:1"})
		return directory
	}
	var firewalls []*firewall
	for _, p := range f.cluster.probers {
		w := installFirewall(p)
		w.mode, w.isFiltered = firewallRefusesDials, func(entry gossip.DirectoryEntry) bool { return entry.ID == "dead" }
		firewalls = append(firewalls, w)
	}
	sweep, err := f.runSweep(t.Context())
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, sweep.Outcome)
	var dialCounts []int
	for _, w := range firewalls {
		dialCounts = append(dialCounts, w.dialCount)
	}
	slices.Sort(dialCounts)
	require.Subset(t, []int{1, 2}, dialCounts[:4]) // one retry can precede the removal from the shard
}

func TestSweepIsRefusedIfOnlyOneProberReachesPeers(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, "mapper.probers=2")
	installFirewall(f.cluster.probers[0]).setMode(firewallRefusesDials)
	sweep, err := f.runSweep(t.Context())
	require.NoError(t, err)
	require.Equal(t, measurement.RefusalTooFewProbers, sweep.ReasonCode, sweep.Reason)
	require.Contains(t, sweep.Reason, "1 more send heartbeats, but reach no peer")
}

func TestProberWithASlowControlPathIsOffloaded(t *testing.T) {
	t.Parallel()
	for _, startAt := range []time.Duration{0, 10 * time.Second} {
		f := newClusterFixture(t, "mapper.probers=4")
		slow := f.cluster.probers[0]
		f.setControlRoundTripAfter(startAt, 2600*time.Millisecond, slow)
		recorded := f.recordStatusAfter(30*time.Second, slow)
		f.requireCompleteMap(t)
		require.Equal(t, status.ProberHighLatency, recorded.State)
		require.Zero(t, recorded.OwnedPeers+recorded.WitnessedPeers)
	}
}

func TestProbersWithSlowControlPathsWorkIfNoOthersRemain(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, "mapper.probers=3")
	f.setControlRoundTripAfter(10*time.Second, 2600*time.Millisecond, f.cluster.probers[1:]...)
	f.requireCompleteMap(t)
}

func TestPeersThatOnlyProbersWithSlowControlPathsReachAreMapped(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{880 * time.Millisecond, 2600 * time.Millisecond} {
		for _, isSlowAtStart := range []bool{true, false} {
			f := newClusterFixture(t)
			for _, p := range f.cluster.probers[:4] {
				w := installFirewall(p)
				w.mode, w.isFiltered = firewallRefusesDials, isInFilteredThird
			}
			if f.setControlRoundTripAfter(10*time.Second, roundTrip, f.cluster.probers[4:]...); isSlowAtStart {
				f.network.AdvanceTime(30 * time.Second)
			}
			f.requireCompleteMap(t)
		}
	}
}

func TestOtherProbersServeThePeersWhoseConnectionsResetOnLargeRequests(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		proberCount, maxRequestSize int
		startAt                     time.Duration
	}{
		"one prober passes only pings":          {1, 0, 0},
		"one prober passes small requests":      {1, 2, 0},
		"two probers pass small requests":       {2, 2, 0},
		"one prober fails during the sweep":     {1, 2, 15 * time.Second},
		"two probers fail at the second proofs": {2, 2, 65 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newClusterFixture(t, "mapper.probers=4")
			f.network.ScheduleAfter(fault.startAt, func() {
				for _, p := range f.cluster.probers[:fault.proberCount] {
					p.resetsConnection = func(_ string, request protocol.Request) bool {
						return len(request.Messages)+len(request.Query) > fault.maxRequestSize
					}
				}
			})
			f.requireCompleteMap(t)
		})
	}
}

func TestSharedDeadEntriesResumeNoSweepOnAnotherNetwork(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	firstIndex := 0
	f.cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
		directory.Peers = slices.Clone(directory.Peers[firstIndex:][:30])
		for index := range 100 {
			directory.Peers = append(directory.Peers, gossip.DirectoryEntry{ID: fmt.Sprint("dead-", index), Address: fmt.Sprint("dead.invalid:", index+1)})
		}
		return directory
	}
	f.network.ScheduleAfter(30*time.Second, func() {
		firstIndex = 30
		f.cluster.failLeader(5 * time.Second)
	})
	sweep, err := f.runSweep(t.Context())
	require.NoError(t, err)
	require.Equal(t, measurement.RefusalDirectory, sweep.ReasonCode, sweep.Reason)
	require.Contains(t, sweep.Reason, "no longer lists the network")
}

func TestCorrectedAddressesAreDialed(t *testing.T) {
	t.Parallel()
	for _, correctionDelay := range []time.Duration{3 * time.Second, 30 * time.Second} {
		f := newClusterFixture(t)
		correctedAt := f.network.GetTime() + correctionDelay
		f.cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
			directory.Peers = slices.Clone(directory.Peers)
			for index := 0; index < 25 && f.network.GetTime() < correctedAt; index++ {
				directory.Peers[index].Address = "stale.invalid:1"
			}
			return directory
		}
		f.network.ScheduleAfter(correctionDelay, func() { f.cluster.failLeader(0) }) // only a new leader reads a static network's listing again
		f.requireCompleteMap(t)
	}
}
