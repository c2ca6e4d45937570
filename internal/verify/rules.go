package verify

import (
	"cmp"
	"time"

	"gossipmap/snapshot"
)

const (
	// firstRulesVersion applies to maps that state none.
	firstRulesVersion = 1
	// RulesVersion is the version under which the leader publishes.
	RulesVersion = 8
)

// These values are part of the released rules. They must not follow the mapper's constants, or
// published maps would verify differently.
const (
	// minFillRoundCount is the least number of fill rounds in which a link must pass a probe. A round follows each baseline.
	minFillRoundCount = 2
	// ignoreDuration is how long a peer ignores an expired channel from which it has relayed.
	ignoreDuration = 10 * time.Minute
	// minReceiptLead is the least time by which a peer must relay a receipt layer before its partner to lead it.
	minReceiptLead = 3500 * time.Millisecond
)

// rules selects the checks that differ between versions.
type rules struct {
	// needsCalibration requires a calibrated sweep with an absence horizon.
	needsCalibration bool
	// derivesMembers derives a batch's members from its channel, instead of trusting Batch.Members.
	derivesMembers bool
	// explainsNewPeers allows an echo by a peer that is no member, if it is a joiner or a member's new id.
	explainsNewPeers bool
	// accountsForUnlistedPeers makes open batches account for joiners and departed peers.
	accountsForUnlistedPeers bool
	// tracksPasses lets a passed probe override an absence of its pair, and takes no absence from a source that lost its marker.
	tracksPasses bool
	// needsTwoSidedAbsences requires an absence on each side of the instant, which no exclusive probe contradicts.
	needsTwoSidedAbsences bool
	// needsEqualProofs applies the rules of a link's last proof to its first.
	needsEqualProofs bool
	// needsReceiptLeads requires that each end of a link has led receipt layers, and
	// needsTwoSidedLeads that it has on each side of the instant.
	needsReceiptLeads, needsTwoSidedLeads bool
	// observesFills requires the result of a reused channel's fill, instead of trusting ChannelHistory.Fill.
	observesFills bool
	// keepsBaselines keeps the results before an alarm as a baseline.
	keepsBaselines bool
	// replacesUnfilledBaselines lets a baseline with fills replace those without.
	replacesUnfilledBaselines bool
	// usesPairs excludes non-expiring relays by channel pairs, instead of fill rounds, baselines and control results.
	usesPairs bool
	// hasCutLayers allows a sweep with cut layers.
	hasCutLayers bool
	// infersHiddenPeers keeps the batches that map hidden peers out of the proofs, as the evidence of inferred links.
	infersHiddenPeers bool
	// checkRelayPasses, unless nil, requires the probes that no single non-expiring relay can have carried.
	checkRelayPasses func(*proofChecker, claimedLink) error
}

// ruleChanges holds what each version changes in the rules of the one before it. A map is always
// checked under the version that it states, so a released row must never change.
var ruleChanges = [RulesVersion + 1]func(*rules){
	2: func(r *rules) {
		r.needsCalibration, r.derivesMembers, r.accountsForUnlistedPeers, r.tracksPasses, r.needsReceiptLeads = true, true, true, true, true
	},
	3: func(r *rules) {
		r.observesFills, r.keepsBaselines, r.explainsNewPeers, r.needsTwoSidedAbsences, r.needsTwoSidedLeads = true, true, true, true, true
	},
	4: func(r *rules) { r.needsEqualProofs, r.checkRelayPasses = true, (*proofChecker).checkAnyPass },
	5: func(r *rules) { r.replacesUnfilledBaselines, r.checkRelayPasses = true, (*proofChecker).checkTwoPasses },
	6: func(r *rules) { r.checkRelayPasses = (*proofChecker).checkRoundAndControlPass },
	7: func(r *rules) {
		r.usesPairs, r.observesFills, r.keepsBaselines, r.checkRelayPasses = true, false, false, nil
	},
	8: func(r *rules) { r.hasCutLayers, r.infersHiddenPeers = true, true },
}

// getRules requires that version is at most RulesVersion.
func getRules(version int) (selected rules) {
	for index := firstRulesVersion + 1; index <= version; index++ {
		ruleChanges[index](&selected)
	}
	return selected
}

// GetRulesVersion returns the version of the rules under which published is checked.
func GetRulesVersion(published *snapshot.Snapshot) int {
	return cmp.Or(published.ProofRulesVersion, firstRulesVersion)
}
