package devp2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

// The relay stands between an origin and a delayed node without a link, and has the class of the latter. A proof is
// faked if it takes the delayed node's version. The connections of the test stand for both neighbors.
func TestOnlyRelayThatLosesOriginVersionFakesProof(t *testing.T) {
	origin, delayed := listRole(true, 0), listRole(false, 1)
	for name, test := range map[string]struct {
		relay      interface{ GetURL() string }
		fakesProof bool
	}{
		"go-ethereum":                {startNode(t), false},
		"relays behind a gap":        {startMockNode(t, testnet.MockConfig{}), false},
		"rejects a fee cap of 1 wei": {startMockNode(t, testnet.MockConfig{MinFeeCap: 7}), false},
		"rejects a gap":              {startMockNode(t, testnet.MockConfig{RejectsGaps: true}), true},
		"replaces at an equal price": {startMockNode(t, testnet.MockConfig{ReplacesAtEqualPrice: true}), true},
	} {
		dialer := newDialer(t, "a", delayed[0])
		originEnd, delayedEnd := connectClient(t, test.relay, dialer), connectClient(t, test.relay, dialer)
		if delayedEnd.sendRequest(t, delayed[:1], delayed[0])[0] {
			receiveValue(t, originEnd.echoes)
		}
		originEnd.sendRequest(t, origin)
		require.Equal(t, []bool{test.fakesProof}, delayedEnd.sendRequest(t, delayed[1:], delayed[2]), name)
	}
}

// The test's second connection stands for a neighbor, which announces the class once the node has asked the prober for it.
func TestWithheldClassIsRequestedFromNeighborOnlyAfterTimeout(t *testing.T) {
	t.Parallel()
	node, class := startNode(t), listRole(true, 0)[:1]
	prober, neighbor := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
	transactions, err := neighbor.index.Load().listTransactions(class)
	require.NoError(t, err)
	startedAt := time.Now()
	require.NoError(t, prober.WithholdMessages(class))
	require.Eventually(t, func() bool {
		prober.mutex.Lock()
		defer prober.mutex.Unlock()
		return len(prober.requests) > 0
	}, time.Minute, 10*time.Millisecond)

	requests, err := neighbor.openFetchSession(t.Context())
	require.NoError(t, err)
	require.NoError(t, neighbor.writePacket(codeAnnouncement, neighbor.newAnnouncement(transactions)))
	request := receiveValue(t, requests)
	require.True(t, request.containsHash(transactions[0].Hash()))
	require.Greater(t, request.receivedAt.Sub(startedAt), 5*time.Second)
}

func TestDelayReplacementReplacesDelayVersion(t *testing.T) {
	messages := []gossip.Message{encodeMessage(gossip.CutDelayVersion, 0), encodeMessage(gossip.CutDelayVersion, 1), encodeMessage(gossip.CutDelayReplacement, 0)}
	c := connectClient(t, startNode(t), newDialer(t, "a"))
	require.Equal(t, []bool{true, false, false}, c.sendRequest(t, messages[:2], messages...))
	require.Equal(t, []bool{false, false, true}, c.sendRequest(t, messages[2:], messages...))
}
