package harness

import (
	"errors"
	"fmt"

	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// formatVersion is the version of report.json and history.json.
const formatVersion = 1

// Report is the content of report.json.
type Report struct {
	FormatVersion int    `json:"format_version"`
	Scenario      string `json:"scenario"`
	Seed          uint64 `json:"seed"`
	// CoreCount is set if the whole lab ran on one machine.
	CoreCount int `json:"core_count,omitempty"`
	// Failures lists the broken promises, and failures to finish or to recover.
	Failures []string        `json:"failures,omitempty"`
	Promises []PromiseReport `json:"promises"`
	// MapConditionsMet is true if every sweep published a map that passes all
	// conditions of its score. It does not affect the exit status.
	MapConditionsMet         bool                   `json:"map_conditions_met"`
	AcknowledgedObservations int                    `json:"acknowledged_observations"`
	LostObservations         int                    `json:"lost_observations"`
	SnapshotReads            int                    `json:"snapshot_reads"`
	HighestSnapshotRead      uint64                 `json:"highest_snapshot_read"`
	Network                  emulator.NetworkReport `json:"network"`
	// MessagesPerPeer is the mean number of marked messages that a peer received in
	// the run, and InjectedMessagesPerPeer the part that probers sent.
	MessagesPerPeer         float64               `json:"messages_per_peer"`
	InjectedMessagesPerPeer float64               `json:"injected_messages_per_peer"`
	Usage                   []cluster.Usage       `json:"usage,omitempty"`
	Faults                  []FaultReport         `json:"faults,omitempty"`
	Sweeps                  []SweepReport         `json:"sweeps"`
	Hosts                   []emulator.HostReport `json:"hosts"`
	// SecondCluster is the report of Config.SecondClusterDelay. Failures and MapConditionsMet include it.
	SecondCluster *Report `json:"second_cluster,omitempty"`

	// err joins the errors behind Failures.
	err error
}

// PromiseReport is the verdict on one promise.
type PromiseReport struct {
	Name string `json:"name"`
	// Checked is false if nothing could have shown a violation. Kept is then false too.
	Checked bool `json:"checked"`
	Kept    bool `json:"kept"`
}

// SweepReport is the outcome of one sweep.
type SweepReport struct {
	ID      measurement.SweepID `json:"id"`
	Outcome measurement.Outcome `json:"outcome"`
	Reason  string              `json:"reason"`
	score.Period
	// Snapshot is 0 and Score is nil unless the sweep published a map.
	Snapshot           uint64             `json:"snapshot"`
	DurationSeconds    float64            `json:"duration_seconds"`
	BatchCount         int                `json:"batch_count"`
	LayerCount         int                `json:"layer_count"`
	PeakProbesInFlight int                `json:"peak_probes_in_flight"`
	Score              *score.Report      `json:"score,omitempty"`
	Progress           []measure.Advance  `json:"progress,omitempty"`
	Timeline           *timeline.Timeline `json:"timeline,omitempty"`
	// Verified is true if the map follows from its evidence archive.
	Verified bool `json:"verified"`
}

// FaultReport is the effect of one of the scenario's faults. Its times are in
// seconds since the first sweep was requested.
type FaultReport struct {
	Action scenario.Action `json:"action"`
	Target scenario.Target `json:"target"`
	// Applied is false if the sweeps ended before the fault was due.
	Applied      bool     `json:"applied"`
	Nodes        []string `json:"nodes,omitempty"`
	StartSeconds float64  `json:"start_seconds"`
	EndSeconds   float64  `json:"end_seconds"`
	// StallSeconds is defined at computeStall.
	StallSeconds float64 `json:"stall_seconds"`
}

func newSweepReport(result measure.SweepResult) SweepReport {
	record := result.Record
	return SweepReport{
		ID: record.ID, Outcome: record.Outcome, Reason: record.Reason, Snapshot: record.Snapshot,
		DurationSeconds: result.EndedAt.Sub(result.RequestedAt).Seconds(), BatchCount: record.BatchCount,
		LayerCount: record.LayerCount, PeakProbesInFlight: record.PeakProbesInFlight, Progress: result.Advances,
		Period: score.Period{RequestedAt: snapshot.NewTime(result.RequestedAt), EndedAt: snapshot.NewTime(result.EndedAt)},
	}
}

// addFailure ignores a nil error.
func (r *Report) addFailure(err error) {
	if err != nil {
		r.Failures, r.err = append(r.Failures, err.Error()), errors.Join(r.err, err)
	}
}

func (r *Report) addHistory(recorded *history.History) {
	r.AcknowledgedObservations, r.LostObservations = len(recorded.Acknowledged), len(recorded.ListLostObservations())
	for _, read := range recorded.Reads {
		r.HighestSnapshotRead = max(r.HighestSnapshotRead, read.Number)
	}
	for _, host := range r.Hosts {
		if !host.Alive {
			recorded.HasIncompleteCounters = true
			r.addFailure(fmt.Errorf("emulator host %d (%s) failed, so the flood counters of its peers are incomplete", host.Index, host.Address))
		}
	}
	for _, verdict := range recorded.Check() {
		isChecked := verdict.Err != nil || !verdict.IsUnchecked
		r.Promises = append(r.Promises, PromiseReport{Name: verdict.Promise, Checked: isChecked, Kept: isChecked && verdict.Err == nil})
		r.addFailure(verdict.Err)
	}
	r.MapConditionsMet = len(r.listMissedConditions()) == 0
}

func (r *Report) listMissedConditions() []string {
	var missed []string
	for _, sweep := range r.Sweeps {
		if sweep.Score == nil {
			missed = append(missed, fmt.Sprintf("sweep %d published no map", sweep.ID))
		} else {
			missed = append(missed, sweep.Score.ListFailures()...)
		}
	}
	if r.SecondCluster != nil {
		for _, condition := range r.SecondCluster.listMissedConditions() {
			missed = append(missed, "second cluster: "+condition)
		}
	}
	return missed
}
