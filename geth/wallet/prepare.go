package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

// gasPerLayer is the gas limit of the transfers that settle a layer.
const gasPerLayer = gossip.CutSequenceCount * chain.GasPerKey

// PrepareSweep chooses the account of each layer, once no other cluster can start.
func (w *Wallet) PrepareSweep(ctx context.Context) (protocol.Preparation, error) {
	claimAccounts, err := w.acquireNetwork(ctx)
	if err != nil {
		return protocol.Preparation{}, err
	}
	node, err := w.openSession(ctx, w.listAccountNumbers())
	if err != nil {
		return protocol.Preparation{}, err
	}
	defer node.Close()
	parameters := &chain.Parameters{MinTip: w.getMinTip(), FirstAddress: w.addresses[0]}
	parameters.Accounts, err = w.drawAccounts(node, claimAccounts[max(0, len(claimAccounts)-1):])
	if err != nil {
		return protocol.Preparation{}, err
	}
	parameters.LargeGas, err = w.estimateLargeGas(ctx, node, w.keyring.GetAddress(parameters.Accounts[0].Number))
	if err != nil {
		return protocol.Preparation{}, err
	}
	unsettled := usedNonces{}
	for _, account := range node.accounts {
		if account.isUnsettled() {
			unsettled[account.number] = nonceRange{uint64(account.nonce), account.endNonce}
		}
	}
	w.sweepCount.Add(1)
	w.monitor.Store(&clusterMonitor{isNewSweep: true, exclusiveAt: time.Now()})
	return w.buildPreparation(parameters, unsettled, uint64(len(claimAccounts))*chain.GasPerKey)
}

// PrepareRound implements protocol.RoundPreparer. A layer takes the next nonces of the same account in every round,
// and the values of its messages keep it out of a pool that holds the previous layer.
func (w *Wallet) PrepareRound(ctx context.Context, previous protocol.Preparation, layerCount int) (protocol.Preparation, error) {
	parameters, err := chain.DecodeParameters(previous.Parameters)
	if err != nil {
		return protocol.Preparation{}, err
	}
	used, err := decodeUsedNonces(previous.State)
	if err != nil {
		return protocol.Preparation{}, err
	}
	cost := previous.InitialCost + uint64(layerCount)*gasPerLayer
	// The large transaction of any layer can be mined if the base fee falls to Config.MinTip.
	err = w.checkCost("the next round", cost+cost/gasPerLayer*(parameters.LargeGas-chain.GasPerKey))
	if err != nil {
		return protocol.Preparation{}, err
	}
	w.usedNonces.Store(new(maps.Clone(used)))
	parameters.Accounts, err = w.settleRound(ctx, parameters.Accounts)
	if err != nil {
		return protocol.Preparation{}, fmt.Errorf("settle the previous round: %w", err)
	}
	for _, account := range parameters.Accounts[:layerCount] {
		nonces, isUsed := used[account.Number]
		if !isUsed || account.Nonce < nonces.First {
			nonces.First = account.Nonce
		}
		used[account.Number] = nonceRange{nonces.First, account.Nonce + gossip.CutSequenceCount}
	}
	return w.buildPreparation(parameters, used, cost)
}

// settleRound returns the state of accounts once their recorded nonces are mined.
func (w *Wallet) settleRound(ctx context.Context, accounts []chain.Account) (settled []chain.Account, err error) {
	var numbers []uint32
	for _, account := range accounts {
		numbers = append(numbers, account.Number)
	}
	var latest *session
	sweepCount := w.sweepCount.Load()
	err = w.runSettlement(ctx, sweepCount, numbers, func(node *session) error {
		latest = node
		return w.recordUnknownNonces(node.accounts, map[uint32]uint64{})
	})
	if err != nil {
		return nil, err
	}
	if w.sweepCount.Load() != sweepCount {
		return nil, errors.New("the next sweep has started")
	}
	requiredBalance := w.getRequiredBalance(latest.baseFee, balancePerFee)
	for _, account := range latest.accounts {
		if !account.canPay(requiredBalance) {
			return nil, fmt.Errorf("account %d has %s wei and %d bytes of code, expected at least %s wei and no delegation",
				account.number, account.balance.ToInt(), len(account.code), requiredBalance)
		}
		settled = append(settled, account.toAccount())
	}
	return settled, nil
}

func (w *Wallet) buildPreparation(parameters *chain.Parameters, used usedNonces, cost uint64) (protocol.Preparation, error) {
	w.usedNonces.Store(&used)
	parameters.FarNonce = chain.GetFarNonce(time.Now())
	encoded, err := parameters.Encode()
	if err != nil {
		return protocol.Preparation{}, err
	}
	state, err := json.Marshal(used)
	return protocol.Preparation{Parameters: encoded, KeyCost: chain.GasPerKey, CostLimit: w.config.MaxGas, CostUnit: "gas", InitialCost: cost, State: state}, err
}

// checkCost fails if gas, the most that the sweep can use with subject, exceeds Config.MaxGas.
func (w *Wallet) checkCost(subject string, gas uint64) error {
	if w.config.MaxGas > 0 && gas > w.config.MaxGas {
		return fmt.Errorf("%w: %s could raise the cost to %d gas, above the limit of %d", protocol.ErrCostLimit, subject, gas, w.config.MaxGas)
	}
	return nil
}

// estimateLargeGas returns the gas that a large transaction of sender needs under the chain's current rules. It becomes
// the gas limit, so no later fork can raise the cost above it.
func (w *Wallet) estimateLargeGas(ctx context.Context, node *session, sender common.Address) (uint64, error) {
	gas, err := callNode(ctx, w.callTimeout, func(ctx context.Context) (uint64, error) {
		return node.EstimateGas(ctx, ethereum.CallMsg{From: sender, To: &sender, Value: big.NewInt(1), Data: chain.BuildLargeData(math.MaxUint32)})
	})
	if err != nil {
		return 0, fmt.Errorf("eth_estimateGas at the node at --rpc-url: %w", err)
	}
	return max(gas, chain.GasPerKey), nil
}

// drawAccounts returns an account for each layer: those of claimAccounts, and then random settled ones. It fails if
// node's state allows no sweep.
func (w *Wallet) drawAccounts(node *session, claimAccounts []uint32) ([]chain.Account, error) {
	err := w.checkBaseFee(node.baseFee)
	if err != nil {
		return nil, err
	}
	var claimed, usable []chain.Account
	unsettledCount, requiredBalance := 0, w.getRequiredBalance(node.baseFee, requiredTransferCount)
	for _, account := range node.accounts {
		switch {
		case slices.Contains(claimAccounts, account.number):
			claimed = append(claimed, account.toAccount())
		case account.isUnsettled():
			unsettledCount++
		case account.canPay(requiredBalance):
			usable = append(usable, account.toAccount())
		}
	}
	rand.Shuffle(len(usable), func(a, b int) { usable[a], usable[b] = usable[b], usable[a] })
	usable = slices.Concat(claimed, usable)
	if len(usable) < gossip.MaxCutLayerCount {
		return nil, fmt.Errorf("%d of the %d accounts have %s wei, no delegation and no pending transaction, but a sweep needs %d; %d have transactions that were not mined",
			len(usable), len(w.addresses), requiredBalance, gossip.MaxCutLayerCount, unsettledCount)
	}
	return usable[:gossip.MaxCutLayerCount], nil
}

func (a *accountState) canPay(amount *big.Int) bool {
	return len(a.code) == 0 && a.balance.ToInt().Cmp(amount) >= 0
}

func (a *accountState) toAccount() chain.Account {
	return chain.Account{Number: a.number, Nonce: uint64(a.nonce), Balance: a.balance.ToInt()}
}
