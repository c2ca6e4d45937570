package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// evaluateHistory collects the history after the last sweep, writes its files and
// adds the verdicts to the report.
func (e *experiment) evaluateHistory(ctx context.Context) error {
	actual, err := e.collectTruth(ctx)
	if err != nil {
		return fmt.Errorf("collect the truth: %w", err)
	}
	recorded := &history.History{Counters: e.report.Network.Counters, Budget: e.budget, MaxFalseLinks: e.scenario.Mapper.MaxFalseLinks}
	if err := e.scoreMaps(ctx, recorded, actual); err != nil {
		return err
	}
	if err := readBackObservations(ctx, e.session, recorded, e.endpoints.ProberLogPaths); err != nil {
		return err
	}
	e.stopReaders()
	recorded.Reads, e.report.SnapshotReads = e.session.Recorder.ListReads()
	e.report.addHistory(recorded)
	err = e.buildTimelines(recorded)
	if err != nil {
		return err
	}
	return e.output.writeJSON(historyFile, map[string]any{
		"format_version": formatVersion, "reads": recorded.Reads,
		"acknowledged": recorded.Acknowledged, "lost": recorded.ListLostObservations(),
	})
}

func (e *experiment) collectTruth(ctx context.Context) (*truth.Truth, error) {
	counters, err := e.endpoints.Emulator.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	e.report.Network, e.report.Hosts = counters.Network, counters.Hosts
	peerCount := float64(e.scenario.Network.Peers)
	e.report.MessagesPerPeer = float64(counters.Network.MessageCount) / peerCount
	e.report.InjectedMessagesPerPeer = float64(counters.Network.InjectedMessageCount) / peerCount
	file, err := os.Create(e.output.getPath(truthFile))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(e.endpoints.Emulator.WriteTruth(ctx, file), file.Close()); err != nil {
		return nil, err
	}
	return truth.ReadFile(file.Name())
}

func (e *experiment) scoreMaps(ctx context.Context, recorded *history.History, actual *truth.Truth) error {
	for index, result := range e.results {
		recorded.Sweeps = append(recorded.Sweeps, result.Record)
		if result.Record.Outcome != measurement.OutcomePublished {
			continue
		}
		number := result.Record.Snapshot
		document, err := e.session.DownloadSnapshot(ctx, number)
		if err != nil {
			return err
		}
		if err := os.WriteFile(e.output.getSnapshotPath(number), document, 0o644); err != nil {
			return err
		}
		published, err := snapshot.Decode(document)
		if err != nil {
			return fmt.Errorf("decode snapshot %d: %w", number, err)
		}
		mapScore := score.Evaluate(published, actual, score.Options{
			Counters: &recorded.Counters, Scenario: e.scenario, Period: e.report.Sweeps[index].Period, CoreCount: e.report.CoreCount,
		})
		e.report.Sweeps[index].Score = mapScore
		verification, err := e.session.VerifySnapshot(ctx, number, document)
		if err != nil {
			verification.Reason = err.Error()
		}
		e.report.Sweeps[index].Verified = verification.Verified
		recorded.Maps = append(recorded.Maps, history.Map{Snapshot: published, Score: mapScore, VerificationFailure: verification.Reason})
	}
	return nil
}

// readBackObservations sets recorded.Acknowledged and recorded.Saved.
func readBackObservations(ctx context.Context, session *measure.Session, recorded *history.History, logPaths []string) (err error) {
	if recorded.Acknowledged, err = history.ReadAcknowledgements(logPaths); err != nil {
		return err
	}
	ids := map[measurement.ObservationID]bool{}
	for _, published := range recorded.Maps {
		for _, link := range published.Snapshot.Links {
			for _, proof := range link.Evidence {
				ids[proof.ObservationID] = true
			}
		}
	}
	if len(ids) > 0 && len(logPaths) > 0 && len(recorded.Acknowledged) == 0 {
		return fmt.Errorf("the maps cite %d observations, but the prober logs contain no acknowledgement", len(ids))
	}
	for _, acknowledgement := range recorded.Acknowledged {
		ids[acknowledgement.ID] = true
	}
	recorded.Saved, err = session.ReadObservations(ctx, slices.Collect(maps.Keys(ids)))
	return err
}

// CheckAcknowledgements reads back every observation that the prober logs report
// as acknowledged, and returns their number. If one is missing, the error wraps
// history.ErrLostObservation.
func CheckAcknowledgements(ctx context.Context, api client.Config, logPaths []string) (int, error) {
	session, err := measure.NewSession(api)
	if err != nil {
		return 0, err
	}
	defer session.Close()
	var recorded history.History
	if err := readBackObservations(ctx, session, &recorded, logPaths); err != nil {
		return 0, err
	}
	if len(recorded.Acknowledged) == 0 {
		return 0, fmt.Errorf("the logs %q contain no acknowledgement", logPaths)
	}
	return len(recorded.Acknowledged), recorded.CheckDurability().Err
}
