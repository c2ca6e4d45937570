package verify

import (
	"errors"
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// claims are the statements of a snapshot, by peer index.
type claims struct {
	// links and undecided hold each pair under both of its ends.
	links     [][]claimedLink
	undecided [][]measurement.PeerIndex
	// citations holds the evidence entries whose batch has not been read yet.
	citations map[measurement.BatchID][]citation
}

type claimedLink struct {
	partner               measurement.PeerIndex
	firstBatch, lastBatch measurement.BatchID
}

// citation is one evidence entry of a link.
type citation struct {
	*snapshot.Evidence
	link         *snapshot.Link
	source, sink measurement.PeerIndex
}

func (c citation) annotateError(err error) error {
	return fmt.Errorf("link %q-%q, proof in layer %d of batch %d: %w", c.link.A, c.link.B, c.Layer, c.BatchID, err)
}

// indexClaims requires a valid snapshot.
func indexClaims(published *snapshot.Snapshot) (claims, error) {
	indexes := make(map[string]measurement.PeerIndex, len(published.Peers))
	for index, peer := range published.Peers {
		indexes[peer.ID] = measurement.PeerIndex(index)
	}
	c := claims{
		links:     make([][]claimedLink, len(indexes)),
		undecided: make([][]measurement.PeerIndex, len(indexes)),
		citations: map[measurement.BatchID][]citation{},
	}
	for index := range published.Links {
		link := &published.Links[index]
		if err := checkIndependence(link.Evidence, published.Window, published.Settings); err != nil {
			return c, fmt.Errorf("link %q-%q: %w", link.A, link.B, err)
		}
		c.addLink(link, indexes[link.A], indexes[link.B])
	}
	for _, pair := range published.UndecidedPairs {
		a, b := indexes[pair[0]], indexes[pair[1]]
		c.undecided[a], c.undecided[b] = append(c.undecided[a], b), append(c.undecided[b], a)
	}
	return c, nil
}

func (c *claims) addLink(link *snapshot.Link, a, b measurement.PeerIndex) {
	firstBatch, lastBatch := link.Evidence[0].BatchID, link.Evidence[len(link.Evidence)-1].BatchID
	c.links[a] = append(c.links[a], claimedLink{b, firstBatch, lastBatch})
	c.links[b] = append(c.links[b], claimedLink{a, firstBatch, lastBatch})
	for index := range link.Evidence {
		cited := citation{Evidence: &link.Evidence[index], link: link, source: a, sink: b}
		if cited.Source == link.B {
			cited.source, cited.sink = b, a
		}
		c.citations[cited.BatchID] = append(c.citations[cited.BatchID], cited)
	}
}

// checkIndependence checks the first and the last entry of evidence as they are published.
// checkCitations compares them with the observations.
func checkIndependence(evidence []snapshot.Evidence, window snapshot.Window, settings snapshot.Settings) error {
	if len(evidence) < 2 {
		return fmt.Errorf("it has %d evidence entries, expected at least 2", len(evidence))
	}
	switch first, last := evidence[0], evidence[len(evidence)-1]; {
	case first.BatchID >= last.BatchID:
		return fmt.Errorf("batch %d of its first proof does not precede batch %d of its last", first.BatchID, last.BatchID)
	case first.Prober == last.Prober:
		return fmt.Errorf("prober %q observed both proofs", first.Prober)
	case last.Kind == snapshot.ProofStar && (first.Kind != snapshot.ProofStrict || settings.Calibrated):
		return errors.New("its last proof is neither strict nor a rechecked star")
	case last.Kind != snapshot.ProofStrict && settings.StrictProofs:
		return errors.New("its last proof is not strict, but strict_proofs is true")
	case first.ObservedAt > window.Instant || last.ReleasedAt < window.Instant:
		return fmt.Errorf("its proofs are not on both sides of the instant %s", window.Instant)
	default:
		return nil
	}
}
