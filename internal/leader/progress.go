package leader

import (
	"cmp"
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// usualProofTime is the time from the first batch on a filled channel to the publication, on a network without hubs.
const usualProofTime = 50 * time.Second

// getStage returns the engine's stage, unless the executor keeps its batches from running.
func (r *sweepRun) getStage(now time.Time) measurement.Stage {
	if r.rounds != nil {
		return cmp.Or(r.rounds.GetWaitingStage(), r.view.stage)
	}
	return cmp.Or(r.executor.GetWaitingStage(now), r.view.stage)
}

// saveStageChange reports whether it has started to save a new stage. The instant and the snapshot record their own.
func (r *sweepRun) saveStageChange(now time.Time) bool {
	stage := r.getStage(now)
	if stage == "" || stage == measurement.StageInstant || stage == measurement.StagePublish || len(r.stages) > 0 && r.stages[len(r.stages)-1].Stage == stage {
		return false
	}
	change := measurement.StageChange{Stage: stage, At: r.readClusterTime(now)}
	r.saveEvent(measurement.Event{Stage: &change}, func(time.Time) {
		r.stages = append(r.stages, change)
		r.runtime.Logger.Info("stage entered", "sweep", r.record.ID, "stage", stage, "elapsed", change.At.Sub(r.record.StartedAt))
	})
	return true
}

// describeProgress adds to the engine's progress what only the executor knows.
func (r *sweepRun) describeProgress(now time.Time) *measurement.Progress {
	progress, clusterTime := *r.view.progress, r.readClusterTime(now)
	progress.Directory = &measurement.DirectoryStatus{DirectoryOmissions: r.directory.omissions, DialErrors: r.listDialErrors(now)}
	progress.Stage, progress.Stages = r.getStage(now), r.stages
	switch progress.Stage {
	case measurement.StageBackOff, measurement.StageCalibrate:
		progress.Phase = string(progress.Stage)
	case measurement.StageFloodTest:
		progress.Phase = string(measurement.StageCalibrate)
	case measurement.StageFill:
		progress.Phase = measurement.PhasePrepareChannels
	}
	if r.record.ReusesChannels() && progress.ProvedTwice == 0 && r.view.stage != measurement.StagePublish {
		r.describePairWait(&progress, clusterTime, now)
	}
	if r.rounds != nil {
		r.describeRoundProgress(&progress, clusterTime)
	}
	if r.outageTime > timing.StartTimeout {
		progress.WaitingFor, progress.WaitingUntil = "enough probers", time.Time{}
	}
	return &progress
}

// describePairWait adds the wait for the first filled channel to progress.
func (r *sweepRun) describePairWait(progress *measurement.Progress, clusterTime, now time.Time) {
	elapsed := max(0, clusterTime.Sub(r.record.StartedAt))
	wait := max(channel.PreparationTime-elapsed, measurement.UsualIgnoreDuration)
	supply := r.executor.GetSupply(now)
	if len(supply.Pairs) > 0 {
		wait = supply.Pairs[0].FilledIn
	} else if supply.UnpairedCount > 0 { // the pairs follow the discovery
		wait = supply.UnpairedIn + channel.PreparationTime
	}
	progress.RemainingSeconds = max(progress.RemainingSeconds, (wait + usualProofTime).Round(time.Second).Seconds())
	progress.Fraction = updateFraction(progress, elapsed)
	isDiscoveryPostponed := progress.Stage == measurement.StageDiscover && supply.UnpairedIn > usualProofTime
	if isDiscoveryPostponed {
		wait = supply.UnpairedIn
	}
	if progress.Stage == measurement.StageWait || isDiscoveryPostponed {
		progress.Phase, progress.WaitingUntil = measurement.PhasePrepareChannels, clusterTime.Add(wait).Round(time.Second)
		progress.WaitingFor = "peers to forget the filled channels"
	}
}
