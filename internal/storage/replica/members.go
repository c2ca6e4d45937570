package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The timeouts of alternateAddresses. The longer one lets several members reach a process together, as its claim requires.
const (
	disconnectedTimeoutTicks = 60
	unclaimedTimeoutTicks    = 300
)

// memberRecord decides between a member's configured address and one set by
// SetMemberAddress: the one that changed last applies. A restore of the cluster voids the latter.
type memberRecord struct {
	// Configured is the address in Config.Members at the last start.
	Configured string
	// Superseded is the replicated address at the time when Configured last changed, or when this member last reached
	// the process with the latest claim at Configured instead. The member ignores revocations for that move.
	Superseded addressRecord
	// Confirmed is the latest move at whose address this member has reached the process with the latest claim,
	// since Configured last changed. That address then has priority over another member's override.
	Confirmed addressRecord
}

// addressRecord is the result of one call of SetMemberAddress.
type addressRecord struct {
	Address string
	// Term and CommandID order the calls for one member. CommandID is that of the
	// previous call plus 1 or, from an earlier release, the ID of the command.
	Term, CommandID uint64
}

// saveMembers records the configured members, and adds each address that has changed since a move
// to the overrides of that move in view, where it revokes the previous address. It refuses names that differ from the stored ones,
// since majorities of different sets need not intersect.
func saveMembers(db *store, config *Config, view clusterView) (map[string]memberRecord, error) {
	stored, err := getRecord[map[string]memberRecord](db, []byte(keyMembers))
	if err != nil {
		return nil, err
	}
	if names := slices.Sorted(maps.Keys(stored)); stored != nil && !slices.Equal(names, config.listNames()) {
		return nil, fmt.Errorf("%w: members are %q, but the store was created with %q", ErrInvalidMember, config.listNames(), names)
	}
	records := make(map[string]memberRecord)
	for name, address := range config.Members {
		id := config.listNames().getID(name)
		record, move := stored[name], view.Moves[id]
		if record.Configured != address {
			move = move.setRevoked(record.Configured, true)
			record = memberRecord{Configured: address, Superseded: move.Record}
		}
		if record.Superseded == move.Record {
			if move = move.setRevoked(address, false); move.selectAddress(address) != address {
				move = mergeMoves(move, memberMove{Record: move.Record, Overrides: []string{address}})
			}
		}
		if len(move.Overrides) > 0 {
			view.Moves[id] = move
		}
		records[name] = record
	}
	return records, db.commitChanges(pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(setRecord(batch, []byte(keyMembers), records), setRecord(batch, []byte(keyView), view))
	})
}

// loadMembers sets the view and the remotes at a start.
func (l *loop) loadMembers() (err error) {
	if l.view, err = readView(l.db, l.names, l.raft.BasicStatus().GetTerm()); err != nil {
		return err
	}
	if l.log.last.Index == 0 { // the view may be that of a cluster that the member never joined
		l.view = mergeViews(0)
	}
	if l.isRestoredStore() {
		clear(l.view.Moves)
	}
	if l.savedClaim, err = getRecord[nameClaim](l.db, []byte(keyClaim)); err != nil {
		return err
	}
	l.claim = nameClaim{IncarnationID: l.id}
	l.updateClaimState()
	records, err := saveMembers(l.db, l.config, l.view)
	if err != nil {
		return err
	}
	l.memberRecords = make(map[uint64]memberRecord)
	for _, name := range l.names {
		l.memberRecords[l.names.getID(name)] = records[name]
		if name != l.config.Name {
			l.remotes[l.names.getID(name)] = new(remote)
		}
	}
	l.updateAddresses()
	return nil
}

func (l *loop) getMemberAddress(name string) string {
	id := l.names.getID(name)
	if remote := l.remotes[id]; remote != nil && l.hasAmbiguousAddress(id) && !remote.triesOverride {
		return l.view.Moves[id].Record.Address
	}
	return l.selectLatestAddress(id)
}

// selectLatestAddress returns the address of member id that changed last. Another member's override does not count once it is revoked.
func (l *loop) selectLatestAddress(id uint64) string {
	move, configured := l.view.Moves[id], l.config.Members[l.names.getName(id)]
	if move.isRevoked(configured) && l.memberRecords[id].Superseded != move.Record {
		return move.Record.Address
	}
	return move.selectAddress(configured)
}

// hasAmbiguousAddress reports whether another member's override contradicts the confirmed move of member id.
func (l *loop) hasAmbiguousAddress(id uint64) bool {
	move := l.view.Moves[id]
	return len(move.Overrides) > 0 && l.memberRecords[id].Confirmed == move.Record && l.selectLatestAddress(id) != move.Record.Address
}

// alternateAddresses runs at each tick. It tries both addresses of an ambiguous pair until one has the process with the latest claim.
func (l *loop) alternateAddresses() {
	for id, remote := range l.remotes {
		timeoutTicks, isConnected := disconnectedTimeoutTicks, remote.link.isOpen()
		if isConnected {
			timeoutTicks = unclaimedTimeoutTicks
		}
		switch remote.unconfirmedTickCount++; {
		case !l.hasAmbiguousAddress(id):
			remote.unconfirmedTickCount, remote.triesOverride = 0, false
		case isConnected && l.view.isLatestClaim(id, remote.claim):
			remote.unconfirmedTickCount = 0
		case remote.unconfirmedTickCount >= timeoutTicks:
			remote.unconfirmedTickCount, remote.triesOverride = 0, !remote.triesOverride
			l.updateAddresses()
		}
	}
}

// confirmMove updates the record of member id after its report with the latest claim.
// If that came from the address of an override, the override is correct, and is renewed if it was revoked.
func (l *loop) confirmMove(id uint64) error {
	record, move, address := l.memberRecords[id], l.view.Moves[id], l.remotes[id].address
	if record.Confirmed = move.Record; slices.Contains(move.Overrides, address) {
		record.Confirmed, record.Superseded = addressRecord{}, move.Record
	}
	if err := l.saveMemberRecord(id, record); err != nil || !move.isRevoked(address) {
		return err
	}
	return l.mergeView(l.view, clusterView{Moves: map[uint64]memberMove{id: move.setRevoked(address, false)}})
}

func (l *loop) saveMemberRecord(id uint64, record memberRecord) error {
	if l.memberRecords[id] == record {
		return nil
	}
	records, err := getRecord[map[string]memberRecord](l.db, []byte(keyMembers))
	if err != nil {
		return err
	}
	records[l.names.getName(id)], l.memberRecords[id] = record, record
	return l.db.commitChanges(pebble.Sync, func(batch *pebble.Batch) error { return setRecord(batch, []byte(keyMembers), records) })
}

// updateAddresses disconnects from each process that the view has replaced, and forgets what it has acknowledged.
func (l *loop) updateAddresses() {
	for _, name := range l.names {
		id := l.names.getID(name)
		remote, address := l.remotes[id], l.getMemberAddress(name)
		if remote == nil || address == remote.address {
			continue
		}
		if remote.stopDialer != nil {
			remote.stopDialer()
		}
		if remote.cancelTransfer != nil {
			remote.cancelTransfer()
		}
		remote.address, remote.stopDialer, remote.link, remote.claim = address, nil, nil, nil
		remote.comparison, remote.matchedIndex = contentsUncompared, 0
		l.resetProgress(id)
	}
}

// updateDialers starts a dialer for each member whose address is new or has changed.
func (l *loop) updateDialers() {
	for id, remote := range l.remotes {
		if remote.stopDialer != nil {
			continue
		}
		ctx, cancel := context.WithCancel(l.ctx)
		address := remote.address
		remote.stopDialer = cancel
		l.tasks.Go(func() { l.runDialer(ctx, id, address) })
	}
}
