package wallet

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugBatchIsMinedOnceBaseFeeFallsBelowMinTip(t *testing.T) {
	f := newFixture(t, params.GWei/10)
	f.fundAccount(t, 1, params.Ether/2)
	f.addMessages(t, f.prepareSweep(t), 1, 0, 1<<19)
	f.produceBlocks(t, 30)
	gas := f.node.SumGas(f.wallet.addresses)
	knownbug.RequireSymptom(t, "geth-9", gas > 0, "%d gas was mined before the settlement", gas)
}
