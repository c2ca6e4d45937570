package replica

// trustDisk skips the wait for reports, unless the store is known to be incomplete: it is
// empty or restored. A store that was still catching up keeps its target.
func (l *loop) trustDisk() {
	if l.log.last.Index > 0 && !l.isRestoredStore() {
		l.recovery.hasTarget, l.recovery.target = true, l.savedTarget
	}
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
