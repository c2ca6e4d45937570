package replica

import (
	"cmp"
	"slices"
)

// nameClaim identifies the one process that counts as a member, whatever address reaches it.
//
// A process claims its name once a sufficient set of members answers it, and takes a target only
// from a later set, whose senders have stored the claim. Any two such sets, and any quorum with a
// previous process of the name, share a member. So no quorum includes that process again, until it
// makes a later claim. docs/storage.md has the whole argument.
type nameClaim struct {
	// Generation is that of the previous claim plus 1. It is 0 while the process has made no claim,
	// and in the claim of a trusted disk of an earlier release.
	Generation uint64
	// IncarnationID orders concurrent claims.
	IncarnationID uint64
}

func mergeClaims(a, b nameClaim) nameClaim {
	if cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.IncarnationID, b.IncarnationID)) > 0 {
		return a
	}
	return b
}

// isLatestClaim reports whether the process with claim counts as member id. claim is
// nil for a process of an earlier release, which counts until any process claims its name.
func (v clusterView) isLatestClaim(id uint64, claim *nameClaim) bool {
	latest, exists := v.Claims[id]
	if claim == nil {
		return !exists
	}
	return exists && latest == *claim
}

// claimName adopts view with a new claim of this process.
func (l *loop) claimName(view clusterView) error {
	l.claim = nameClaim{view.Claims[l.recovery.ownID].Generation + 1, l.id}
	l.savedClaim, l.isDiskTrusted = l.claim, false
	return l.adoptView(l.addOwnClaim(view))
}

func (l *loop) addOwnClaim(view clusterView) clusterView {
	return mergeViews(0, view, clusterView{Restore: view.Restore, Claims: map[uint64]nameClaim{l.recovery.ownID: l.claim}})
}

// updateClaimState must follow each change of the view or of this process's claim.
func (l *loop) updateClaimState() {
	l.recovery.needsClaim = !l.view.isLatestClaim(l.recovery.ownID, &l.claim)
	l.recovery.mayClaimFirst = l.isDiskTrusted || len(l.view.Claims) == 0 || l.view.isLatestClaim(l.recovery.ownID, &l.savedClaim) ||
		l.isUnclaimedStore()
}

// isUnclaimedStore reports whether an earlier release wrote the log, and no process has claimed its name since.
// A restore also leaves a name without a claim, but the log of a process that was replaced before it lacks its term.
func (l *loop) isUnclaimedStore() bool {
	return l.view.isLatestClaim(l.recovery.ownID, nil) && l.log.last.Index > 0 &&
		CountRestores(l.log.last.Term) >= CountRestores(l.view.Restore.Term)
}

// getLinkedIDs returns report.LinkedIDs.
func (l *loop) getLinkedIDs() map[uint64]uint64 {
	linkedIDs := make(map[uint64]uint64)
	for id, remote := range l.remotes {
		if remote.claim != nil {
			linkedIDs[id] = remote.claim.IncarnationID
		}
	}
	return linkedIDs
}

// isReportCounted reports whether the report of member id is part of a set. A target rests only
// on senders with the latest claim. Processes that start together have none yet, so a claim or a
// restore may also rest on a sender to which all other senders are linked. Replaced processes can be
// linked to each other too, so this also takes a restore, mayClaimFirst or one sender with the latest claim.
func (r *recovery) isReportCounted(id uint64) bool {
	received, exists := r.reports[id]
	if !received.lacksLatestClaim {
		return exists
	}
	if !r.needsClaim || received.Claim == nil {
		return false
	}
	mayClaim := r.mayClaimFirst || r.restoredTerm > 0
	for otherID, other := range r.reports {
		if otherID != id && other.Claim != nil && other.LinkedIDs[id] != received.Claim.IncarnationID {
			return false
		}
		mayClaim = mayClaim || !other.lacksLatestClaim
	}
	return mayClaim
}

// warnOfUncountedReports explains a wait for members, among awaitedNames, that have answered.
func (l *loop) warnOfUncountedReports(awaitedNames []string) {
	for id, received := range l.recovery.reports {
		if name := l.names.getName(id); received.RestoredTerm == 0 && slices.Contains(awaitedNames, name) {
			l.config.Logger.Warn("the process at a member's address does not count: it was replaced, or the other members have not admitted it",
				"member", name, "address", l.remotes[id].address, "remedy", "give every member the current addresses in --members")
		}
	}
}
