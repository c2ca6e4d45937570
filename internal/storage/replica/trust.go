package replica

// trustDisk skips the wait for reports, unless the store is known to be incomplete: it is
// empty, restored or replaced. The process continues the store's claim, so it cannot
// displace a later one. A store that was still catching up keeps its target.
func (l *loop) trustDisk() error {
	if l.log.last.Index == 0 || l.isRestoredStore() {
		return nil
	}
	if _, exists := l.view.Claims[l.recovery.ownID]; !exists {
		l.view, l.savedClaim = l.addOwnClaim(l.view), l.claim
	}
	if l.view.isLatestClaim(l.recovery.ownID, &l.savedClaim) {
		l.claim, l.recovery.hasTarget, l.recovery.target = l.savedClaim, true, l.savedTarget
	} else {
		l.isDiskTrusted = true
	}
	l.updateClaimState()
	return l.saveView()
}

// saveTarget stores the target for trustDisk while the log has not reached it.
func (l *loop) saveTarget() error {
	target := l.recovery.target
	if l.recovery.isReachedBy(l.log.last) {
		target = position{}
	}
	if !l.recovery.hasTarget || target == l.savedTarget {
		return nil
	}
	l.savedTarget = target
	return l.db.saveRecord([]byte(keyTarget), target)
}
