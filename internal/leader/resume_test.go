package leader

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// listPeers gives the next leader a directory with one entry for each letter of ids.
func (s *script) listPeers(ids string) {
	var listing gossip.Directory
	for _, id := range ids {
		listing.Peers = append(listing.Peers, gossip.DirectoryEntry{ID: string(id)})
	}
	s.runtime.OpenDirectory = func() DirectoryReader {
		return func(context.Context) (*gossip.Directory, error) { return &listing, nil }
	}
}

func TestSweepResumesOnlyOnItsNetworkAndWithCurrentSafeguards(t *testing.T) {
	editRecord := func(edit func(*measurement.Sweep)) func(*script) {
		return func(s *script) {
			record := s.getLatestSweep()
			edit(&record)
			require.NoError(s.t, s.runtime.Store.UpdateSweep(s.t.Context(), record))
		}
	}
	setDirectory := func(location, ids string) func(*script) {
		return func(s *script) {
			s.config.DirectoryLocation = location
			s.listPeers(ids)
		}
	}
	for name, test := range map[string]struct {
		change func(*script)
		// expectedReason is empty if the sweep must continue.
		expectedReason string
	}{
		"no change":                    {func(*script) {}, ""},
		"new software version":         {func(s *script) { s.config.Provenance.SoftwareVersion = "v2" }, ""},
		"release without canaries":     {editRecord(func(r *measurement.Sweep) { r.ProofRulesVersion, r.Settings.Canaries = 0, false }), "an earlier release"},
		"release without fill results": {editRecord(func(r *measurement.Sweep) { r.ProofRulesVersion = 0 }), "an earlier release"},
		"release f7c0453":              {editRecord(func(r *measurement.Sweep) { r.ProofRulesVersion = 3 }), "an earlier release"},
		"later release":                {editRecord(func(r *measurement.Sweep) { r.ProofRulesVersion++ }), "a later release"},
		"other network name":           {func(s *script) { s.config.Provenance.Network = "mainnet" }, `but the leader has "mainnet"`},
		"simulated network":            {func(s *script) { s.config.Provenance.Simulated = true }, "simulated-network=false"},
		"other protocol":               {func(s *script) { s.config.Settings.CutLayers = true }, "another peer protocol"},
		"mirror with churn":            {setDirectory("mirror.csv", "abcduv"), ""},
		"same location, churn":         {setDirectory("", "auvwxy"), ""},
		"same location, new peers":     {setDirectory("", "uvwxyz"), "6 of its 6 entries are new"},
		"new location, new peers":      {setDirectory("other.csv", "auvwxy"), "5 of its 6 entries are new"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.listPeers("abcdef")
			s.connectProbers(0, "p0", "p1")
			s.requestSweep()
			s.advanceTime(2 * time.Second)
			test.change(s)
			s.changeLeader()
			s.connectProbers(0, "p0", "p1")
			s.advanceTime(3 * time.Second)
			record := s.getLatestSweep()
			if test.expectedReason == "" {
				require.Equal(t, measurement.OutcomeRunning, record.Outcome, record.Reason)
				require.Equal(t, sweepMeasuring, s.run.state)
				return
			}
			require.Equal(t, measurement.OutcomeRefused, record.Outcome)
			require.Contains(t, record.Reason, test.expectedReason)
			joinedCount := 0
			for event, err := range s.runtime.Store.ReadEvents(t.Context(), record.ID, 0) {
				if require.NoError(t, err); event.Roster != nil {
					joinedCount += len(event.Roster.Joined)
				}
			}
			require.Equal(t, 6, joinedCount, "the events are kept, and have no peer of another network")
		})
	}
}

// A sweep voids each batch that it releases before its alarm.
func TestInheritedAlarmDoesNotFollowTheStartOfTheSweep(t *testing.T) {
	s := newScript(t)
	_, err := s.runtime.Store.CreateSweep(t.Context(), measurement.Sweep{Outcome: measurement.OutcomeCancelled, AlarmAt: s.now.Add(time.Hour)})
	require.NoError(t, err)
	s.connectProbers(0, "p0", "p1")
	reply := s.requestSweep()
	s.advanceTime(time.Second)
	require.True(t, reply.Settings.ReusedChannels)
	require.False(t, reply.AlarmAt.After(reply.StartedAt))
}
