package status

import "gossipmap/snapshot"

// Verification is the result of checking a snapshot against its evidence and its manifest.
type Verification struct {
	Snapshot uint64 `json:"snapshot"`
	Verified bool   `json:"verified"`
	// Reason is empty if Verified is true.
	Reason    string `json:"reason,omitempty"`
	LinkCount int    `json:"link_count"`
	// ProofRulesVersion is the version of the rules that were applied, which the snapshot selects.
	ProofRulesVersion int `json:"proof_rules_version"`
	// ObservationCount counts the observations up to the first contradiction.
	ObservationCount int `json:"observation_count"`
	// SnapshotSHA256 and EvidenceDigest are computed from the bytes that were read.
	SnapshotSHA256 string `json:"snapshot_sha256"`
	EvidenceDigest string `json:"evidence_digest"`
	// Withdrawal is that of the manifest. It does not affect Verified.
	Withdrawal snapshot.Withdrawal `json:"withdrawal,omitzero"`
	// Assumption is the result of Snapshot.GetAssumption.
	Assumption string `json:"assumption,omitempty"`
}

// AddFailure makes v a failure. The first reason is kept.
func (v *Verification) AddFailure(reason string) {
	if v.Verified {
		v.Verified, v.Reason = false, reason
	}
}
