package leader

import (
	"context"
	"log/slog"

	"gossipmap/protocol"
)

// sweepPreparer is the use of a protocol.Preparer by one sweep.
type sweepPreparer struct {
	preparer protocol.Preparer
	logger   *slog.Logger
	// sweepCtx is cancelled when the sweep ends.
	sweepCtx context.Context
	cancel   context.CancelFunc
	// preparation is set by the job that loads the sweep.
	preparation protocol.Preparation
}

// newSweepPreparer returns nil if preparer is nil.
func newSweepPreparer(preparer protocol.Preparer, logger *slog.Logger) *sweepPreparer {
	if preparer == nil {
		return nil
	}
	p := &sweepPreparer{preparer: preparer, logger: logger}
	p.sweepCtx, p.cancel = context.WithCancel(context.Background())
	return p
}

// prepareSweep fails once the sweep has ended, so that its result cannot replace that of the next sweep.
func (p *sweepPreparer) prepareSweep(ctx context.Context) (protocol.Preparation, error) {
	preparationCtx, cancel := context.WithCancel(p.sweepCtx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	preparation, err := p.preparer.PrepareSweep(preparationCtx)
	if err == nil {
		err = p.sweepCtx.Err()
	}
	return preparation, err
}

func (p *sweepPreparer) recordUsage(preparation protocol.Preparation, keyCounts map[uint64]int) {
	if recorder, ok := p.preparer.(protocol.UsageRecorder); ok {
		if err := recorder.RecordUsage(preparation, keyCounts); err != nil {
			p.logger.Warn("the peer protocol could not read the usage of the latest sweep", "error", err)
		}
	}
}
