// Package simulator runs sweeps in virtual time. The peers and the cores of the leader and
// the probers are the real code. Sockets, disks, Raft and processing times are replaced by delays.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
	"gossipmap/snapshot"
)

// DefaultMaxWindow is the default of Options.MaxWindow.
const DefaultMaxWindow = 6 * time.Hour

// startupTime is how long the cluster runs before the first sweep is requested.
const startupTime = 2 * time.Second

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
	// EditDirectory is that of the Cluster.
	EditDirectory func(gossip.Directory) gossip.Directory
	// Log, if set, gets the leader's log, with virtual times.
	Log io.Writer
	// Machines limits the rate of packets.
	Machines virtual.Machines
	// MapperFlags are further flags of the coordinator.
	MapperFlags []string
	// HandleEvent, if set, is called after the engine has applied each event.
	HandleEvent func(event measurement.Event, sweep *Sweep)
	// HandleCluster, if set, is called before the first sweep.
	HandleCluster func(*Cluster)
}

// Result is the outcome of all sweeps of a scenario. Its JSON form is report.json.
type Result struct {
	Simulated bool           `json:"simulated"`
	Scenario  string         `json:"scenario"`
	Seed      uint64         `json:"seed"`
	Sweeps    []*Sweep       `json:"sweeps"`
	Network   truth.Counters `json:"network"`
	Truth     *truth.Truth   `json:"-"`
	// records holds those of Sweeps, and those of missed schedule slots.
	records []measurement.Sweep
}

// Sweep is the state of one sweep. Durations are in virtual time.
type Sweep struct {
	// Outcome is OutcomeCancelled if Options.TimeLimit stopped the sweep.
	Outcome         measurement.Outcome     `json:"outcome"`
	Reason          string                  `json:"reason"`
	ReasonCode      measurement.RefusalCode `json:"reason_code,omitempty"`
	SnapshotNumber  uint64                  `json:"snapshot"`
	DurationSeconds float64                 `json:"duration_seconds"`
	// ExtrapolatedSeconds is when a stopped sweep would have decided every pair at
	// its average rate. It excludes later proofs, and is 0 if the rate is unknown.
	ExtrapolatedSeconds float64              `json:"extrapolated_seconds,omitempty"`
	BatchCount          int                  `json:"batch_count"`
	LayerCount          int                  `json:"layer_count"`
	PeakProbesInFlight  int                  `json:"peak_probes_in_flight"`
	Progress            measurement.Progress `json:"progress"`
	Events              []measurement.Event  `json:"-"`
	Timeline            *timeline.Timeline   `json:"timeline"`
	// Snapshot and Score are nil unless the sweep was published.
	Snapshot *snapshot.Snapshot `json:"-"`
	Score    *score.Report      `json:"score,omitempty"`
}

// simulation is the state that outlasts a sweep.
type simulation struct {
	options Options
	network *virtual.Network
	cluster *Cluster
	// faults have not been applied yet.
	faults  []scenario.Fault
	trigger scenario.FaultTrigger
	config  *scenario.Scenario
	// sweepID is that of the latest sweep that the simulation has followed.
	sweepID measurement.SweepID
	tasks   map[measurement.SweepID][]timeline.Task
}

// Run simulates the sweeps of config. Equal arguments give an equal result.
func Run(ctx context.Context, config *scenario.Scenario, options Options) (*Result, error) {
	mapperConfig, err := buildMapperConfig(config, options)
	if err != nil {
		return nil, err
	}
	network, err := virtual.New(config)
	if err != nil {
		return nil, err
	}
	network.SetMachines(options.Machines)
	s := &simulation{options: options, network: network, faults: slices.Clone(config.Faults), config: config, tasks: map[measurement.SweepID][]timeline.Task{}}
	s.cluster = &Cluster{
		Store: newStore(config), EditDirectory: options.EditDirectory,
		config: *mapperConfig, network: network, random: rand.New(rand.NewPCG(config.Seed, 2)), logger: s.newLogger(),
	}
	s.cluster.startProcesses(config.Network.AssignRegions(config.Mapper.Probers))
	s.cluster.handleTask = func(id measurement.SweepID, task timeline.Task) { s.tasks[id] = append(s.tasks[id], task) }
	if network.AdvanceTime(startupTime); options.HandleCluster != nil {
		options.HandleCluster(s.cluster)
	}
	result := &Result{Simulated: true, Scenario: config.Name, Seed: config.Seed}
	for index := range config.Mapper.Sweeps {
		if index > 0 {
			network.AdvanceTime(options.Gap)
		}
		sweep, err := s.runSweep(ctx)
		if err != nil {
			return nil, err
		}
		result.Sweeps, result.Network, result.Truth = append(result.Sweeps, sweep), network.GetCounters(), network.BuildTruth()
		if sweep.Snapshot != nil {
			sweep.Score = score.Evaluate(sweep.Snapshot, result.Truth, score.Options{Counters: &result.Network, Scenario: config})
		}
	}
	records, err := s.cluster.Store.ListSweeps(ctx)
	result.records = slices.DeleteFunc(records, func(record measurement.Sweep) bool { return record.ID > s.sweepID })
	return result, err
}

func buildMapperConfig(config *scenario.Scenario, options Options) (*leader.Config, error) {
	flags := pflag.NewFlagSet("coordinator", pflag.ContinueOnError)
	mapper := leader.NewConfig(flags, protocol.Capabilities{ExpiresChannels: true})
	switch {
	case config.Mapper.Probers < mapper.MinProbers:
		return nil, fmt.Errorf("mapper.probers is %d; a sweep needs at least %d", config.Mapper.Probers, mapper.MinProbers)
	case options.Gap > 0 && config.Mapper.SweepInterval > 0:
		return nil, fmt.Errorf("gap is %v; expected 0 with mapper.sweep_interval", options.Gap)
	case min(options.Gap, options.TimeLimit, options.MaxWindow) < 0:
		return nil, fmt.Errorf("gap (%v), time limit (%v) and max window (%v) must not be negative", options.Gap, options.TimeLimit, options.MaxWindow)
	}
	s := &mapper.Settings
	s.Rules, s.MaxLinkDelay, s.MaxFalseLinks = config.GetMapperRules(), config.Mapper.MaxLinkDelay, config.Mapper.MaxFalseLinks
	s.MaxWindow, s.Planner, s.ExclusiveChannels = cmp.Or(options.MaxWindow, s.MaxWindow), config.Mapper.Planner, config.Mapper.ExclusiveChannels
	s.ReusedChannels = s.ReusedChannels && config.Mapper.ReusedChannels
	mapper.Provenance.Network, mapper.Provenance.Simulated, mapper.SweepInterval = config.Name, true, config.Mapper.SweepInterval
	return mapper, cmp.Or(flags.Parse(options.MapperFlags), mapper.Resolve(), config.Validate())
}

func (s *simulation) newLogger() *slog.Logger {
	if s.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, (s.network.GetTime() - startupTime).Round(time.Millisecond))
		}
		return attribute
	}}))
}
