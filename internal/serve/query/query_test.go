package query

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestPairStates(t *testing.T) {
	s := snapshottest.New([]string{"a", "b", "c", "partial", "silent"}, [2]string{"a", "b"}, [2]string{"partial", "a"})
	s.Peers[3].Status, s.Peers[3].UndecidedByDefault = snapshot.StatusPartial, true
	s.Peers[4].Status = snapshot.StatusUnknown
	s.UndecidedPairs = [][2]string{{"c", "b"}}
	index := NewIndex(s)
	for ends, expected := range map[[2]string]State{
		{"a", "b"}: StateLinked, {"a", "partial"}: StateLinked, {"a", "c"}: StateAbsent,
		{"b", "c"}: StateUndecided, {"b", "partial"}: StateUndecided, {"a", "silent"}: StateUndecided,
	} {
		for first := range 2 {
			pair, err := index.GetPair(ends[first], ends[1-first])
			require.NoError(t, err)
			require.Equal(t, expected, pair.State, ends)
			require.Equal(t, expected == StateLinked, pair.Link != nil)
		}
	}
	_, err := index.GetPair("a", "x")
	require.ErrorIs(t, err, ErrUnknownPeer)
	_, err = index.GetPair("a", "a")
	require.ErrorIs(t, err, ErrSamePeer)
}

func TestNeighborsAndGraphMatchLinkList(t *testing.T) {
	s := snapshottest.NewRandom(40, 200, 3)
	index := NewIndex(s)
	graph := index.BuildGraph()
	expected := map[string][]Neighbor{}
	for i, link := range s.Links {
		a, b := graph.Peers[graph.A[i]], graph.Peers[graph.B[i]]
		require.Equal(t, []any{link.A, link.B, link.Delay.Estimate}, []any{a.ID, b.ID, graph.Delays[i]})
		expected[a.ID] = append(expected[a.ID], Neighbor{b.ID, b.Region, link.Delay})
		expected[b.ID] = append(expected[b.ID], Neighbor{a.ID, a.Region, link.Delay})
	}
	for _, peer := range s.Peers {
		neighborhood, err := index.GetNeighborhood(peer.ID)
		require.NoError(t, err)
		require.Equal(t, peer, neighborhood.Peer)
		require.ElementsMatch(t, expected[peer.ID], neighborhood.Neighbors)
	}
}

func TestCompareSeparatesGoneFromNotMeasured(t *testing.T) {
	from := snapshottest.New([]string{"a", "b", "c", "d", "left"}, [][2]string{{"a", "b"}, {"a", "c"}, {"a", "d"}, {"a", "left"}}...)
	from.UndecidedPairs = [][2]string{{"b", "d"}}
	to := snapshottest.New([]string{"joined", "d", "c", "b", "a"}, [][2]string{{"b", "a"}, {"b", "c"}, {"b", "d"}, {"b", "joined"}}...)
	to.Number, to.UndecidedPairs = 2, [][2]string{{"d", "a"}}
	require.Equal(t, Diff{
		From: 1, To: 2, CommonLinkCount: 1, FromAssumption: snapshot.NoRelayAssumption, ToAssumption: snapshot.NoRelayAssumption,
		Gone: [][2]string{{"a", "c"}}, NotMeasured: [][2]string{{"a", "d"}}, PeerLeft: [][2]string{{"a", "left"}},
		New: [][2]string{{"b", "c"}}, NewlyMeasured: [][2]string{{"b", "d"}}, PeerJoined: [][2]string{{"b", "joined"}},
		LeftPeers: []string{"left"}, JoinedPeers: []string{"joined"}, NotMeasuredPeers: []string{}, NewlyMeasuredPeers: []string{},
	}, mustCompare(t, from, to))
}

func addAlias(s *snapshot.Snapshot, peerIndex int, alias string) {
	s.Peers[peerIndex].Aliases = append(s.Peers[peerIndex].Aliases, alias)
	s.Peers = append([]snapshot.Peer{{ID: alias, Status: snapshot.StatusUnknown, AliasOf: s.Peers[peerIndex].ID}}, s.Peers...)
}

func TestAliasSelectsMappedPeer(t *testing.T) {
	s := snapshottest.New([]string{"a", "b"}, [2]string{"a", "b"})
	s.Peers[0].Attributes = map[string]string{"client": "directory", "provider": "directory"}
	addAlias(s, 0, "alias")
	index, unlistedIDs, err := NewIndex(s).WithAttributes(map[string]map[string]string{
		"a": {"country": "own"}, "alias": {"country": "alias", "provider": "alias"}, "x": {},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"x"}, unlistedIDs)
	require.Len(t, s.Peers[1].Attributes, 2, "the original is shared with other readers")

	neighborhood, err := index.GetNeighborhood("alias")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, []string{neighborhood.Peer.ID, neighborhood.Neighbors[0].ID})
	require.Equal(t, map[string]string{"client": "directory", "country": "own", "provider": "alias"}, neighborhood.Peer.Attributes)
	pair, err := index.GetPair("b", "alias")
	require.NoError(t, err)
	require.Equal(t, StateLinked, pair.State)
	_, err = index.GetPair("a", "alias")
	require.ErrorIs(t, err, ErrSamePeer)
	graph := index.BuildGraph()
	require.Equal(t, []any{2, []int32{0}, []int32{1}}, []any{len(graph.Peers), graph.A, graph.B})
}

func TestCompareIgnoresAliasesAndDeadEntries(t *testing.T) {
	from := snapshottest.New([]string{"a", "b", "silent", "dead1"}, [2]string{"a", "b"}, [2]string{"b", "silent"})
	to := snapshottest.New([]string{"a2", "b", "silent", "dead2"}, [2]string{"a2", "b"})
	from.Peers[3].Status, to.Peers[2].Status, to.Peers[3].Status = snapshot.StatusUnknown, snapshot.StatusUnknown, snapshot.StatusUnknown
	addAlias(from, 0, "a2")
	addAlias(to, 1, "b2")
	diff := mustCompare(t, from, to)
	require.Equal(t, []any{1, [][2]string{{"b", "silent"}}, []string{"silent"}}, []any{diff.CommonLinkCount, diff.NotMeasured, diff.NotMeasuredPeers})
	require.Empty(t, slices.Concat(diff.Gone, diff.PeerLeft, diff.New, diff.NewlyMeasured, diff.PeerJoined))
	require.Empty(t, slices.Concat(diff.LeftPeers, diff.JoinedPeers, diff.NewlyMeasuredPeers))
}

func mustCompare(t *testing.T, from, to *snapshot.Snapshot) Diff {
	t.Helper()
	diff, err := Compare(NewIndex(from), NewIndex(to))
	require.NoError(t, err)
	return diff
}

func TestDifferentNetworksAreNotCompared(t *testing.T) {
	from, to := snapshottest.New([]string{"a", "b"}), snapshottest.New([]string{"b", "c"})
	from.Provenance.Network = "main"
	mustCompare(t, from, to)
	to.Provenance.Network = "test"
	_, err := Compare(NewIndex(from), NewIndex(to))
	require.ErrorIs(t, err, ErrDifferentNetworks)
	to.Provenance.Network, to.Peers[0].Status = "main", snapshot.StatusUnknown
	_, err = Compare(NewIndex(from), NewIndex(to))
	require.ErrorContains(t, err, "maps none of the 2 peers")
}

func TestUndecidedPairsEqualPairQueries(t *testing.T) {
	source := snapshottest.NewRandom(12, 30, 1)
	snapshottest.WithholdLinks(source, 8)
	source.Peers[0].UndecidedByDefault, source.Peers[1].UndecidedByDefault = true, true
	mapped := source.Peers
	source.Peers = append(source.Peers, snapshot.Peer{ID: "dead", Status: snapshot.StatusUnknown, UndecidedByDefault: true})
	index, undecidedCount, uncertainCount := NewIndex(source), int64(0), 0
	for i, a := range mapped {
		for _, b := range mapped[:i] {
			pair, err := index.GetPair(a.ID, b.ID)
			require.NoError(t, err)
			if pair.State == StateUndecided {
				undecidedCount++
			}
			if pair.UncertainLink != nil {
				uncertainCount++
				require.Equal(t, StateUndecided, pair.State)
			}
		}
	}
	undecided := index.ListUndecided()
	require.Equal(t, undecidedCount, undecided.PairCount)
	require.Equal(t, []int{8, 8, 2}, []int{uncertainCount, len(undecided.UncertainLinks), len(undecided.DefaultPeers)})
}

func TestPeriodIncludesBothEnds(t *testing.T) {
	instant := time.Date(2027, 1, 31, 18, 0, 0, 500_000_000, time.UTC)
	for ends, expected := range map[[2]string]bool{
		{"", ""}: true, {"2027-01-31", "2027-01-31"}: true, {"2027-02-01", ""}: false, {"", "2027-01-30"}: false,
		{"2027-01-31T18:00:00Z", "2027-01-31T18:00:00Z"}: true, {"", "2027-01-31T18:30:00+01:00"}: false,
		{"", "2027-01-31T18:00:00.1Z"}: false, {"", "2027-01-31T18:00:00.000Z"}: false, {"", "2027-01-31T18:00:00.5Z"}: true,
	} {
		period, err := ParsePeriod(ends[0], ends[1])
		require.NoError(t, err)
		require.Equal(t, expected, period.Contains(instant), ends)
		parsed, err := ParsePeriod(period.FormatParameters().Get("since"), period.FormatParameters().Get("until"))
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Contains(instant), ends)
	}
	for _, ends := range [][2]string{{"yesterday", ""}, {"", "31.01.2027"}, {"2027-02-01", "2027-01-31"}} {
		_, err := ParsePeriod(ends[0], ends[1])
		require.Error(t, err, ends)
	}
}
