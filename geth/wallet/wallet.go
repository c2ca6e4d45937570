// Package wallet manages the mapper's accounts through the JSON-RPC API of one node. It reads
// their nonces and balances before each round, and has transfers mined in place of the round's messages after it.
package wallet

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"gossipmap/geth/chain"
)

// Config holds the operator's settings.
type Config struct {
	URL          string
	AccountCount int
	// MinTip is the highest txpool.pricelimit of any node, in wei.
	MinTip uint64
	// SettlementTip is the lowest tip that miners accept, in wei, or 0 for the node's suggestion.
	SettlementTip uint64
	// MaxGas limits the gas of one sweep, unless it is 0.
	MaxGas uint64
	// QuietTime is how long the node must receive no layer before a sweep. It should exceed the period of rounds.
	QuietTime time.Duration
	// ClaimTime is how long a sweep waits for competing claims after its own. At 0 it sends no claim.
	ClaimTime time.Duration
}

// Wallet implements protocol.Preparer, protocol.RoundPreparer, protocol.UsageRecorder, protocol.SweepGuard and protocol.OutageGuard.
type Wallet struct {
	config     Config
	keyring    *chain.Keyring
	addresses  []common.Address
	sweepCount atomic.Uint64
	usedNonces atomic.Pointer[usedNonces]
	// activityFilter and monitor are replaced at the start of each sweep.
	activityFilter atomic.Pointer[activityFilter]
	monitor        atomic.Pointer[clusterMonitor]
	// settlementSlot admits one settlement at a time.
	settlementSlot *semaphore.Weighted
	// The durations are fields so that tests can shorten them. settlementWait limits the settlement before a sweep.
	miningTimeout, callTimeout, settlementWait time.Duration
}

// New returns the wallet of the accounts that derive from secret. It opens no connection.
func New(config Config, secret []byte) (*Wallet, error) {
	if config.MinTip == 0 {
		return nil, fmt.Errorf("minimum tip is %d wei, expected at least 1", config.MinTip)
	}
	if err := checkURL(config.URL); err != nil {
		return nil, err
	}
	keyring, err := chain.NewKeyring(secret)
	if err != nil {
		return nil, err
	}
	addresses, err := keyring.ListAddresses(config.AccountCount)
	if err != nil {
		return nil, err
	}
	w := &Wallet{
		config: config, keyring: keyring, addresses: addresses, settlementSlot: semaphore.NewWeighted(1),
		miningTimeout: defaultMiningTimeout, callTimeout: defaultCallTimeout, settlementWait: defaultSettlementWait,
	}
	w.usedNonces.Store(&usedNonces{})
	w.activityFilter.Store(new(activityFilter))
	w.monitor.Store(new(clusterMonitor))
	return w, nil
}
