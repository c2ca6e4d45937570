package hidden

import (
	"fmt"
	"slices"
	"strings"

	"gossipmap/snapshot"
)

// Map holds the hidden peers at the instant.
type Map struct {
	Peers []snapshot.HiddenPeer
	// Precision estimates the share of their links that are true. It is at least MinPrecision, or 0 if there are no links.
	Precision float64
	// WithheldLinkCount counts the confirmed links that would take Precision below MinPrecision.
	WithheldLinkCount int
}

// BuildMap returns the hidden peers whose links have a pass on each side of the instant. ids holds the
// snapshot's ID of each peer of the roster.
func (m *Mapper) BuildMap(ids []string) Map {
	if m.instant.IsZero() {
		return Map{}
	}
	m.stars.prepare(&m.table)
	selection := selectLinks(m.stars.rateLinks(m.isCitable))
	built := Map{Precision: selection.precision, WithheldLinkCount: selection.withheldCount}
	noise := m.table.noise.measureError(m.view)
	prefix := chooseIDPrefix(ids)
	for _, s := range m.stars.stars {
		if len(selectPointers(s.links, func(l *link) bool { return selection.links[l] })) == 0 {
			continue
		}
		peer, delays := snapshot.HiddenPeer{ID: fmt.Sprintf("%s%d", prefix, len(built.Peers)+1)}, m.table.estimateDelays(s.links, noise)
		for index := range s.links {
			if l := &s.links[index]; selection.links[l] {
				peer.Links = append(peer.Links, snapshot.HiddenLink{Peer: ids[l.peer], Delay: delays[index], Evidence: m.table.buildEvidence(l, ids)})
			}
		}
		built.Peers = append(built.Peers, peer)
	}
	return built
}

// chooseIDPrefix returns a prefix that none of ids has.
func chooseIDPrefix(ids []string) string {
	prefix := "hidden-"
	for slices.ContainsFunc(ids, func(id string) bool { return strings.HasPrefix(id, prefix) }) {
		prefix += "x-"
	}
	return prefix
}

// isCitable reports whether l is confirmed, and no link that the sweep has found since can have carried its cited markers.
func (m *Mapper) isCitable(l *link) bool {
	return l.isConfirmed() && !slices.ContainsFunc(m.view.GetNeighbors(l.peer), func(neighbor peerIndex) bool {
		return m.table.hasHeld(neighbor, l.firstPass) || m.table.hasHeld(neighbor, l.secondPass)
	})
}

// hasHeld reports whether peer sent or echoed marker.
func (t *table) hasHeld(peer peerIndex, marker probeIndex) bool {
	return int(peer) < len(t.rows) && t.rows[peer][t.probes[marker].batch].probe == marker
}

func (t *table) buildEvidence(l *link, ids []string) []snapshot.Evidence {
	sightings, _ := t.selectSightings(l.peer, l.firstPass, l.secondPass)
	evidence := make([]snapshot.Evidence, len(sightings))
	for index, pass := range [...]probeIndex{l.firstPass, l.secondPass} {
		marker := &t.probes[pass]
		batch := &t.batches[marker.batch]
		observation, releasedAt := &batch.observations[sightings[index].observationIndex], snapshot.NewTime(batch.releasedAt)
		observedAt := releasedAt + snapshot.Time(observation.epochTime.Sub(batch.releasedAt).Microseconds()) + snapshot.Time(sightings[index].at)
		evidence[index] = snapshot.Evidence{
			ObservationID: observation.id, BatchID: batch.id, Prober: observation.prober, ReleasedAt: releasedAt,
			ObservedAt: min(max(observedAt, releasedAt), snapshot.NewTime(batch.checkedAt)),
			Layer:      int(marker.layer), Source: ids[marker.source], Kind: snapshot.ProofInferred,
		}
	}
	return evidence
}
