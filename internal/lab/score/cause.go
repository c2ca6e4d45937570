package score

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

// maxCauseCount is the number of false links of one map that a report explains.
const maxCauseCount = 100

// CauseKind states which paths of at most two links can have carried the proofs of a false link.
// The truth records no messages, so a longer path can have carried any of them instead.
type CauseKind string

// The kinds of cause.
const (
	// CauseReopened: the link was open during every proof, but not at the instant.
	CauseReopened CauseKind = "a reopened link"
	// CauseLinkAndRelay: the link was open during some proofs, and a relay connected its ends during the others.
	CauseLinkAndRelay CauseKind = "the link and a relay"
	// CauseSingleRelay: only one relay connected the ends, during every proof.
	CauseSingleRelay CauseKind = "a single relay"
	// CauseSeveralRelays: each proof had a relay, and there were at least two. One of them can still have carried all.
	CauseSeveralRelays CauseKind = "two or more relays"
	// CauseLongerPath: some proof had neither the link nor a relay between its ends.
	CauseLongerPath CauseKind = "a longer path"
)

// FalseLinkCause is what the truth shows about one false link.
type FalseLinkCause struct {
	Pair [2]string `json:"pair"`
	Kind CauseKind `json:"kind"`
	// Details describes the proofs, the lifetimes of the pair's link, and each common hidden neighbor.
	// Times are in seconds since the start of the window.
	Details []string `json:"details"`
}

// String returns one line for the kind, and an indented line for each detail.
func (c FalseLinkCause) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%q is explained by %s", c.Pair, c.Kind)}, c.Details...), "\n    ")
}

// pathFinder finds the paths between two peers during a proof.
type pathFinder struct {
	window snapshot.Window
	// links maps two peer IDs, in either order, to the lifetimes of their link.
	links map[string]map[string][]truth.Link
	// relays holds the peers that relay, and that are unreachable or were not measured.
	relays map[string]truth.Peer
}

func explainFalseLinks(falseLinks []snapshot.Link, published *snapshot.Snapshot, history *truth.Truth) []FalseLinkCause {
	if len(falseLinks) == 0 {
		return nil
	}
	finder := newPathFinder(published, history)
	var causes []FalseLinkCause
	for _, link := range falseLinks[:min(len(falseLinks), maxCauseCount)] {
		causes = append(causes, finder.explainLink(link))
	}
	return causes
}

func newPathFinder(published *snapshot.Snapshot, history *truth.Truth) *pathFinder {
	f := &pathFinder{window: published.Window, links: map[string]map[string][]truth.Link{}, relays: map[string]truth.Peer{}}
	isMeasured := map[string]bool{}
	for _, peer := range published.Peers {
		isMeasured[peer.ID] = peer.Status != snapshot.StatusUnknown
	}
	for _, peer := range history.Peers {
		if peer.Kind == truth.KindUnreachable || peer.Kind == truth.KindNormal && !isMeasured[peer.ID] {
			f.relays[peer.ID] = peer
		}
	}
	for _, link := range history.Links {
		for _, ends := range [][2]string{{link.A, link.B}, {link.B, link.A}} {
			if f.links[ends[0]] == nil {
				f.links[ends[0]] = map[string][]truth.Link{}
			}
			f.links[ends[0]][ends[1]] = append(f.links[ends[0]][ends[1]], link)
		}
	}
	return f
}

func (f *pathFinder) explainLink(link snapshot.Link) FalseLinkCause {
	cause := FalseLinkCause{Pair: newPairKey(link.A, link.B), Details: []string{"instant at " + f.formatTime(f.window.Instant.Time())}}
	directCount, unexplainedCount, relayIDs := 0, 0, map[string]bool{}
	for _, proof := range link.Evidence {
		isDirect, ids := f.isLinked(link.A, link.B, proof), f.listRelays(link.A, link.B, proof)
		if isDirect {
			directCount++
		} else if len(ids) == 0 {
			unexplainedCount++
		}
		for _, id := range ids {
			relayIDs[id] = true
		}
		cause.Details = append(cause.Details, fmt.Sprintf("proof in batch %d from %s, %s: linked %t, relays %q",
			proof.BatchID, proof.Source, f.formatPeriod(proof.ReleasedAt.Time(), proof.ObservedAt.Time()), isDirect, ids))
	}
	if len(f.links[link.A][link.B]) > 0 {
		cause.Details = append(cause.Details, "the link: "+f.describeLifetimes(link.A, link.B))
	}
	for _, id := range slices.Sorted(maps.Keys(relayIDs)) {
		cause.Details = append(cause.Details, f.describeRelay(f.relays[id], link))
	}
	switch {
	case unexplainedCount > 0 || len(link.Evidence) == 0:
		cause.Kind = CauseLongerPath
	case directCount == len(link.Evidence):
		cause.Kind = CauseReopened
	case directCount > 0:
		cause.Kind = CauseLinkAndRelay
	case len(relayIDs) == 1:
		cause.Kind = CauseSingleRelay
	default:
		cause.Kind = CauseSeveralRelays
	}
	return cause
}

// isLinked reports whether a and b were linked at any time during proof.
func (f *pathFinder) isLinked(a, b string, proof snapshot.Evidence) bool {
	return slices.ContainsFunc(f.links[a][b], func(link truth.Link) bool {
		return link.IsAliveThroughout(proof.ObservedAt.Time(), proof.ReleasedAt.Time()) // reversed bounds test for an overlap
	})
}

func (f *pathFinder) listRelays(a, b string, proof snapshot.Evidence) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.links[a])), func(id string) bool {
		_, isRelay := f.relays[id]
		return !isRelay || !f.isLinked(a, id, proof) || !f.isLinked(id, b, proof)
	})
}

func (f *pathFinder) describeRelay(relay truth.Peer, link snapshot.Link) string {
	rules := relay.Rules
	var text strings.Builder
	fmt.Fprintf(&text, "relay %s: %s, channel_expiry %gs, ignore_duration %gs, pool_size %d, flood_limit %d, present %s",
		relay.ID, relay.Kind, rules.ChannelExpirySeconds, rules.IgnoreDurationSeconds, rules.PoolSize, rules.FloodLimit, f.formatPeriod(relay.Joined, relay.Left))
	for _, outage := range relay.Outages {
		fmt.Fprintf(&text, ", offline %s", f.formatPeriod(outage.Start, outage.End))
	}
	return fmt.Sprintf("%s; to %s %s; to %s %s", &text, link.A, f.describeLifetimes(relay.ID, link.A), link.B, f.describeLifetimes(relay.ID, link.B))
}

func (f *pathFinder) describeLifetimes(a, b string) string {
	var lifetimes []string
	for _, link := range f.links[a][b] {
		lifetimes = append(lifetimes, fmt.Sprintf("%.1f ms %s", link.DelayMs, f.formatPeriod(link.Up, link.Down)))
	}
	return strings.Join(lifetimes, ", ")
}

func (f *pathFinder) formatPeriod(start, end time.Time) string {
	return fmt.Sprintf("[%s, %s]", f.formatTime(start), f.formatTime(end))
}

// formatTime returns "-" for the open end of a period.
func (f *pathFinder) formatTime(at time.Time) string {
	if at.IsZero() {
		return "-"
	}
	return fmt.Sprintf("%.1f s", at.Sub(f.window.Start.Time()).Seconds())
}
