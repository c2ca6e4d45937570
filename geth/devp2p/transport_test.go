package devp2p

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/stretchr/testify/require"
)

func TestNodeWithRequiredBlockKeepsConnection(t *testing.T) {
	const challengeTimeout = 15 * time.Second
	t.Parallel()
	node := startNode(t, func(_ *p2p.Config, config *ethconfig.Config) {
		config.RequiredBlocks = map[uint64]common.Hash{0: config.Genesis.ToBlock().Hash()}
	})
	c := connectClient(t, node, newDialer(t, "a"))
	select {
	case err := <-c.closed:
		t.Fatalf("the connection has closed: %v", err)
	case <-time.After(challengeTimeout + 3*time.Second):
	}
	require.Empty(t, c.sendRequest(t, nil))
}
