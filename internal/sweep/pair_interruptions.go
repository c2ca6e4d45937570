package sweep

import "time"

// A link is withheld if an end was interrupted between its first proof and the instant. A short outage of the peer does that, and so does a
// move of both of its probers. The peer still has its channels then, so the control stage repeats those first proofs on other channels.

// maxRepetitionTime limits the time by which that delays the instant.
const maxRepetitionTime = 15 * time.Second

// listInterruptedProofs returns a request for each link whose latest trial precedes the return of an end.
func listInterruptedProofs(s *sequencer) (requests []request) {
	now, usable, table := s.state.GetTime(), s.selectUsableMembers(), s.state.GetTable()
	for peer := range usable.All() {
		if !s.state.WasInterrupted(peer, now.Add(-maxPairDelay), now) || s.state.WasInterrupted(peer, now, now) {
			continue
		}
		for _, neighbor := range table.GetNeighbors(peer) {
			link := s.state.GetHistory(peer, neighbor)
			if link != nil && link.IsOpen() && usable.Contains(neighbor) && s.state.WasInterrupted(peer, link.GetLatestTrialTime(), now) {
				requests = append(requests, request{Proof: newReversedProof(link, !s.hasHub(link)), probeCount: 1, needsExclusiveBatch: true})
			}
		}
	}
	return requests
}

// areInterruptedProofsOver counts the time by the supply, because no event follows if no channel has such a peer.
func areInterruptedProofsOver(s *sequencer) bool {
	supply := s.pairs.GetSupply()
	return supply != nil && supply.At.Sub(s.pairs.lastReleasedAt) > maxRepetitionTime || len(listInterruptedProofs(s)) == 0
}
