package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
	activity, err := w.batchFilter.Load().pollActivity(ctx, node, w.callTimeout)
	if err != nil {
		return err
	}
	for _, sender := range activity.batchSenders {
		if w.awaitsFirstBatch.Store(false); !slices.Contains(w.addresses, sender) {
			return fmt.Errorf("another cluster is sweeping the network: its account %s has released a batch", sender)
		}
	}
	if len(activity.claims) > 0 && w.awaitsFirstBatch.Load() { // no batch shows this sweep to that cluster
		return fmt.Errorf("another cluster is starting a sweep: its account %s has sent a claim", activity.claims[0].sender)
	}
	return w.checkBaseFee(node.prices.BaseFee)
}

// CheckOutage implements protocol.OutageGuard. If another cluster has had the time to start, it watches the node for as long.
func (w *Wallet) CheckOutage(ctx context.Context, lastEventAt time.Time) error {
	w.batchFilter.Store(new(batchFilter)) // the node's filter can hold transactions from before the sweep
	w.awaitsFirstBatch.Store(false)
	startTime := w.config.QuietTime + w.config.ClaimTime
	if time.Since(lastEventAt) < startTime {
		return nil
	}
	for startedAt := time.Now(); ; {
		activity, err := w.pollActivity(ctx)
		if time.Since(startedAt) < w.config.ClaimTime { // the previous leader's last release can still be spreading
			activity.batchSenders = slices.DeleteFunc(activity.batchSenders, func(sender common.Address) bool { return slices.Contains(w.addresses, sender) })
		}
		if len(activity.batchSenders)+len(activity.claims) > 0 {
			return errors.New("another cluster has started a sweep while this one had no leader")
		}
		if err != nil || time.Since(startedAt) >= startTime {
			return err
		}
		if err := waitFor(ctx, pollInterval); err != nil {
			return err
		}
	}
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

// pollActivity returns an incomplete activity during an outage of the node.
func (w *Wallet) pollActivity(ctx context.Context) (clusterActivity, error) {
	node, _ := w.openSessionFor(ctx, nil)
	if node == nil {
		return clusterActivity{}, nil
	}
	defer node.Close()
	return w.batchFilter.Load().pollActivity(ctx, node, w.callTimeout)
}

// waitForOtherSweeps returns once the node has shown no batch for Config.QuietTime, and fails at deadline. The
// wallet's own accounts count too, because a restored cluster has the secret of its original.
// activity is the result of the previous poll.
func (w *Wallet) waitForOtherSweeps(ctx context.Context, activity clusterActivity, deadline time.Time) (err error) {
	for quietAt := time.Now(); ; {
		var waitTime time.Duration
		reason := "another cluster is sweeping the network"
		switch {
		case len(activity.claims) > 0: // that cluster's probers connect and calibrate before its first batch
			waitTime = w.config.ClaimTime + 2*w.config.QuietTime
		case len(activity.batchSenders) > 0:
			waitTime = w.config.QuietTime
		case !activity.isComplete:
			waitTime, reason = w.config.QuietTime, "requests for new pending transactions keep failing at the node at --rpc-url"
		}
		if waitTime > 0 && time.Now().After(deadline) {
			return fmt.Errorf("the sweep could not start in %s: %s", otherSweepTimeout, reason)
		}
		if quietAt = time.Now().Add(max(waitTime, time.Until(quietAt))); time.Until(quietAt) <= 0 {
			return nil
		}
		if err = waitFor(ctx, pollInterval); err == nil {
			activity, err = w.pollActivity(ctx)
		}
		if err != nil {
			return err
		}
	}
}
