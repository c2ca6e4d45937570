// Package hidden adapts the relay detection of package infer to the engine's survey.
package hidden

import "gossipmap/internal/sweep/infer"

// Assessment is what one state of a sweep shows about hidden relays.
type Assessment struct{ *infer.State }

// Assess evaluates state.
func Assess(state *infer.State) *Assessment { return &Assessment{state} }

// IsChurnRare is State.IsChurnRare.
func IsChurnRare(state *infer.State) bool { return state.IsChurnRare() }

// IsDetected is State.IsRelayDetected.
func (a *Assessment) IsDetected() bool { return a.IsRelayDetected() }

// IsRepeating is false: no sweep repeats probes against relays.
func (a *Assessment) IsRepeating() bool { return false }

// GetRequiredPassCount is 0.
func (a *Assessment) GetRequiredPassCount(*infer.History) int { return 0 }

// CountMissingFirstPasses is 0.
func (a *Assessment) CountMissingFirstPasses(*infer.History) int { return 0 }

// IsSuspect reports whether link lacks an exclusive first proof that it needs.
func (a *Assessment) IsSuspect(link *infer.History) bool {
	return a.HasInstant() && a.IsRelayDetected() && !a.HasFirstProof(a.AppendProofs(nil, link))
}
