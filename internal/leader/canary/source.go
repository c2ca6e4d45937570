package canary

import (
	"slices"
	"time"

	"gossipmap/internal/leader/source"
)

// OwnsKind implements source.Source.
func (*Test) OwnsKind(kind source.Kind) bool { return kind == source.KindCanarySeed }

// IsActive reports whether the sweep relies on the test.
func (t *Test) IsActive() bool { return t.Sweep.Settings.Canaries && !t.Sweep.ReusesChannels() }

// Step must precede the release of a batch, whose turn a burst takes. It starts none unless canRelease.
func (t *Test) Step(canRelease bool, now time.Time) {
	if t.stepChannels(now); !t.IsActive() || !canRelease {
		return
	}
	for _, entry := range t.ListEntries() {
		if entry.Kind.IsFrame() && entry.HasSpread && !entry.IsVoid {
			first, count := t.FindSpareChannels(entry)
			seed := t.DescribeRelay(entry)
			if seed.Slot.Channel = first; entry.IsRestored { // its release time is not corrected
				t.record.LastSeed = max(t.record.LastSeed, seed.Slot.Channel)
			}
			t.AddSeed(seed, count, entry.Batch.ReleasedAt, now)
		}
	}
	if len(t.ListQueued()) > 0 || t.Calibrator.NeedsMinLimitTest() {
		return
	}
	if count := t.startBurst(now.Add(t.GetReleaseLead()), now); count > 0 {
		t.Logger.Info("canaries injected", "canary_count", count)
	}
}

// TakeTurn leaves room for a burst, or queues the channels that the flood test has not provided.
// Like every new channel, they start a link delay after the previous one.
func (t *Test) TakeTurn(_ source.Turn, now time.Time) bool {
	if !t.IsActive() {
		return false
	}
	entries, startAt := t.ListEntries(), t.PredictRelease(now)
	switch {
	case t.IsBurstDue(startAt):
		return true
	case t.CountMissingChannels(now) == 0, startAt.Sub(t.GetLatestChannelStart()) < min(t.Sweep.Settings.MaxLinkDelay, t.Pool.Expiry.Shortest/3),
		slices.ContainsFunc(entries, func(entry *source.Entry) bool { return entry.Kind.IsFrame() && entry.State < source.Finished }),
		len(entries) > 0 && entries[len(entries)-1].Kind.IsFrame(): // the engine gets at least every other release
		return false
	}
	count := min(t.CountMissingChannels(now), t.CountFreeMessages(startAt))
	if count <= 0 {
		return false
	}
	if t.Guard.PathReserve > 0 { // the next release then need not wait
		count = min(count, t.GetLimit()/2)
	}
	t.QueueFrame(source.KindCanarySeed, t.AllocateKeys(count), now)
	t.RecordChannelStart(startAt)
	return true
}

// End discards the canaries, if there are any.
func (t *Test) End() {
	if t.IsEnabled {
		t.IsEnabled = false
		t.Restart()
	}
}

// HasTimes implements channel.ClockUser.
func (t *Test) HasTimes() bool { return len(t.record.Channels) > 0 }

// CorrectTimes implements channel.ClockUser.
func (t *Test) CorrectTimes(clockLag time.Duration, _ time.Time) {
	for index, c := range t.record.Channels {
		t.record.Channels[index].RelayedAt = c.RelayedAt.Add(-clockLag)
	}
	t.saveRecord()
}

// DiscardTimes implements channel.ClockUser.
func (t *Test) DiscardTimes(time.Time) {
	if t.HasTimes() && !t.HasPassed() {
		t.Restart()
	}
}
