package analysis

import (
	"gossipmap/internal/serve/query"
)

// presumedEnd is a link of a peer that was mapped, and is unknown in the next map although it may have answered.
// That is how a peer appears that departs during a sweep, but also one that the sweep failed to measure.
type presumedEnd struct {
	a, b string
	// age selects the row of the life table that counts the link, or is 0.
	age int
}

// revisePresumedEnds stops counting the presumed ends of the latest step that next, the map after it, does not confirm.
func (c *churnTracker) revisePresumedEnds(next *query.Index) {
	for _, link := range c.presumedEnds {
		match := next.MatchPeerIDs(link.a, link.b)
		if match.State != query.StateLinked && (match.State != query.StateUndecided || match.HasUnknownEnd) {
			continue
		}
		c.steps[len(c.steps)-1].PeerUnreachable--
		if link.age > 0 {
			c.lifetimes[link.age-1].PeerUnreachable--
		}
	}
	c.presumedEnds = nil
}
