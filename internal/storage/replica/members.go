package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"gossipmap/internal/platform/codec"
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
	// Term and CommandID distinguish calls with equal addresses.
	Term, CommandID uint64
}

// SetMemberAddress makes all members connect to the named member at address,
// and ignore the process at its previous address. Only the leader accepts it;
// the others return ErrNotLeader.
func (n *Node) SetMemberAddress(ctx context.Context, name, address string) error {
	if n.names.getID(name) == 0 {
		return fmt.Errorf("%w: name %q is not in members %q", ErrUnknownMember, name, n.names)
	}
	if err := validateMember(name, address); err != nil {
		return err
	}
	term := n.GetStatus().Term
	value, err := codec.Marshal(addressRecord{address, term, n.lastCommandID.Add(1)})
	if err != nil {
		return err
	}
	change := operation{Kind: operationPut, Key: []byte(prefixAddress + name), Value: value}
	return n.Write(ctx, term, &Transaction{operations: []operation{change}})
}

// saveMembers records the configured members. It refuses names that differ from
// the stored ones, since majorities of different sets need not intersect.
func saveMembers(db *store, config *Config) (map[string]memberRecord, error) {
	stored, err := getRecord[map[string]memberRecord](db, []byte(keyMembers))
	if err != nil {
		return nil, err
	}
	if names := slices.Sorted(maps.Keys(stored)); stored != nil && !slices.Equal(names, config.listNames()) {
		return nil, fmt.Errorf("%w: members are %q, but the store was created with %q", ErrInvalidMember, config.listNames(), names)
	}
	records := make(map[string]memberRecord)
	for name, address := range config.Members {
		record := stored[name]
		if record.Configured != address {
			record.Configured = address
			if record.Superseded, err = getRecord[addressRecord](db, []byte(prefixAddress+name)); err != nil {
				return nil, err
			}
		}
		records[name] = record
	}
	return records, db.saveRecord([]byte(keyMembers), records)
}

// updateDialers starts a dialer for each member whose address is new or has changed.
func (l *loop) updateDialers() error {
	for id, remote := range l.remotes {
		name := l.names.getName(id)
		replicated, err := getRecord[addressRecord](l.db, []byte(prefixAddress+name))
		if err != nil {
			return err
		}
		address := replicated.Address
		// A member adopts the term of a restored cluster before it receives any of its data.
		if replicated == remote.record.Superseded || CountRestores(replicated.Term) < CountRestores(l.raft.BasicStatus().GetTerm()) {
			address = remote.record.Configured
		}
		if address == remote.address {
			continue
		}
		if remote.stopDialer != nil {
			remote.stopDialer()
			// After a crash the restart rule needs the address before the log is applied again.
			if err := l.db.commitBatch(l.db.NewBatch(), pebble.Sync); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithCancel(l.ctx)
		remote.address, remote.stopDialer, remote.link = address, cancel, nil
		l.tasks.Go(func() { l.runDialer(ctx, id, address) })
	}
	return nil
}
