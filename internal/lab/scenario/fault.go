package scenario

import (
	"strings"
	"time"

	"gossipmap/internal/measurement"
)

// Action is what a fault does to its target.
type Action string

// The fault actions.
const (
	ActionKill           Action = "kill"
	ActionPause          Action = "pause"
	ActionPartition      Action = "partition"
	ActionSlow           Action = "slow"
	ActionWipeDisk       Action = "wipe_disk"
	ActionRestoreOldDisk Action = "restore_old_disk"
	ActionClockStep      Action = "clock_step"
)

// Target selects mapper processes. It is one of the constants, or "region:NAME".
type Target string

// The fault targets that take no argument.
const (
	TargetProber          Target = "prober"
	TargetLeader          Target = "leader"
	TargetFollower        Target = "follower"
	TargetAllCoordinators Target = "all_coordinators"
	TargetEverything      Target = "everything"
)

// GetRegion returns NAME if the target has the form "region:NAME".
func (t Target) GetRegion() (string, bool) { return strings.CutPrefix(string(t), "region:") }

// Fault is one failure during the first sweep. It has either AtProgress, or one or both of At and AtStage.
type Fault struct {
	At         *time.Duration `yaml:"at,omitempty"`
	AtProgress *float64       `yaml:"at_progress,omitempty"`
	// With AtStage, At counts from the first start of that stage.
	AtStage measurement.Stage `yaml:"at_stage,omitempty"`
	Action  Action            `yaml:"action"`
	Target  Target            `yaml:"target"`
	// Count is the number of probers or followers. Its default is 1.
	Count int `yaml:"count"`
	// Duration is the time until the target recovers. Zero means never.
	Duration time.Duration `yaml:"duration,omitempty"`
	// Factor divides the processing rate under ActionSlow.
	Factor float64 `yaml:"factor,omitempty"`
	// Offset is added to the wall clock under ActionClockStep.
	Offset time.Duration `yaml:"offset,omitempty"`
}

// UnmarshalYAML decodes a fault with the default Count.
func (f *Fault) UnmarshalYAML(unmarshal func(any) error) error {
	type plainFault Fault
	*f = Fault{Count: 1}
	return unmarshal((*plainFault)(f))
}

const (
	maxFaultTime  = 24 * time.Hour
	maxSlowFactor = 1000
)

func (f *Fault) validate(v *validator, key string, mapper *Mapper) {
	switch {
	case (f.At == nil && f.AtStage == "") == (f.AtProgress == nil):
		v.addError("%s needs exactly one of the keys at and at_progress, or at_stage with an optional at", key)
	case f.At != nil:
		checkRange(v, key+".at", *f.At, 0, maxFaultTime)
	case f.AtProgress != nil:
		checkRange(v, key+".at_progress", *f.AtProgress, 0, 1)
	}
	if f.AtStage != "" {
		checkChoice(v, key+".at_stage", f.AtStage, faultStages...)
	}
	checkChoice(v, key+".action", f.Action,
		ActionKill, ActionPause, ActionPartition, ActionSlow, ActionWipeDisk, ActionRestoreOldDisk, ActionClockStep)
	checkRange(v, key+".duration", f.Duration, 0, maxFaultTime)
	if f.Action == ActionSlow {
		checkRange(v, key+".factor", f.Factor, 1, maxSlowFactor)
	} else if f.Factor != 0 {
		v.addError("%s.factor is %v, but only action slow takes a factor", key, f.Factor)
	}
	if (f.Action == ActionClockStep) != (f.Offset != 0) {
		v.addError("%s.offset is %v with action %s; clock_step needs a nonzero offset, and no other action takes one",
			key, f.Offset, f.Action)
	}
	f.validateTarget(v, key, mapper)
}

func (f *Fault) validateTarget(v *validator, key string, mapper *Mapper) {
	if name, isRegion := f.Target.GetRegion(); !isRegion {
		checkChoice(v, key+".target", f.Target,
			TargetProber, TargetLeader, TargetFollower, TargetAllCoordinators, TargetEverything, "region:NAME")
	} else if _, err := ParseRegion(name); err != nil {
		v.addError("%s.target: %w", key, err)
	}
	maxCount, isGroup := map[Target]int{TargetProber: mapper.Probers, TargetFollower: mapper.Coordinators - 1}[f.Target]
	if !isGroup {
		maxCount = 1
	}
	if f.Count < 1 || f.Count > maxCount {
		v.addError("%s.count is %d; expected at least 1, and target %s allows at most %d", key, f.Count, f.Target, maxCount)
	}
}
