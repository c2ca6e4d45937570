package verify

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

func (c *checker) applyCalibration(calibration *measurement.Calibration) error {
	if !c.published.Settings.Calibrated {
		return errors.New("it is a calibration, but calibrated is false")
	}
	for _, tested := range calibration.Peers {
		named := []measurement.PeerIndex{tested.Peer}
		if tested.AliasOf != nil {
			named = append(named, *tested.AliasOf)
		}
		if err := c.validatePeerIndexes(named); err != nil {
			return err
		}
		state := &c.peers[tested.Peer]
		state.hasAnswered, state.rules, state.aliasOf = true, tested.Rules, ""
		if tested.AliasOf != nil {
			state.rules, state.aliasOf = measurement.PeerRules{}, c.getPeerID(*tested.AliasOf)
		}
	}
	return nil
}

// selectUntestedSinks returns the peers that have shown no replacement. That such a sink
// keeps its decoy shows nothing.
func (c *checker) selectUntestedSinks() pairs.Set {
	untested := pairs.NewSet(len(c.peers))
	for peer := range c.peers {
		if c.published.Settings.Calibrated && c.peers[peer].rules.ReplaceBumpPercent <= 0 {
			untested.Add(measurement.PeerIndex(peer))
		}
	}
	return untested
}

// checkPeerRules compares the rules and aliases of the snapshot's peers with the calibrations.
func (c *checker) checkPeerRules() error {
	aliases := map[string][]string{}
	for index, state := range c.peers {
		aliases[state.aliasOf] = append(aliases[state.aliasOf], c.published.Peers[index].ID)
	}
	for index, peer := range c.published.Peers {
		switch state := c.peers[index]; {
		case peer.Rules != state.rules:
			return fmt.Errorf("peer %q has the rules %+v, but its calibration shows %+v", peer.ID, peer.Rules, state.rules)
		case peer.AliasOf != state.aliasOf || !slices.Equal(peer.Aliases, aliases[peer.ID]):
			return fmt.Errorf("peer %q has alias_of %q and aliases %q, but the calibrations show %q and %q",
				peer.ID, peer.AliasOf, peer.Aliases, state.aliasOf, aliases[peer.ID])
		}
	}
	return nil
}
