package replica

import (
	"maps"
	"slices"
)

// isRevoked reports whether a Config.Members has changed from the override address to another one since its last renewal.
func (m memberMove) isRevoked(address string) bool { return m.Revisions[address]%2 == 1 }

// setRevoked returns m with the override address revoked or renewed. It returns m for any other address.
func (m memberMove) setRevoked(address string, isRevoked bool) memberMove {
	if !slices.Contains(m.Overrides, address) || m.isRevoked(address) == isRevoked {
		return m
	}
	return mergeMoves(m, memberMove{Record: m.Record, Revisions: map[string]uint64{address: m.Revisions[address] + 1}})
}

// hasActiveOverride reports whether any of Overrides is not revoked.
func (m memberMove) hasActiveOverride() bool {
	return slices.ContainsFunc(m.Overrides, func(address string) bool { return !m.isRevoked(address) })
}

// listConfirmedIDs returns report.ConfirmedIDs.
func (l *loop) listConfirmedIDs() (ids []uint64) {
	for _, id := range slices.Sorted(maps.Keys(l.remotes)) {
		remote, move := l.remotes[id], l.view.Moves[id]
		if move.hasActiveOverride() && remote.address == move.Record.Address && remote.link.isOpen() && l.view.isLatestClaim(id, remote.claim) {
			ids = append(ids, id)
		}
	}
	return ids
}

// revokeUnusedOverrides revokes the overrides of each move at whose address all other members reach the process with the latest claim.
// The member that added an override does not revoke it itself if it was corrected on an empty or old disk, or under an earlier release.
func (l *loop) revokeUnusedOverrides() error {
	moves := make(map[uint64]memberMove)
	for _, movedID := range l.listConfirmedIDs() {
		lacksConfirmation := func(id uint64) bool {
			return id != movedID && (!l.remotes[id].link.isOpen() || !slices.Contains(l.remotes[id].confirmedIDs, movedID))
		}
		if len(l.listRemoteNames(lacksConfirmation)) > 0 {
			continue
		}
		move := l.view.Moves[movedID]
		for _, address := range move.Overrides {
			move = move.setRevoked(address, true)
		}
		moves[movedID] = move
	}
	if len(moves) == 0 {
		return nil
	}
	return l.mergeView(l.view, clusterView{Moves: moves})
}
