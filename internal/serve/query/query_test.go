package query

import (
	"testing"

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
		From: 1, To: 2, CommonLinkCount: 1,
		Gone: [][2]string{{"a", "c"}}, NotMeasured: [][2]string{{"a", "d"}}, PeerLeft: [][2]string{{"a", "left"}},
		New: [][2]string{{"b", "c"}}, NewlyMeasured: [][2]string{{"b", "d"}}, PeerJoined: [][2]string{{"b", "joined"}},
		LeftPeers: []string{"left"}, JoinedPeers: []string{"joined"}, NotMeasuredPeers: []string{}, NewlyMeasuredPeers: []string{},
	}, Compare(NewIndex(from), NewIndex(to)))
}
