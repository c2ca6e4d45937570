package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// memberRecord decides between a member's configured address and one set by
// SetMemberAddress: the one that changed last applies. A restore of the cluster voids the latter.
type memberRecord struct {
	// Configured is the address in Config.Members at the last start.
	Configured string
	// Superseded is the replicated address at the time when Configured last changed.
	Superseded addressRecord
}

// addressRecord is the result of one call of SetMemberAddress.
type addressRecord struct {
	Address string
	// Term and CommandID order the calls for one member. CommandID is that of the
	// previous call plus 1 or, from an earlier release, the ID of the command.
	Term, CommandID uint64
}

// saveMembers records the configured members, and adds each address that has changed since a move
// to the overrides of that move in view. It refuses names that differ from the stored ones,
// since majorities of different sets need not intersect.
func saveMembers(db *store, config *Config, view clusterView) error {
	stored, err := getRecord[map[string]memberRecord](db, []byte(keyMembers))
	if err != nil {
		return err
	}
	if names := slices.Sorted(maps.Keys(stored)); stored != nil && !slices.Equal(names, config.listNames()) {
		return fmt.Errorf("%w: members are %q, but the store was created with %q", ErrInvalidMember, config.listNames(), names)
	}
	records := make(map[string]memberRecord)
	for name, address := range config.Members {
		id := config.listNames().getID(name)
		record, move := stored[name], view.Moves[id]
		if record.Configured != address {
			record = memberRecord{address, move.Record}
		}
		if record.Superseded == move.Record && move.selectAddress(address) != address {
			view.Moves[id] = mergeMoves(move, memberMove{move.Record, []string{address}})
		}
		records[name] = record
	}
	return db.commitChanges(pebble.Sync, func(batch *pebble.Batch) error {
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
	if err := saveMembers(l.db, l.config, l.view); err != nil {
		return err
	}
	for _, name := range l.names {
		if name != l.config.Name {
			l.remotes[l.names.getID(name)] = new(remote)
		}
	}
	l.updateAddresses()
	return nil
}

func (l *loop) getMemberAddress(name string) string {
	return l.view.Moves[l.names.getID(name)].selectAddress(l.config.Members[name])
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
