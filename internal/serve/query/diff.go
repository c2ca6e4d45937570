package query

// Diff is the difference between two snapshots.
type Diff struct {
	From            uint64 `json:"from"`
	To              uint64 `json:"to"`
	CommonLinkCount int    `json:"common_link_count"`

	// Gone links are linked in From and absent in To.
	Gone [][2]string `json:"gone"`
	// NotMeasured links are linked in From and undecided in To.
	NotMeasured [][2]string `json:"not_measured"`
	// PeerLeft links are linked in From, and To does not list one end. An
	// unlisted peer can be unreachable and still have its links.
	PeerLeft [][2]string `json:"peer_left"`

	// New links are absent in From and linked in To.
	New [][2]string `json:"new"`
	// NewlyMeasured links are undecided in From and linked in To.
	NewlyMeasured [][2]string `json:"newly_measured"`
	// PeerJoined links are linked in To, and From does not list one end.
	PeerJoined [][2]string `json:"peer_joined"`

	LeftPeers   []string `json:"left_peers"`
	JoinedPeers []string `json:"joined_peers"`
}

// Compare returns the changes from one snapshot to another.
func Compare(from, to *Index) Diff {
	diff := Diff{From: from.Snapshot.Number, To: to.Snapshot.Number}
	diff.Gone, diff.NotMeasured, diff.PeerLeft = subtractLinks(from, to)
	diff.New, diff.NewlyMeasured, diff.PeerJoined = subtractLinks(to, from)
	diff.CommonLinkCount = len(from.Snapshot.Links) - len(diff.Gone) - len(diff.NotMeasured) - len(diff.PeerLeft)
	diff.LeftPeers, diff.JoinedPeers = subtractPeers(from, to), subtractPeers(to, from)
	return diff
}

// subtractLinks groups the links of x that other lacks by their state in other.
func subtractLinks(x, other *Index) (absent, undecided, unlisted [][2]string) {
	absent, undecided, unlisted = [][2]string{}, [][2]string{}, [][2]string{}
	for _, link := range x.Snapshot.Links {
		ends := [2]string{link.A, link.B}
		switch pair, err := other.GetPair(link.A, link.B); {
		case err != nil:
			unlisted = append(unlisted, ends)
		case pair.State == StateAbsent:
			absent = append(absent, ends)
		case pair.State == StateUndecided:
			undecided = append(undecided, ends)
		}
	}
	return absent, undecided, unlisted
}

func subtractPeers(x, other *Index) []string {
	ids := []string{}
	for _, peer := range x.Snapshot.Peers {
		if _, exists := other.peerIndexes[peer.ID]; !exists {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}
