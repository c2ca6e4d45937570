package daemon

import (
	"context"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/prober"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// cutRuntime implements prober.CutRuntime. The connections of a protocol.RoundConfigurer are protocol.CutConnections.
type cutRuntime struct {
	protocol.RoundConfigurer
	daemon *Daemon
}

// newCutRuntime returns nil if the peer protocol has no cut layers.
func (d *Daemon) newCutRuntime() prober.CutRuntime {
	configurer, hasCutLayers := d.config.PeerDialer.(protocol.RoundConfigurer)
	if !hasCutLayers {
		return nil
	}
	return cutRuntime{configurer, d}
}

func (cutRuntime) WithholdMessages(connection protocol.Connection, classes []gossip.Message) error {
	return connection.(protocol.CutConnection).WithholdMessages(classes)
}

func (r cutRuntime) QueryReceipts(connection protocol.Connection, own gossip.Message, others []gossip.Message, handleResult func([]bool)) {
	startCall(r.daemon, timing.ReceiptQueryTimeout, handleResult, func(ctx context.Context) ([]bool, error) {
		return connection.(protocol.CutConnection).QueryReceipts(ctx, own, others)
	})
}

func (r cutRuntime) MeasureDelays(
	connection protocol.Connection, own, replacement gossip.Message, neighbors []gossip.Message, handleResult func([]protocol.DelayRange),
) {
	startCall(r.daemon, protocol.DelayLayerTimeout, handleResult, func(ctx context.Context) ([]protocol.DelayRange, error) {
		return connection.(protocol.CutConnection).MeasureDelays(ctx, own, replacement, neighbors)
	})
}

// startCall runs call apart from the core. handleResult gets nil after an error.
func startCall[T any](d *Daemon, timeout time.Duration, handleResult func([]T), call func(context.Context) ([]T, error)) {
	d.background.Go(func() {
		ctx, cancel := context.WithTimeout(d.ctx, timeout)
		defer cancel()
		result, err := call(ctx)
		if err != nil {
			d.config.Logger.Warn("a peer gave no valid answer", "error", err)
			result = nil
		}
		d.runLocked(func() { handleResult(result) })
	})
}
