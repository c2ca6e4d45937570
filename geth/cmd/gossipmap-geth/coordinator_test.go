package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/internal/measurement"
)

// oneRoundGas admits the claim and one round.
const oneRoundGas = 400_000

func TestSecondClusterWaitsForRunningSweep(t *testing.T) {
	const otherSecret = "secret of another cluster"
	first := newTinyDeployment(t)
	fundingGas := first.fundAccounts(t, otherSecret)
	first.startCluster(t, testSecret)
	waitForResult := first.startSweep()
	first.waitForRelease(t)

	second := *first
	second.startCluster(t, otherSecret)
	second.startSweep()
	result := waitForResult(t)
	node, addresses := first.getRPCNode(), listFundedAddresses(t, otherSecret)
	for _, address := range addresses {
		require.Equal(t, node.Pool.Nonce(address), node.Pool.PoolNonce(address), "pending transactions of the second cluster")
	}
	require.Equal(t, fundingGas, node.SumGas(addresses), "gas of the second cluster")
	first.checkCompleteMap(t, result)
}

// runSweepToGasLimit returns once a sweep is settled that has run one round before --max-gas refused it.
func (d *deployment) runSweepToGasLimit(t *testing.T) {
	t.Helper()
	d.startCluster(t, testSecret, "--max-gas", fmt.Sprint(oneRoundGas))
	record := d.runSweep(t).Record
	require.Equal(t, measurement.RefusalCost, record.ReasonCode, record.Reason)
	require.Contains(t, record.Reason, "gas")
	require.InDelta(t, oneRoundGas*3/4, record.Cost, oneRoundGas/4)
	d.checkSettlement(t, record.Cost)
}

func TestSweepIsRefusedWithTooFewAccounts(t *testing.T) {
	d := newTinyDeployment(t)
	d.startCluster(t, testSecret, "--accounts=2")
	record := d.runSweep(t).Record
	require.Contains(t, record.Reason, "a sweep needs 3")
	require.Zero(t, d.network.GetPeakMarkedCount())
}

func TestSweepIsRefusedWithoutRPCURL(t *testing.T) {
	d := newTinyDeployment(t)
	d.startCluster(t, testSecret, "--rpc-url=")
	require.Equal(t, errMissingRPCURL.Error(), d.runSweep(t).Record.Reason)
	require.Zero(t, d.network.GetPeakMarkedCount())
}

func TestProbersConnectWithPrintedKeys(t *testing.T) {
	d := newTinyDeployment(t)
	d.startCluster(t, testSecret)
	output, err := runCommand(t, newEnodesCommand(), "--account-secret-file", writeTemporaryFile(t, testSecret), "p0")
	require.NoError(t, err)
	d.startSweep()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(d.network.ListNodes(), func(node *testnet.Node) bool { return node.HasPeer(strings.TrimSpace(output)) })
	}, roundTimeout, 100*time.Millisecond)
}

func TestCoordinatorHasSafeDefaults(t *testing.T) {
	for name, expected := range map[string]string{"max-gas": "60000000", "max-link-stall": "30s"} {
		require.Equal(t, expected, newCoordinatorCommand().Flag(name).DefValue, name)
	}
}
