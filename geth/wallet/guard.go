package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"gossipmap/protocol"
)

// otherSweepTimeout limits the wait for the end of another cluster's sweep.
const otherSweepTimeout = 15 * time.Minute

// ResumeSweep implements protocol.SweepGuard.
func (w *Wallet) ResumeSweep(saved protocol.Preparation) (protocol.Preparation, error) {
	w.activityFilter.Store(new(activityFilter)) // the node's filter can hold transactions from before the sweep
	w.monitor.Store(new(clusterMonitor))
	saved.CostLimit = w.config.MaxGas
	return saved, nil
}

// CheckSweep implements protocol.SweepGuard. An outage of the node does not refuse the sweep.
func (w *Wallet) CheckSweep(ctx context.Context) error {
	filter, monitor := w.activityFilter.Load(), w.monitor.Load()
	node, _ := w.openSession(ctx, nil)
	if node == nil {
		return monitor.checkActivity(clusterActivity{}, false, &w.config, time.Now())
	}
	defer node.Close()
	activity, err := filter.pollActivity(ctx, node, w.callTimeout)
	if err != nil {
		return err
	}
	others := w.omitRecordedUsage(activity)
	if err := monitor.checkActivity(others, len(others.layers) < len(activity.layers), &w.config, time.Now()); err != nil {
		return err
	}
	return w.checkBaseFee(node.baseFee)
}

// CheckOutage implements protocol.OutageGuard. If another cluster has had the time to start, it watches the node for as long.
func (w *Wallet) CheckOutage(ctx context.Context, lastEventAt time.Time) error {
	startTime := w.config.QuietTime + w.config.ClaimTime
	if time.Since(lastEventAt) < startTime {
		return nil
	}
	for startedAt := time.Now(); ; {
		activity, err := w.pollActivity(ctx)
		if others := w.omitRecordedUsage(activity); len(others.layers)+len(others.claims) > 0 {
			return errors.New("another cluster has started a sweep while this one had no active leader")
		}
		if err != nil || time.Since(startedAt) >= startTime {
			return err
		}
		if err := waitFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// checkBaseFee fails 5 blocks before a class can be mined, because a block lowers the base fee by at most an eighth.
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
	return w.pollFilter(ctx, w.activityFilter.Load())
}

func (w *Wallet) pollFilter(ctx context.Context, filter *activityFilter) (clusterActivity, error) {
	node, _ := w.openSession(ctx, nil)
	if node == nil {
		return clusterActivity{}, nil
	}
	defer node.Close()
	return filter.pollActivity(ctx, node, w.callTimeout)
}

// waitForOtherSweeps returns once the node has shown no layer for Config.QuietTime, and fails at a nonzero deadline. The
// wallet's own accounts count too, because a restored cluster has the secret of its original.
// activity is the result of the previous call of poll.
func (w *Wallet) waitForOtherSweeps(ctx context.Context, poll func(context.Context) (clusterActivity, error), activity clusterActivity, deadline time.Time) (err error) {
	for quietAt := time.Now(); ; {
		var waitTime time.Duration
		reason := "another cluster is sweeping the network"
		switch {
		case len(activity.claims) > 0: // that cluster's probers connect and calibrate before its first layer
			waitTime = w.config.ClaimTime + 2*w.config.QuietTime
		case len(activity.layers) > 0:
			waitTime = w.config.QuietTime
		case !activity.isComplete:
			waitTime, reason = w.config.QuietTime, "requests for new pending transactions keep failing at the node at --rpc-url"
		}
		if waitTime > 0 && !deadline.IsZero() && time.Now().After(deadline) {
			return fmt.Errorf("the sweep could not start in %s: %s", otherSweepTimeout, reason)
		}
		if quietAt = time.Now().Add(max(waitTime, time.Until(quietAt))); time.Until(quietAt) <= 0 {
			return nil
		}
		if err = waitFor(ctx, pollInterval); err == nil {
			activity, err = poll(ctx)
		}
		if err != nil {
			return err
		}
	}
}
