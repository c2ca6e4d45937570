package leader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/directory"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/snapshot"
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
	history   directory.History
	// lateOptOuts holds the part of omissions.OptOutCount that the roster already has, and that stays in the map.
	lateOptOuts []measurement.PeerIndex
	// hasOptOuts is true if the opt-out list had an entry at the latest reading, even a failed one.
	hasOptOuts bool
	// historyMutex guards history.Addresses.
	historyMutex sync.Mutex
	// finalBaseline replaces the baseline of history. It is nil until the map is about to be built.
	finalBaseline *int
}

// historyKey is the key of directory.History in the leader's state.
const historyKey = "directory/v1/history"

// loadHistory adds latest, the latest map or nil, to the history in saved, and saves the result.
func (d *directoryPoller) loadHistory(ctx context.Context, store Store, saved map[string][]byte, latest *snapshot.Snapshot) error {
	if err := state.DecodeValue(saved, historyKey, &d.history); err != nil || latest == nil {
		return err
	}
	manifest, err := store.GetLatestManifest(ctx)
	if err != nil {
		return err
	}
	d.history.AddMap(manifest, latest.Peers)
	if err := replaceWithdrawnBaseline(ctx, store, &d.history); err != nil {
		return err
	}
	return saveHistory(ctx, store, d.history)
}

// replaceWithdrawnBaseline reads all manifests only if the map of the baseline is withdrawn.
func replaceWithdrawnBaseline(ctx context.Context, store Store, history *directory.History) error {
	withdrawn, err := store.ListWithdrawnManifests(ctx)
	if err != nil || !history.IsBaselineWithdrawn(withdrawn) {
		return err
	}
	manifests, err := store.ListManifests(ctx)
	history.ReplaceWithdrawnBaseline(manifests)
	return err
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
	var lateOptOuts []measurement.PeerIndex
	r.startJob(nil, JobNetwork, func(ctx context.Context) error { // isBusy keeps the roster and unapplied from changing
		if listing, readError = d.read(ctx); listing != nil {
			entries := slices.Concat(listing.Peers, listing.OptedOut)
			if err := d.saveAddresses(ctx, r.runtime.Store, entries, nil); err != nil {
				return err
			}
			var err error
			if listing, err = d.removeOptedOut(ctx, r.runtime.Store, *listing); err != nil {
				return err
			}
			lateOptOuts = listRemovedPeers(r.roster.Peers, entries, listing.Peers)
			listing.Peers = directory.PinPeerKeys(listing.Peers, r.roster.Peers, r.config.Capabilities.GetPeerKey)
			d.unapplied = listing
		}
		if d.unapplied != nil {
			change = r.roster.Compare(*d.unapplied, time.Time{})
			change.KnownPeers = d.history.FindKnownPeers(change.Joined, r.record.Provenance.Network)
		}
		return nil
	}, func(now time.Time) {
		d.isBusy, d.nextPollAt = false, now.Add(timing.DirectoryPollInterval)
		if r.state != sweepMeasuring {
			return
		}
		if listing != nil {
			d.hasOptOuts = listing.IsOptedOut != nil
		} else if errors.As(readError, new(OptOutReadError)) {
			d.hasOptOuts = true
		}
		if listing != nil && (!listing.Omissions.Equal(d.omissions) || !slices.Equal(lateOptOuts, d.lateOptOuts)) {
			d.omissions, d.lateOptOuts = listing.Omissions, lateOptOuts
			r.runtime.Logger.Warn("parts of the directory are left out", "omissions", d.omissions)
		}
		if refusal := cmp.Or(r.checkSameNetwork(listing, len(change.Joined)), r.checkRosterChange(change, readError, now)); refusal != nil {
			r.refuseSweep(refusal, now)
		} else {
			r.saveRosterChange(change, now)
		}
	})
}

// listRemovedPeers returns the peers whose ids are in entries, and not in keptEntries.
func listRemovedPeers(peers, entries, keptEntries []gossip.DirectoryEntry) (removed []measurement.PeerIndex) {
	isRemoved := map[string]bool{}
	for _, entry := range entries {
		isRemoved[entry.ID] = true
	}
	for _, entry := range keptEntries {
		delete(isRemoved, entry.ID)
	}
	for index, peer := range peers {
		if isRemoved[peer.ID] {
			removed = append(removed, measurement.PeerIndex(index))
		}
	}
	return removed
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
	r.executor.SetUnlistedPeers(change.Left)
	placement := r.executor.GetPlacement()
	placement.OptedOut = r.directory.lateOptOuts
	placement.DialAliases(r.roster.Listed, now)
	// A peer that is still connected still relays, also on exclusive channels, so it keeps its roles.
	unlistedCount := len(change.Left)
	change.Left = slices.DeleteFunc(change.Left, func(peer measurement.PeerIndex) bool { return !placement.IsLost(peer, now) })
	if len(change.Left) == unlistedCount {
		r.directory.unapplied = nil
	}
	change.Summary = r.findChangedSummary()
	if change.Descriptions = r.findAnsweringDescriptions(change.Readdressed, now); change.IsEmpty() {
		return
	}
	change.At, r.directory.isBusy = r.readClusterTime(now), true
	r.saveEvent(measurement.Event{Roster: &change}, func(time.Time) {
		r.roster.Apply(change)
		r.peerCount, r.directory.isBusy = r.roster.CountListed(), false
		r.executor.ApplyRosterChange(change)
	})
}

// findChangedSummary returns the current summary, or nil if the roster has it.
func (r *sweepRun) findChangedSummary() *measurement.DirectorySummary {
	d := &r.directory
	summary := measurement.DirectorySummary{
		SkippedCount: d.omissions.SkippedCount, OptOutCount: max(0, d.omissions.OptOutCount-len(d.lateOptOuts)),
		BaselinePeerCount: *cmp.Or(d.finalBaseline, new(d.history.GetBaseline(&r.record))), HasOptOuts: d.hasOptOuts,
	}
	if r.roster.Summary != nil && *r.roster.Summary == summary {
		return nil
	}
	return &summary
}

// saveFinalBaseline selects the baseline again, because its map can have been withdrawn during the sweep.
func (r *sweepRun) saveFinalBaseline() {
	var history directory.History
	r.startJob(&r.recordJobs, JobStore, func(ctx context.Context) error {
		r.directory.historyMutex.Lock()
		history = r.directory.history
		r.directory.historyMutex.Unlock()
		return replaceWithdrawnBaseline(ctx, r.runtime.Store, &history)
	}, func(now time.Time) {
		r.directory.finalBaseline = new(history.GetBaseline(&r.record))
		if summary := r.findChangedSummary(); summary != nil && r.state == sweepMeasuring {
			// A running poll reads r.roster, so only the engine gets this change.
			r.saveEvent(measurement.Event{Roster: &measurement.RosterChange{At: r.readClusterTime(now), Summary: summary}}, func(time.Time) {})
		}
	})
}

// findAnsweringDescriptions returns measurement.RosterChange.Descriptions. Probers try addresses
// in order, so the last one in use follows those that have failed.
func (r *sweepRun) findAnsweringDescriptions(
	readdressed map[measurement.PeerIndex]gossip.DirectoryEntry, now time.Time,
) map[measurement.PeerIndex]gossip.PeerDescription {
	addressIndexes := map[measurement.PeerIndex]uint8{}
	for _, prober := range r.fleet.Probers {
		isCurrent := prober.Heartbeat.Sweep == r.record.ID && prober.IsHeardWithin(timing.TakeoverTimeout, now)
		for peer, index := range prober.AddressIndexes {
			if isCurrent && peer >= 0 && int(peer) < len(r.roster.Peers) {
				addressIndexes[peer] = max(addressIndexes[peer], index)
			}
		}
	}
	descriptions := map[measurement.PeerIndex]gossip.PeerDescription{}
	for peer, index := range addressIndexes {
		if entry := r.roster.Peers[peer]; !entry.GetDescription(int(index)).Equal(entry.GetDescription(0)) {
			descriptions[peer] = entry.GetDescription(int(index))
		}
	}
	for peer, entry := range readdressed { // an available peer keeps the description of its connected address
		if description := entry.GetDescription(0); !r.executor.GetPlacement().IsAvailable(peer) && !description.Equal(r.roster.Peers[peer].GetDescription(0)) {
			descriptions[peer] = description
		}
	}
	return descriptions
}
