package infer_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

const modelPeerCount = 12

type adjacencyMatrix [modelPeerCount][modelPeerCount]bool

func listPairs() (all [][2]peerIndex) {
	for a := range peerIndex(modelPeerCount) {
		for b := range a {
			all = append(all, [2]peerIndex{a, b})
		}
	}
	return all
}

// spreadMarkers delivers markers to the peers of receivers in a random order.
func spreadMarkers(graph *adjacencyMatrix, sources, receivers peers, random *rand.Rand) holders {
	held := holders{}
	for {
		var deliveries [][2]peerIndex
		for _, receiver := range receivers {
			for sender := range peerIndex(modelPeerCount) {
				if _, isHit := held[receiver]; isHit || !graph[sender][receiver] {
					continue
				}
				if source, isHolder := held[sender]; isHolder {
					deliveries = append(deliveries, [2]peerIndex{receiver, source})
				} else if slices.Contains(sources, sender) {
					deliveries = append(deliveries, [2]peerIndex{receiver, sender})
				}
			}
		}
		if len(deliveries) == 0 {
			return held
		}
		delivery := deliveries[random.IntN(len(deliveries))]
		held[delivery[0]] = delivery[1]
	}
}

// Roles, delivery orders and lost answers are random, and every unobserved peer relays
// markers. One state is queried after each batch and has wrong hints. The other is not.
func TestConclusionsAreSoundAndIndependentOfHintsAndQueries(t *testing.T) {
	statusCounts := map[infer.ProofStatus]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		queried, replayed, graph := newFixture(t, modelPeerCount), newFixture(t, modelPeerCount), &adjacencyMatrix{}
		for _, pair := range listPairs() {
			isLinked := random.IntN(4) == 0
			graph[pair[0]][pair[1]], graph[pair[1]][pair[0]] = isLinked, isLinked
			if random.IntN(4) == 0 {
				queried.AddHint(pair[0], pair[1])
			}
		}
		for batchIndex := range 40 {
			var roles [8]peers // sources, unobserved peers, three shares of sinks, blockers
			for peer := range peerIndex(modelPeerCount) {
				role := random.IntN(len(roles))
				roles[role] = append(roles[role], peer)
			}
			held := spreadMarkers(graph, roles[0], slices.Concat(roles[1:5]...), random)
			for _, f := range []*fixture{queried, replayed} {
				f.runLayer(roles[0], slices.Concat(roles[2:5]...), held, dropAnswers(roles[1]...))
				if batchIndex == 25 {
					f.commitInstant()
				}
			}
			checkSoundness(t, queried, graph, seed)
		}
		for _, pair := range listPairs() {
			status := queried.getStatus(pair[0], pair[1])
			require.Equal(t, status, replayed.getStatus(pair[0], pair[1]), "seed %d, pair %v", seed, pair)
			statusCounts[status]++
		}
	}
	assert.Len(t, statusCounts, 3, "every status occurs")
}

func checkSoundness(t *testing.T, f *fixture, graph *adjacencyMatrix, seed uint64) {
	t.Helper()
	for _, pair := range listPairs() {
		a, b := pair[0], pair[1]
		if status := f.getStatus(a, b); !graph[a][b] && status != infer.Unproved {
			t.Fatalf("seed %d: unlinked pair %v has proof status %d", seed, pair, status)
		}
		if graph[a][b] && f.GetTable().GetState(a, b) == pairs.Absent {
			t.Fatalf("seed %d: link %v is called absent", seed, pair)
		}
	}
}

// A reader that updates only the changed histories must never overstate a status, although
// horizons retract absences, and peers join late.
func TestEveryLostProofIsReportedAsAChange(t *testing.T) {
	lossCount := 0
	for seed := range uint64(150) {
		random, graph := rand.New(rand.NewPCG(seed, 1)), &adjacencyMatrix{}
		for _, pair := range listPairs() {
			isLinked := random.IntN(4) == 0
			graph[pair[0]][pair[1]], graph[pair[1]][pair[0]] = isLinked, isLinked
		}
		f, known := newHorizonFixture(t, modelPeerCount), map[*infer.History]infer.ProofStatus{}
		for range 30 {
			var roles [12]peers // unobserved peers, two shares of sources, six of sinks, blockers
			for peer := range peerIndex(modelPeerCount) {
				role := random.IntN(len(roles))
				roles[role] = append(roles[role], peer)
			}
			sources, sinks := slices.Concat(roles[1:3]...), slices.Concat(roles[3:9]...)
			horizon := addHorizon(max(f.lastBatch, 5)-5, slices.Concat(roles[6:]...)...)
			f.runLayer(sources, sinks, spreadMarkers(graph, sources, slices.Concat(roles[0], sinks), random), dropAnswers(roles[0]...), horizon)
			f.joinPeers(random.IntN(10) / 9)
			changed, _ := f.TakeChangedHistories()
			replayed := f.replayEvents()
			for history := range f.Histories() {
				actual := replayed.getStatus(history.A, history.B)
				require.Equal(t, actual, f.GetProofStatus(history), "seed %d", seed)
				if actual < known[history] {
					require.Contains(t, changed, history, "seed %d", seed)
					lossCount++
				}
				known[history] = actual
			}
		}
	}
	assert.Greater(t, lossCount, 20)
}
