// Package settings defines the flag, the default and the valid range of each sweep setting.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// binder passes the definition of each setting either to a flag set or to validation.
type binder struct {
	// flags is nil during validation.
	flags *pflag.FlagSet
	err   error
}

func (b *binder) defineAll(s *measurement.Settings, capabilities protocol.Capabilities) {
	f := b.flags
	defineNumber(b, f.IntVar, &s.FloodLimit, "flood-limit", 10, budget.MinLimit, 1_000_000,
		"upper bound of the peers' measured limit on marked messages per second and connection")
	defineNumber(b, f.IntVar, &s.Budget, "budget", 0, budget.MinLimit, s.FloodLimit,
		"marked messages per second that a peer may get (default: --flood-limit)")
	defineNumber(b, f.IntVar, &s.ReplaceBumpPercent, "replace-bump-percent", 10, 1, 1000,
		"first guess of the peers' measured rank increase for a replacement")
	defineNumber(b, f.DurationVar, &s.MaxLinkDelay, "max-link-delay", cmp.Or(capabilities.MaxLinkDelay, 3*time.Second), 1, 15*time.Second,
		"longest link delay that is assumed until the delays are measured")
	defineNumber(b, f.Float64Var, &s.MaxFalseLinks, "max-false-links", 0.05, 0, math.MaxFloat64,
		"expected number of false links above which links are withheld or the map is refused")
	defineNumber(b, f.DurationVar, &s.MaxWindow, "max-window", 6*time.Hour, 1, math.MaxInt64, "refuse a sweep that takes longer")
	defineNumber(b, f.DurationVar, &s.AlarmRetention, "alarm-retention", 30*24*time.Hour, 0, math.MaxInt64,
		"how long sweeps reuse channels after one has found a peer that keeps them")
	defineNumber(b, f.DurationVar, &s.HiddenPeerTime, "hidden-peer-time", 0, 0, min(time.Hour, s.MaxWindow/2),
		"prolong the sweep until it has searched this long for hidden peers, or finds no more (default: only its idle time)")
	if capabilities.CutLayers {
		defineNumber(b, f.DurationVar, &s.MaxLinkStall, "max-link-stall", timing.MaxLinkStall, 0, timing.MaxLinkStall,
			"longest stall of a link that proofs and absences allow for; each round takes twice this much longer")
	}
	if f == nil {
		return
	}
	f.BoolVar(&s.ExclusiveChannels, "exclusive-channels", capabilities.ExpiresChannels || !capabilities.CutLayers,
		"prove links on channels that have expired at hidden relays; false waives that defense where peers expire no channel")
	f.BoolVar(&s.ReusedChannels, "reused-channels", s.ExclusiveChannels,
		"with exclusive channels, also exclude hidden relays that keep channels; false saves about 12 minutes, and assumes that hidden peers expire channels")
	f.BoolVar(&s.StrictProofs, "strict-proofs", false, "accept no rechecked star as a link's proof")
	f.StringVar((*string)(&s.HiddenPeers), "hidden-peers", string(measurement.HiddenPeersAuto),
		"infer the peers that accept no prober: on, off, or auto, which is off while the opt-out list has an entry")
	f.StringVar(&s.Planner, "planner", "", "planning strategy (default: adaptive)")
	f.StringVar(&s.RelayModel, "relay-model", capabilities.RelayModel, "how peers relay, for delay estimates (default: immediately)")
	s.CutLayers = capabilities.CutLayers
}

func defineNumber[T cmp.Ordered](b *binder, addFlag func(*T, string, T, string), value *T, name string, initial, low, high T, usage string) {
	if b.flags != nil {
		addFlag(value, name, initial, usage)
	} else if isValid := low <= *value && *value <= high; !isValid && b.err == nil {
		b.err = fmt.Errorf("%s is %v, expected %v to %v", strings.ReplaceAll(name, "-", "_"), *value, low, high)
	}
}

// AddFlags binds s to flags, with the defaults for a protocol of the given capabilities.
func AddFlags(flags *pflag.FlagSet, s *measurement.Settings, capabilities protocol.Capabilities) {
	(&binder{flags: flags}).defineAll(s, capabilities)
}

// Resolve fills in the settings that follow from others, and returns an error that names
// the first invalid one.
func Resolve(s *measurement.Settings) error {
	s.Budget, s.AbsenceHorizon = cmp.Or(s.Budget, s.FloodLimit), max(timing.AbsenceHorizon, s.MaxLinkDelay)
	if s.RelayModel == delay.RelayPushOrAnnounce {
		s.AbsenceHorizon = max(s.AbsenceHorizon, timing.FetchHorizon)
	}
	if s.CutLayers {
		s.AbsenceHorizon = timing.CutHorizon + s.MaxLinkStall
	}
	if s.CutLayers && s.ExclusiveChannels {
		return errors.New("exclusive_channels is true, but the peer protocol uses cut layers, which need no channel expiry")
	}
	if s.Calibrated, s.Canaries = true, s.ExclusiveChannels; s.ReusedChannels && !s.ExclusiveChannels {
		return errors.New("reused_channels is true, but exclusive_channels is false")
	}
	var b binder
	if b.defineAll(s, protocol.Capabilities{CutLayers: s.CutLayers}); b.err != nil {
		return b.err
	}
	return sweep.ValidateSettings(*s)
}
