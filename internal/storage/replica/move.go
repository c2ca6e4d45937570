package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/platform/codec"
)

// acknowledgementTimeout limits the wait for the members that must remain after a move.
const acknowledgementTimeout = 3 * time.Second

// SetMemberAddress makes all members connect to the named member at address,
// and ignore the process at its previous address. Only the leader accepts it;
// the others return ErrNotLeader. A move that would end the quorum changes nothing,
// and fails with ErrInvalidMember unless the member is already at address.
func (n *Node) SetMemberAddress(ctx context.Context, name, address string) error {
	if n.names.getID(name) == 0 {
		return fmt.Errorf("%w: name %q is not in members %q", ErrUnknownMember, name, n.names)
	}
	if err := validateMember(name, address); err != nil {
		return err
	}
	for {
		if err := n.commitMove(ctx, name, address); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

func (n *Node) commitMove(ctx context.Context, name, address string) error {
	status := n.GetStatus()
	if err := n.checkQuorumAfterMove(ctx, status.Term, name, address); err != nil {
		isAtAddress := slices.ContainsFunc(n.GetStatus().Members, func(member Member) bool { return member.Name == name && member.Address == address })
		if isAtAddress && errors.Is(err, ErrInvalidMember) {
			return nil
		}
		return err
	}
	var transaction *Transaction
	err := n.useIncarnation(func(current *incarnation) (err error) {
		transaction, err = current.newMoveTransaction(name, address, status.Term)
		return err
	})
	if err != nil {
		return err
	}
	return n.Write(ctx, status.Term, transaction)
}

// checkQuorumAfterMove fails if the members other than name that acknowledge a new entry are
// neither a majority nor all. They could then neither admit the new process nor correct the move.
// One of two members can never correct it, so there the new process must already answer.
func (n *Node) checkQuorumAfterMove(ctx context.Context, term uint64, name, address string) error {
	var index uint64
	err := n.current.Load().awaitResult(ctx, func(l *loop, result chan<- error) { index = l.log.last.Index + 1; result <- nil })
	if err == nil {
		err = n.Write(ctx, term, new(Transaction))
	}
	if err == nil {
		err = n.awaitOtherMembers(ctx, term, name, index)
	}
	if err != nil || len(n.names) != 2 {
		return err
	}
	return n.useIncarnation(func(current *incarnation) error { return current.checkMemberAnswers(ctx, name, address) })
}

// awaitOtherMembers waits until the members other than name that have the entry at index are a majority or all.
func (n *Node) awaitOtherMembers(ctx context.Context, term uint64, name string, index uint64) error {
	deadline := time.Now().Add(acknowledgementTimeout)
	for {
		var missing []string
		err := n.current.Load().awaitResult(ctx, func(l *loop, result chan<- error) {
			status := l.raft.Status()
			if status.Lead != status.ID || status.GetTerm() != term {
				result <- fmt.Errorf("%w in term %d", ErrNotLeader, term)
				return
			}
			missing = l.listRemoteNames(func(id uint64) bool { return id != l.names.getID(name) && status.Progress[id].Match < index })
			result <- nil
		})
		switch count := len(n.names); {
		case err != nil || len(missing) == 0 || count-1-len(missing) > count/2:
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("%w: moving %q would end the quorum while members %q acknowledge no writes: start or replace those first, and let them catch up",
				ErrInvalidMember, name, missing)
		case !waitForDuration(ctx, n.config.TickInterval):
			return ctx.Err()
		}
	}
}

// checkMemberAnswers fails unless a process at address completes the handshake as name, one of two members.
func (i *incarnation) checkMemberAnswers(parent context.Context, name, address string) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	id, config := i.names.getID(name), *i.config
	config.Name = i.names.getName(id%2 + 1) // a handshake needs different names, and name may be this member's
	dialer := &incarnation{config: &config, names: i.names, db: i.db, ctx: ctx, cancel: cancel}
	if _, _, err := dialer.dialMember(ctx, id, address, false); err != nil {
		return fmt.Errorf("%w: moving %q would end the quorum, because it does not answer at %q: start it there first: %w", ErrInvalidMember, name, address, err)
	}
	return nil
}

// newMoveTransaction returns a transaction that fails with ErrConflict if another
// move of the member commits first, so that the order of the records is that of the log.
// A repetition of the latest move keeps its record.
func (i *incarnation) newMoveTransaction(name, address string, term uint64) (*Transaction, error) {
	key := []byte(prefixAddress + name)
	applied, appliedErr := getValue(i.db, key)
	view, viewErr := readView(i.db, i.names, term)
	move := view.Moves[i.names.getID(name)]
	if move.Record.Address != address || len(move.Overrides) > 0 {
		move.Record = addressRecord{address, max(term, move.Record.Term), move.Record.CommandID + 1}
	}
	value, err := codec.Marshal(move.Record)
	operations := []operation{{Kind: operationRequire, Key: key, Value: applied}, {Kind: operationPut, Key: key, Value: value}}
	return &Transaction{operations: operations}, errors.Join(appliedErr, viewErr, err)
}
