package devp2p

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

func TestRangesFollowFromTimesOfRequests(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	first, second := common.Hash{0xc1}, common.Hash{0xc2}
	trace := fallbackTrace{answeredAt: time.Now(), controls: map[common.Hash][]common.Hash{}}
	for number := range byte(8) {
		trace.controls[common.Hash{number}] = []common.Hash{first, second}
	}
	for _, request := range []struct {
		elapsedMs int
		hashes    []common.Hash
	}{
		{44, []common.Hash{{1}}},              // the node is busy with the neighbor
		{140, []common.Hash{{2}}},             // it follows an idle time
		{182, []common.Hash{{3}, {4}}},        // it has waited for the previous answer
		{300, []common.Hash{{1}}},             // the node has now asked that neighbor
		{540, []common.Hash{{5}, first, {0}}}, // no neighbor has announced the hash before the control hash
		{1640, []common.Hash{{6}}},            // the next ping has a lag of 60 ms
		{5040, []common.Hash{{7}}},            // the request to the neighbor has timed out
		{5600, []common.Hash{{0}, {2}, {3}, {4}, {5}, {6}, {7}, second}},
	} {
		trace.requests = append(trace.requests, fetchRequest{receivedAt: trace.answeredAt.Add(time.Duration(request.elapsedMs) * time.Millisecond)})
		trace.requests[len(trace.requests)-1].GetPooledTransactionsRequest = request.hashes
	}
	trace.pingTimes = slices.Repeat([]time.Duration{roundTrip}, 1+len(trace.requests))
	trace.pingTimes[6] += 60 * time.Millisecond
	newRange := func(lowerMs, upperMs int) protocol.DelayRange {
		return protocol.DelayRange{Lower: time.Duration(lowerMs) * time.Millisecond, Upper: time.Duration(upperMs) * time.Millisecond}
	}
	expected := map[common.Hash]protocol.DelayRange{{0}: newRange(250, 250), {2}: newRange(50, 50), {3}: newRange(50, 71), {4}: newRange(50, 71), {6}: newRange(770, 800)}
	require.Equal(t, expected, trace.computeRanges(roundTrip))
}

func TestDelayLayerWithoutLinkGivesNoSample(t *testing.T) {
	t.Parallel()
	c, replacement := connectClient(t, startNode(t), newDialer(t, "a")), encodeMessage(gossip.CutDelayReplacement, 0)
	samples, err := c.MeasureDelays(t.Context(), encodeMessage(gossip.CutDelayVersion, 0), replacement, []gossip.Message{encodeMessage(gossip.CutDelayVersion, 1)})
	require.NoError(t, err)
	require.Equal(t, make([]protocol.DelayRange, 1), samples)
	require.Equal(t, []bool{true}, c.sendRequest(t, nil, replacement))
}

// The second connection stands for a neighbor that has announced its version, and leaves an earlier request unanswered.
// The node thus asks the prober first, which must not look like a link without delay.
func TestBusyNeighborGivesNoSample(t *testing.T) {
	t.Parallel()
	node, versions := startNode(t), []gossip.Message{encodeMessage(gossip.CutDelayVersion, 1)}
	prober, neighbor := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
	transactions, err := neighbor.index.Load().listTransactions(versions)
	require.NoError(t, err)
	_, err = neighbor.openFetchSession(t.Context())
	require.NoError(t, err)
	time.AfterFunc(versionOffset, func() {
		announcement := neighbor.newAnnouncement(transactions)
		announcement.appendControlHash()
		assert.NoError(t, neighbor.writePacket(codeAnnouncement, announcement))
	})
	samples, err := prober.MeasureDelays(t.Context(), encodeMessage(gossip.CutDelayVersion, 0), encodeMessage(gossip.CutDelayReplacement, 0), versions)
	require.NoError(t, err)
	require.Equal(t, make([]protocol.DelayRange, 1), samples)
}
