package verify

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

// claims are the statements of a snapshot, by peer index.
type claims struct {
	*snapshot.Snapshot
	indexes map[string]peerIndex
	// links holds Links, then UncertainLinks.
	links []claimedLink
	// linked and undecided hold the ascending partners of each peer.
	linked, undecided [][]peerIndex
}

type claimedLink struct {
	*snapshot.Link
	a, b peerIndex
}

// indexClaims requires a valid snapshot.
func indexClaims(published *snapshot.Snapshot) *claims {
	indexes := make(map[string]peerIndex, len(published.Peers))
	for index, peer := range published.Peers {
		indexes[peer.ID] = peerIndex(index)
	}
	c := &claims{Snapshot: published, indexes: indexes, linked: make([][]peerIndex, len(indexes)), undecided: make([][]peerIndex, len(indexes))}
	for _, links := range [][]snapshot.Link{published.Links, published.UncertainLinks} {
		for index := range links {
			c.links = append(c.links, claimedLink{&links[index], indexes[links[index].A], indexes[links[index].B]})
		}
	}
	for _, link := range c.links[:len(published.Links)] {
		c.linked[link.a], c.linked[link.b] = append(c.linked[link.a], link.b), append(c.linked[link.b], link.a)
	}
	for _, pair := range published.UndecidedPairs {
		a, b := indexes[pair[0]], indexes[pair[1]]
		c.undecided[a], c.undecided[b] = append(c.undecided[a], b), append(c.undecided[b], a)
	}
	for _, partners := range slices.Concat(c.linked, c.undecided) {
		slices.Sort(partners)
	}
	return c
}

func (c *claims) deriveStatus(peer int) snapshot.PeerStatus {
	switch isUndecided := c.Peers[peer].UndecidedByDefault; {
	case isUndecided && len(c.linked[peer]) == 0:
		return snapshot.StatusUnknown
	case !isUndecided && len(c.undecided[peer]) == 0:
		return snapshot.StatusMeasured
	default:
		return snapshot.StatusPartial
	}
}

func containsPeer(sorted []peerIndex, peer peerIndex) bool {
	_, found := slices.BinarySearch(sorted, peer)
	return found
}

// checkStatements checks everything that published states, except for the evidence of its links.
func (v *Verifier) checkStatements(published *snapshot.Snapshot) (*claims, error) {
	if err := cmp.Or(published.Validate(), v.err, v.checkPeers(published.Peers), v.checkWindow(published.Window), v.checkSettings(published)); err != nil {
		return nil, err
	}
	claimed := indexClaims(published)
	if v.settings.CutLayers {
		return claimed, cmp.Or(v.checkCutRounds(claimed), claimed.checkCoverage())
	}
	return claimed, cmp.Or(v.checkAbsences(claimed), v.checkContradictions(claimed), claimed.checkCoverage())
}

func (v *Verifier) checkSettings(published *snapshot.Snapshot) error {
	switch horizon, statedMs := v.settings.AbsenceHorizon, published.Coverage.AbsenceHorizonMs; {
	case statedMs != float64(horizon)/float64(time.Millisecond):
		return fmt.Errorf("absence_horizon_ms is %g, but the sweep's horizon is %s", statedMs, horizon)
	case v.settings.CutLayers && !v.rules.hasCutLayers:
		return fmt.Errorf("proof_rules_version %d has no cut layers", v.version)
	case v.rules.needsCalibration && (horizon <= 0 || !v.settings.Calibrated):
		return fmt.Errorf("proof_rules_version %d requires calibration and an absence horizon", v.version)
	default:
		return nil
	}
}

func (v *Verifier) checkWindow(window snapshot.Window) error {
	for _, b := range slices.Concat(v.batches, v.hiddenBatches) {
		if releasedAt, checkedAt := snapshot.NewTime(b.releasedAt), snapshot.NewTime(b.checkedAt); !slices.IsSorted([]snapshot.Time{window.Start, releasedAt, checkedAt, window.End}) {
			return fmt.Errorf("batch %d: its release at %s and its check at %s are not in order within the window %+v", b.id, releasedAt, checkedAt, window)
		}
	}
	if v.instant.IsZero() {
		return errors.New("the events have no instant")
	}
	if actual := snapshot.NewTime(v.instant); actual != window.Instant {
		return fmt.Errorf("the instant is %s, but the window's is %s", actual, window.Instant)
	}
	return nil
}

// checkPeers compares the snapshot's peers with the directory readings and the calibrations.
func (v *Verifier) checkPeers(stated []snapshot.Peer) error {
	if v.err != nil || len(stated) != len(v.peers) {
		return fmt.Errorf("the snapshot has %d peers, but the events list %d", len(stated), len(v.peers))
	}
	identities := v.roster.ResolveIdentities(func(peer peerIndex) *measurement.PeerCalibration { return v.peers[peer].calibration })
	for index, peer := range stated {
		switch actual, rules := identities[index], v.peers[index].getRules(); {
		case peer.ID != actual.ID || peer.Region != actual.Region:
			return fmt.Errorf("peer %d is %q in region %q, but the snapshot has %q in %q", index, actual.ID, actual.Region, peer.ID, peer.Region)
		case !maps.Equal(peer.Attributes, actual.Attributes):
			return fmt.Errorf("peer %q has the attributes %q, but the snapshot has %q", peer.ID, actual.Attributes, peer.Attributes)
		case peer.Rules != rules:
			return fmt.Errorf("peer %q has the rules %+v, but its calibration shows %+v", peer.ID, peer.Rules, rules)
		case peer.AliasOf != actual.AliasOf || !slices.Equal(peer.Aliases, actual.Aliases):
			return fmt.Errorf("peer %q has alias_of %q and aliases %q, but the calibrations show %q and %q", peer.ID, peer.AliasOf, peer.Aliases, actual.AliasOf, actual.Aliases)
		}
	}
	return nil
}

// checkAbsences requires a layer for each pair that the snapshot calls absent, on each side of the instant. The horizon of
// the first precedes the instant, because a slow link that closes after the instant loses the markers in flight.
func (v *Verifier) checkAbsences(c *claims) error {
	if !v.rules.needsTwoSidedAbsences {
		return c.checkAbsencesIn(v.batches, "in the window")
	}
	before := slices.DeleteFunc(slices.Clone(v.batches), func(b *batch) bool {
		return b.checkedAt.After(v.instant) || v.instant.Sub(b.releasedAt) < v.settings.AbsenceHorizon
	})
	after := slices.DeleteFunc(slices.Clone(v.batches), func(b *batch) bool { return b.releasedAt.Before(v.instant) })
	return cmp.Or(c.checkAbsencesIn(before, "before the instant"), c.checkAbsencesIn(after, "after the instant"))
}

func (c *claims) checkAbsencesIn(batches []*batch, period string) error {
	decided := slices.Collect(selectPeers(len(c.Peers), func(peer peerIndex) bool { return !c.Peers[peer].UndecidedByDefault }).All())
	failures := make([]error, len(decided)/blockLength+1)
	parallel.ProcessRanges(len(decided), blockLength, func(start, _ int) {
		if a, b, found := findUnshownAbsence(c, batches, decided[start:]); found {
			failures[start/blockLength] = fmt.Errorf("the snapshot calls pair %q-%q absent, but no observation shows that %s", c.Peers[a].ID, c.Peers[b].ID, period)
		}
	})
	return cmp.Or(failures...)
}

// checkCoverage compares the pair counts and the statuses with the links and the undecided pairs.
func (c *claims) checkCoverage() error {
	var decidedCount, exceptionCount int64
	for index, peer := range c.Peers {
		for position, partner := range c.undecided[index] {
			if peer.UndecidedByDefault || containsPeer(c.linked[index], partner) || containsPeer(c.undecided[index][:position], partner) {
				return fmt.Errorf("undecided pair %q-%q is duplicated, linked or undecided by default", peer.ID, c.Peers[partner].ID)
			}
		}
		if expected := c.deriveStatus(index); peer.Status != expected {
			return fmt.Errorf("peer %q has status %s, but its pairs make it %s", peer.ID, peer.Status, expected)
		}
		if !peer.UndecidedByDefault {
			linked := slices.DeleteFunc(slices.Clone(c.linked[index]), func(partner peerIndex) bool { return c.Peers[partner].UndecidedByDefault })
			decidedCount, exceptionCount = decidedCount+1, exceptionCount+int64(len(linked)+len(c.undecided[index]))
		}
	}
	peerCount, absentCount := int64(len(c.Peers)), (decidedCount*(decidedCount-1)-exceptionCount)/2
	undecidedCount := peerCount*(peerCount-1)/2 - absentCount - int64(len(c.Links))
	if c.Coverage.AbsentPairCount != absentCount || c.Coverage.UndecidedPairCount != undecidedCount {
		return fmt.Errorf("coverage counts %d absent and %d undecided pairs, but the map has %d and %d",
			c.Coverage.AbsentPairCount, c.Coverage.UndecidedPairCount, absentCount, undecidedCount)
	}
	return nil
}
