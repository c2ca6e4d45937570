package pairs

// CountUndecidedWithin returns the number of undecided pairs of two members of peers. It reads the
// rows of peers or those of all others, whichever are fewer.
func (t *Table) CountUndecidedWithin(peers Set) int64 {
	if 2*peers.Count() > t.GetPeerCount() {
		return t.CountUndecidedPairs(peers.GetComplement(t.GetPeerCount()))
	}
	var endCount int64
	for peer := range peers.All() {
		endCount += int64(t.CountUndecidedAmong(peer, peers))
	}
	return endCount / 2
}
