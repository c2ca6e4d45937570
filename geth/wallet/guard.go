package wallet

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"gossipmap/protocol"
)

// otherSweepTimeout limits the wait for the end of another cluster's sweep.
const otherSweepTimeout = 15 * time.Minute

// ResumeSweep implements protocol.SweepGuard.
func (w *Wallet) ResumeSweep(saved protocol.Preparation) (protocol.Preparation, error) {
	saved.CostLimit = w.config.MaxGas
	return saved, nil
}

// CheckSweep implements protocol.SweepGuard. An outage of the node does not refuse the sweep.
func (w *Wallet) CheckSweep(ctx context.Context) error {
	node, _ := w.openSessionFor(ctx, nil)
	if node == nil {
		return nil
	}
	defer node.Close()
	for _, sender := range w.batchFilter.Load().listSenders(ctx, node, w.callTimeout) {
		if !slices.Contains(w.addresses, sender) {
			return fmt.Errorf("another cluster is sweeping the network: its account %s has released a batch", sender)
		}
	}
	return w.checkBaseFee(node.prices.BaseFee)
}

// checkBaseFee fails 5 blocks before a release can be mined, because a block lowers the base fee by at most an eighth.
func (w *Wallet) checkBaseFee(baseFee *big.Int) error {
	minerTip := min(defaultMinerTip, cmp.Or(w.config.SettlementTip, defaultMinerTip))
	if w.config.MinTip >= minerTip && new(big.Int).Rsh(baseFee, 1).Cmp(new(big.Int).SetUint64(w.config.MinTip)) <= 0 {
		return fmt.Errorf("the minimum tip of %d wei is at least half the base fee of %s wei; once it covers that, probes would be mined before their check",
			w.config.MinTip, baseFee)
	}
	return nil
}

// waitForOtherSweeps returns once the node has received no batch for Config.QuietTime. The
// wallet's own accounts count too, because a restored cluster has the secret of its original.
func (w *Wallet) waitForOtherSweeps(ctx context.Context) error {
	filter, startedAt := new(batchFilter), time.Now()
	w.batchFilter.Store(filter)
	for quietSince, isFirstPoll := startedAt, true; ; isFirstPoll = false {
		node, err := w.openSessionFor(ctx, nil)
		if err == nil {
			if len(filter.listSenders(ctx, node, w.callTimeout)) > 0 {
				quietSince = time.Now()
			}
			node.Close()
		}
		switch {
		case err != nil && isFirstPoll:
			return err
		case time.Since(quietSince) >= w.config.QuietTime:
			return nil
		case quietSince.Sub(startedAt) > otherSweepTimeout:
			return fmt.Errorf("another cluster has been sweeping the network for %s", otherSweepTimeout)
		}
		if err := waitFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}
