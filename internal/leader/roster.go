package leader

import (
	"context"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/directory"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// directoryPoller is the state of the directory's readings during one run.
type directoryPoller struct {
	read DirectoryReader
	// isBusy is true from the start of a reading until its roster change is saved.
	isBusy     bool
	nextPollAt time.Time
	// unapplied is the latest reading while it lacks a peer that the roster still lists.
	unapplied *gossip.Directory
	omissions gossip.DirectoryOmissions
}

func (r *sweepRun) pollDirectory(now time.Time) {
	d := &r.directory
	if d.isBusy || now.Before(d.nextPollAt) {
		return
	}
	d.isBusy = true
	var change measurement.RosterChange
	var readError error
	var listing *gossip.Directory
	r.startJob(nil, JobNetwork, func(ctx context.Context) error { // isBusy keeps the roster and unapplied from changing
		if listing, readError = d.read(ctx); listing != nil {
			d.unapplied = listing
		}
		if d.unapplied != nil {
			change = r.roster.Compare(*d.unapplied, time.Time{})
		}
		return nil
	}, func(now time.Time) {
		d.isBusy, d.nextPollAt = false, now.Add(timing.DirectoryPollInterval)
		if r.state != sweepMeasuring {
			return
		}
		if listing != nil && listing.Omissions != d.omissions {
			d.omissions = listing.Omissions
			r.runtime.Logger.Warn("parts of the directory are left out", "omissions", d.omissions)
		}
		if refusal := r.checkRosterChange(change, readError, now); refusal != nil {
			r.refuseSweep(refusal, now)
		} else {
			r.saveRosterChange(change, now)
		}
	})
}

func (r *sweepRun) checkRosterChange(change measurement.RosterChange, readError error, now time.Time) *measurement.RefusalError {
	switch peerCount := len(r.roster.Peers) + len(change.Joined); {
	case peerCount > directory.MaxEntryCount:
		return measurement.NewRefusal(measurement.RefusalDirectory, "the directory has listed %d peers, above the limit of %d",
			peerCount, directory.MaxEntryCount)
	case len(r.roster.Peers) > 0:
		if readError != nil {
			r.runtime.Logger.Warn("directory is not readable", "error", readError)
		}
		return nil
	case readError != nil:
		return measurement.NewRefusal(measurement.RefusalDirectory, "the directory is not readable: %v", readError)
	case peerCount < 2:
		return measurement.NewRefusal(measurement.RefusalDirectory,
			"the directory lists %d peers, and a map needs at least 2 (%d entries are invalid, and %d have opted out)",
			peerCount, r.directory.omissions.SkippedCount, r.directory.omissions.OptOutCount)
	default:
		r.peerCount = peerCount
		return r.checkProberCount(peerCount, now)
	}
}

func (r *sweepRun) saveRosterChange(change measurement.RosterChange, now time.Time) {
	// A peer that is still connected still relays, also on exclusive channels, so it keeps its roles.
	unlistedCount := len(change.Left)
	change.Left = slices.DeleteFunc(change.Left, func(peer measurement.PeerIndex) bool { return !r.executor.GetPlacement().IsLost(peer, now) })
	if len(change.Left) == unlistedCount {
		r.directory.unapplied = nil
	}
	if change.IsEmpty() {
		return
	}
	change.At, r.directory.isBusy = r.readClusterTime(now), true
	r.saveEvent(measurement.Event{Roster: &change}, func(time.Time) {
		r.roster.Apply(change)
		r.peerCount, r.directory.isBusy = r.roster.CountListed(), false
		r.executor.ApplyRosterChange(change)
	})
}
