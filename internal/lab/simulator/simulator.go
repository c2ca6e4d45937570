// Package simulator runs sweeps in virtual time. The peers, the executor with its
// budget, the planner and inference are the real code. Sockets, disks, Raft and
// processing times are replaced by delays, and a scenario's faults are not applied.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/execute"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// DefaultMaxWindow is the default of Options.MaxWindow.
const DefaultMaxWindow = 6 * time.Hour

// minProberCount gives each peer an owner and a witness.
const minProberCount = 2

// Options controls a simulation. The zero value runs sweeps back to back.
type Options struct {
	// Gap is the time between two sweeps, during which churn continues.
	Gap time.Duration
	// ColdStart keeps the previous map from guiding a later sweep.
	ColdStart bool
	// TimeLimit stops a sweep after this much virtual time. Zero means no limit.
	TimeLimit time.Duration
	// MaxWindow is the duration after which the mapper refuses a sweep.
	MaxWindow time.Duration
	// HandleEvent, if set, is called after the engine has applied each event.
	HandleEvent func(event measurement.Event, sweep *Sweep)
}

// Result is the outcome of all sweeps of a scenario. Its JSON form is report.json.
type Result struct {
	Simulated bool           `json:"simulated"`
	Scenario  string         `json:"scenario"`
	Seed      uint64         `json:"seed"`
	Sweeps    []*Sweep       `json:"sweeps"`
	Network   truth.Counters `json:"network"`
	Truth     *truth.Truth   `json:"-"`
}

// Sweep is the state of one sweep. Durations are in virtual time.
type Sweep struct {
	// Outcome is OutcomeCancelled if Options.TimeLimit stopped the sweep.
	Outcome         measurement.Outcome `json:"outcome"`
	Reason          string              `json:"reason"`
	SnapshotNumber  uint64              `json:"snapshot"`
	DurationSeconds float64             `json:"duration_seconds"`
	// ExtrapolatedSeconds is when a stopped sweep would have decided every pair at
	// its average rate. It excludes later proofs, and is 0 if the rate is unknown.
	ExtrapolatedSeconds float64              `json:"extrapolated_seconds,omitempty"`
	BatchCount          int                  `json:"batch_count"`
	LayerCount          int                  `json:"layer_count"`
	PeakProbesInFlight  int                  `json:"peak_probes_in_flight"`
	Progress            measurement.Progress `json:"progress"`
	// Snapshot and Score are nil unless the sweep was published.
	Snapshot *snapshot.Snapshot `json:"-"`
	Score    *score.Report      `json:"score,omitempty"`
}

// simulation is the state that outlasts a sweep.
type simulation struct {
	config  *scenario.Scenario
	options Options
	network *virtual.Network
	// random serves the mapper's side: planner seeds and prober clocks.
	random *rand.Rand
	latest *snapshot.Snapshot
	// handover holds what the previous sweep's executor left for the next.
	handover execute.Config
}

// Run simulates the sweeps of config. Equal arguments give an equal result.
func Run(ctx context.Context, config *scenario.Scenario, options Options) (*Result, error) {
	if err := validateInput(config, options); err != nil {
		return nil, err
	}
	network, err := virtual.New(config)
	if err != nil {
		return nil, err
	}
	s := &simulation{config: config, options: options, network: network, random: rand.New(rand.NewPCG(config.Seed, 2))}
	result := &Result{Simulated: true, Scenario: config.Name, Seed: config.Seed}
	for index := range config.Mapper.Sweeps {
		if index > 0 {
			network.AdvanceTime(options.Gap)
		}
		sweep, err := s.runSweep(ctx, measurement.SweepID(index+1))
		if err != nil {
			return nil, err
		}
		result.Sweeps, result.Network, result.Truth = append(result.Sweeps, sweep), network.GetCounters(), network.BuildTruth()
		if sweep.Snapshot != nil {
			sweep.Score = score.Evaluate(sweep.Snapshot, result.Truth, score.Options{Counters: &result.Network, Scenario: config})
		}
	}
	return result, nil
}

func validateInput(config *scenario.Scenario, options Options) error {
	switch {
	case config.Network.FloodLimit < budget.MinLimit:
		return fmt.Errorf("network.flood_limit is %d; a sweep needs at least %d", config.Network.FloodLimit, budget.MinLimit)
	case config.Mapper.Probers < minProberCount:
		return fmt.Errorf("mapper.probers is %d; a sweep needs at least %d", config.Mapper.Probers, minProberCount)
	case min(options.Gap, options.TimeLimit, options.MaxWindow) < 0:
		return fmt.Errorf("gap (%v), time limit (%v) and max window (%v) must not be negative", options.Gap, options.TimeLimit, options.MaxWindow)
	}
	return config.Validate()
}

func (s *simulation) buildSettings() measurement.Settings {
	return measurement.Settings{
		Rules: s.config.Network.GetRules(), Budget: s.config.Network.FloodLimit,
		MaxLinkDelay: s.config.Mapper.MaxLinkDelay, MaxFalseLinks: s.config.Mapper.MaxFalseLinks,
		MaxWindow: cmp.Or(s.options.MaxWindow, DefaultMaxWindow), Planner: s.config.Mapper.Planner,
		ExclusiveChannels: s.config.Mapper.ExclusiveChannels,
	}
}
