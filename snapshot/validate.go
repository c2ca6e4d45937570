package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Validate checks that s is a simple graph over its peers, in the current format.
// It does not check evidence; package verify does.
func (s *Snapshot) Validate() error {
	if err := checkFormatVersion(s.FormatVersion); err != nil {
		return err
	}
	if w := s.Window; w.Start > w.Instant || w.Instant > w.End {
		return fmt.Errorf("snapshot window is not ordered: start %s, instant %s, end %s", w.Start, w.Instant, w.End)
	}
	if s.ProofRulesVersion < 0 || s.Coverage.SkippedEntryCount < 0 || s.Coverage.OptOutCount < 0 {
		return fmt.Errorf("snapshot proof_rules_version %d, skipped_entry_count %d and opt_out_count %d must not be negative",
			s.ProofRulesVersion, s.Coverage.SkippedEntryCount, s.Coverage.OptOutCount)
	}
	indexes, err := s.validatePeers()
	if err != nil {
		return err
	}
	linked := make(map[[2]int32]struct{}, len(s.Links))
	for i := range s.Links {
		if _, err := validateLink(&s.Links[i], indexes, linked); err != nil {
			return fmt.Errorf("snapshot links[%d] (%q, %q): %w", i, s.Links[i].A, s.Links[i].B, err)
		}
	}
	err = s.validateUndecidedPairs(indexes, linked)
	if err != nil {
		return err
	}
	return s.validateHiddenPeers(indexes, linked)
}

// validateUndecidedPairs checks UndecidedPairs, and that the pair of each uncertain link is undecided.
func (s *Snapshot) validateUndecidedPairs(indexes map[string]int32, linked map[[2]int32]struct{}) error {
	unlisted := make(map[[2]int32]int, len(s.UncertainLinks))
	for i := range s.UncertainLinks {
		link := &s.UncertainLinks[i]
		pair, err := validateLink(link, indexes, linked)
		if err != nil {
			return fmt.Errorf("snapshot uncertain_links[%d] (%q, %q): %w", i, link.A, link.B, err)
		}
		if !s.Peers[pair[0]].UndecidedByDefault && !s.Peers[pair[1]].UndecidedByDefault {
			unlisted[pair] = i
		}
	}
	for i, ids := range s.UndecidedPairs {
		pair, err := resolvePair(ids[0], ids[1], indexes)
		if err != nil {
			return fmt.Errorf("snapshot undecided_pairs[%d]: %w", i, err)
		}
		delete(unlisted, pair)
	}
	if len(unlisted) > 0 {
		return fmt.Errorf("snapshot uncertain_links[%d]: the pair is not undecided", slices.Min(slices.Collect(maps.Values(unlisted))))
	}
	return nil
}

func checkFormatVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("snapshot format_version is %d, but this program reads version %d", version, FormatVersion)
	}
	return nil
}

func (s *Snapshot) validatePeers() (map[string]int32, error) {
	indexes := make(map[string]int32, len(s.Peers))
	for i, peer := range s.Peers {
		if _, exists := indexes[peer.ID]; exists || peer.ID == "" {
			return nil, fmt.Errorf("snapshot peers[%d]: id %q is empty or duplicated", i, peer.ID)
		}
		if peer.Status != StatusMeasured && peer.Status != StatusPartial && peer.Status != StatusUnknown {
			return nil, fmt.Errorf("snapshot peers[%d]: status %q is not measured, partial or unknown", i, peer.Status)
		}
		indexes[peer.ID] = int32(i)
	}
	for i, peer := range s.Peers {
		if index, exists := indexes[peer.AliasOf]; peer.AliasOf != "" && (!exists || s.Peers[index].AliasOf != "" || peer.Status != StatusUnknown) {
			return nil, fmt.Errorf("snapshot peers[%d]: alias_of %q requires status unknown, and a listed peer that is no alias", i, peer.AliasOf)
		}
	}
	return indexes, nil
}

func validateLink(link *Link, indexes map[string]int32, linked map[[2]int32]struct{}) ([2]int32, error) {
	pair, err := resolvePair(link.A, link.B, indexes)
	if err != nil {
		return pair, err
	}
	if _, exists := linked[pair]; exists {
		return pair, errors.New("the link is duplicated")
	}
	linked[pair] = struct{}{}
	if d := link.Delay; d.Lower < 0 || d.Lower > d.Estimate || d.Estimate > d.Upper {
		return pair, fmt.Errorf("delay_ms violates 0 <= lower <= estimate <= upper: %v, %v, %v", d.Lower, d.Estimate, d.Upper)
	}
	return pair, nil
}

// resolvePair returns the indexes of two distinct listed peers, in ascending order.
func resolvePair(a, b string, indexes map[string]int32) ([2]int32, error) {
	var pair [2]int32
	for i, id := range [2]string{a, b} {
		index, exists := indexes[id]
		if !exists {
			return pair, fmt.Errorf("peer %q is not in peers", id)
		}
		pair[i] = index
	}
	if a == b {
		return pair, fmt.Errorf("both ends are peer %q", a)
	}
	return [2]int32{min(pair[0], pair[1]), max(pair[0], pair[1])}, nil
}
