package measurement

import (
	"time"

	"gossipmap/gossip"
)

// SweepID identifies a sweep. IDs start at 1 and increase.
type SweepID uint64

// Outcome is the state of a sweep.
type Outcome string

// The outcomes of a sweep. Only OutcomeRunning can change.
const (
	OutcomeRunning   Outcome = "running"
	OutcomePublished Outcome = "published"
	OutcomeRefused   Outcome = "refused"
	OutcomeCancelled Outcome = "cancelled"
)

// Settings are the operator's parameters. They are fixed when a sweep starts.
type Settings struct {
	gossip.Rules
	// Budget is the marked-message limit that the mapper keeps, at most FloodLimit.
	Budget int `json:"budget"`
	// MaxLinkDelay is the longest time that a marker is assumed to need for a link.
	MaxLinkDelay time.Duration `json:"max_link_delay_ns"`
	// MaxFalseLinks is the expected false-link count above which a map is refused.
	MaxFalseLinks float64 `json:"max_false_links"`
	// MaxWindow is the longest duration of a sweep.
	MaxWindow time.Duration `json:"max_window_ns"`
	// Planner names the planning strategy. The empty string selects the default.
	Planner string `json:"planner,omitempty"`
	// RelayModel names the relation between a link's delay and a marker's transit
	// time. The empty string selects immediate relay.
	RelayModel string `json:"relay_model,omitempty"`
	// ExclusiveChannels requires each second proof to come from an exclusive batch.
	// It needs peers that expire a channel after gossip.ChannelExpiry.
	ExclusiveChannels bool `json:"exclusive_channels,omitempty"`
	// Canaries makes the sweep test for hidden peers that keep channels, and continue on reused
	// channels after an Alarm. Earlier releases had neither.
	Canaries bool `json:"canaries,omitempty"`
	// ReusedChannels requires reused channels from the start. They also exclude the relays that canaries
	// miss. Without them, a map assumes that hidden peers expire channels.
	ReusedChannels bool `json:"reused_channels,omitempty"`
	// AlarmRetention is how long after an Alarm later sweeps get ReusedChannels.
	AlarmRetention time.Duration `json:"alarm_retention_ns,omitempty"`
	// AbsenceHorizon is the age at which a batch's decoys are queried again. With 0, as in
	// sweeps of earlier releases, the first check is final.
	AbsenceHorizon time.Duration `json:"absence_horizon_ns,omitempty"`
	// Calibrated is true if the sweep relies only on the rules in its Calibration events.
	// Otherwise every peer is assumed to follow Rules.
	Calibrated bool `json:"calibrated,omitempty"`
	// StrictProofs requires every cited proof to be strict. It is off because rechecked stars need
	// far fewer layers at hubs. Turn it on to compare the two (journal/rechecked-stars.md).
	StrictProofs bool `json:"strict_proofs,omitempty"`
	// CutLayers maps the network in rounds of cut layers, instead of batches of markers.
	CutLayers bool `json:"cut_layers,omitempty"`
	// Receipts and MinReceiptLayers are set only in maps of earlier releases, whose links have passed receipt layers.
	Receipts         bool `json:"receipts,omitempty"`
	MinReceiptLayers int  `json:"min_receipt_layers,omitempty"`
	// MaxLinkStall is the longest stall of a link that the lead and the horizon of cut layers cover.
	MaxLinkStall time.Duration `json:"max_link_stall_ns,omitempty"`
	// HiddenPeers selects whether the sweep maps hidden peers. Earlier releases have "", which counts as HiddenPeersOff.
	HiddenPeers HiddenPeerMode `json:"hidden_peers,omitempty"`
	// HiddenPeerTime prolongs the wait until their discovery has lasted that long, or has ended.
	HiddenPeerTime time.Duration `json:"hidden_peer_time_ns,omitempty"`
}

// HiddenPeerMode is a value of Settings.HiddenPeers.
type HiddenPeerMode string

// A peer that has opted out is a hidden peer, whose links the map would reveal. So HiddenPeersAuto is off while the opt-out list has an entry.
const (
	HiddenPeersAuto HiddenPeerMode = "auto"
	HiddenPeersOn   HiddenPeerMode = "on"
	HiddenPeersOff  HiddenPeerMode = "off"
)

// Provenance states what measured which network.
type Provenance struct {
	SoftwareVersion string `json:"software_version,omitempty"`
	Network         string `json:"network,omitempty"`
	// Simulated is true if the network was simulated or emulated.
	Simulated bool `json:"simulated"`
}

// Sweep is the stored record of one attempt to map the network.
type Sweep struct {
	ID       SweepID  `json:"id"`
	Settings Settings `json:"settings"`
	// WarmStart is the number of the snapshot that guides planning, or 0.
	WarmStart uint64 `json:"warm_start,omitempty"`
	// ScheduledFor is the schedule slot that the sweep serves. It is zero for a
	// sweep that a client requested.
	ScheduledFor time.Time `json:"scheduled_for,omitzero"`
	StartedAt    time.Time `json:"started_at"`
	EndedAt      time.Time `json:"ended_at,omitzero"`
	Outcome      Outcome   `json:"outcome"`
	Reason       string    `json:"reason,omitempty"`
	// ReasonCode classifies the Reason of a refused sweep.
	ReasonCode RefusalCode `json:"reason_code,omitempty"`
	// AlarmAt is the time of the latest Alarm, in this sweep or in an earlier one within Settings.AlarmRetention.
	AlarmAt time.Time `json:"alarm_at,omitzero"`
	// Provenance is zero in sweeps of earlier releases.
	Provenance Provenance `json:"provenance,omitzero"`
	// ProofRulesVersion and DirectoryChecksum are those of the leader that started the sweep. They are stored
	// and not served, and are 0 in sweeps of earlier releases.
	ProofRulesVersion int    `cbor:"proof_rules_version,omitempty" json:"-"`
	DirectoryChecksum uint32 `cbor:"directory_checksum,omitempty" json:"-"`
	// SweepInterval is that of the schedule of ScheduledFor. It is stored and not served, and is 0 in sweeps of earlier releases.
	SweepInterval time.Duration `cbor:"sweep_interval,omitempty" json:"-"`
	// Cost is what the sweep's messages can cost on the network, in CostUnit.
	Cost     uint64 `json:"cost,omitempty"`
	CostUnit string `json:"cost_unit,omitempty"`
	// Snapshot is the number of the published snapshot, or 0.
	Snapshot           uint64 `json:"snapshot,omitempty"`
	BatchCount         int    `json:"batch_count"`
	LayerCount         int    `json:"layer_count"`
	PeakProbesInFlight int    `json:"peak_probes_in_flight"`
}

// ReusesChannels reports whether only batches on reused channels are exclusive.
func (s *Sweep) ReusesChannels() bool {
	return s.Settings.ExclusiveChannels && (s.Settings.ReusedChannels || !s.AlarmAt.IsZero())
}

// Event is one entry of a sweep's saved log. Exactly one field is set. Applying
// the events in order rebuilds the state of inference.
type Event struct {
	Roster  *RosterChange
	Result  *Result
	Instant *time.Time
	// Calibration precedes every batch that relies on it.
	Calibration *Calibration `cbor:",omitempty"`
	Alarm       *Alarm       `cbor:",omitempty"`
	Stage       *StageChange `cbor:",omitempty"`
}

// PhasePrepareChannels is the Progress.Phase of a sweep that fills channel pairs or waits for them.
const PhasePrepareChannels = "prepare-channels"

// Progress describes a running sweep.
type Progress struct {
	// Phase is a coarser form of Stage.
	Phase string `json:"phase"`
	Stage Stage  `json:"stage,omitempty"`
	// Stages holds the saved changes of the stage, oldest first.
	Stages []StageChange `json:"stages,omitempty"`
	// WaitingFor is empty unless the sweep has no batch to run. WaitingUntil is then the estimated end of that wait.
	WaitingFor   string    `json:"waiting_for,omitempty"`
	WaitingUntil time.Time `json:"waiting_until,omitzero"`
	// Fraction estimates the elapsed share of the sweep's duration, from 0 to 1.
	Fraction float64 `json:"fraction"`
	// RemainingSeconds estimates the time left, and is 0 while there is no estimate. ProbingSeconds is
	// the part of the elapsed time in which batches ran.
	RemainingSeconds float64          `json:"remaining_seconds,omitempty"`
	ProbingSeconds   float64          `json:"probing_seconds,omitempty"`
	PeerCount        int              `json:"peer_count"`
	UndecidedPairs   int64            `json:"undecided_pairs"`
	CandidateLinks   int              `json:"candidate_links"`
	ProvedOnce       int              `json:"proved_once"`
	ProvedTwice      int              `json:"proved_twice"`
	Directory        *DirectoryStatus `json:"directory,omitempty"`
	// HiddenPeerBatches counts the results that map hidden peers. InferredLinks counts the links that
	// they have established or, after the instant, confirmed.
	HiddenPeerBatches int `json:"hidden_peer_batches,omitempty"`
	InferredLinks     int `json:"inferred_links,omitempty"`
}
