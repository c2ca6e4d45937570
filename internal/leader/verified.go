package leader

import (
	"sync"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/cut"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// refusalVerification means that the engine's map does not follow from the saved events.
const refusalVerification measurement.RefusalCode = "verification_failed"

// verifiedEngine builds only snapshots that the verifier accepts.
type verifiedEngine struct {
	Engine
	verifier *verify.Verifier
}

// NewSweepEngine returns the engine of the sweep's method behind the verifier, as a Runtime.NewEngine.
func NewSweepEngine(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (Engine, error) {
	if record.Settings.CutLayers {
		return verifiedEngine{cut.New(record, seed), verify.New(record)}, nil
	}
	engine, err := sweep.NewSupervisor(record, previous, seed)
	if err != nil {
		return nil, err
	}
	return verifiedEngine{engine, verify.New(record)}, nil
}

func (e verifiedEngine) Apply(event measurement.Event) {
	var verification sync.WaitGroup
	verification.Go(func() { e.verifier.Apply(event) })
	e.Engine.Apply(event)
	verification.Wait()
}

func (e verifiedEngine) BuildSnapshot(end time.Time) (*snapshot.Snapshot, error) {
	draft, err := e.Engine.BuildSnapshot(end)
	if err != nil {
		return nil, err
	}
	if err := e.verifier.Approve(draft); err != nil {
		return nil, measurement.NewRefusal(refusalVerification, "%v", err)
	}
	for index := 0; failpoint.IsActive("one-probe") && index < len(draft.Links); index++ {
		draft.Links[index].Evidence = draft.Links[index].Evidence[:1]
	}
	return draft, nil
}
