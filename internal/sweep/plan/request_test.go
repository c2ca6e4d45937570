package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// newDecidedRequest returns a request whose table has no undecided pair.
func newDecidedRequest(peerCount, linkCount int) *Request {
	table := generateNetwork(peerCount, linkCount, 0, 1)
	for a := range peerIndex(peerCount) {
		for _, b := range slices.Collect(table.UndecidedAmong(a, pairs.NewFullSet(peerCount))) {
			table.SetState(a, b, pairs.Absent)
		}
	}
	return &Request{Table: table, Constraints: measurement.Constraints{Shape: measurement.Shape{LayerCount: 5, SinkRoleLimit: 1}}, Discover: true}
}

func planRequest(t *testing.T, request *Request) []measurement.Layer {
	t.Helper()
	planner, err := New("", 1)
	require.NoError(t, err)
	layers := planner.PlanLayers(request)
	require.NoError(t, checkShape(request, layers))
	return layers
}

func TestDoubtfulPairsShareALayer(t *testing.T) {
	t.Parallel()
	request := newDecidedRequest(100, 1000)
	neighbors := request.Table.GetNeighbors(0)
	for _, neighbor := range neighbors {
		request.Doubtful = append(request.Doubtful, measurement.Probe{Source: neighbor})
	}
	layer := planRequest(t, request)[0]

	assert.Equal(t, []peerIndex{0}, layer.Sinks)
	assert.Equal(t, neighbors, layer.Sources)
	assert.Empty(t, layer.Targets)
}

func TestOptionalRequestsDisplaceNoOther(t *testing.T) {
	t.Parallel()
	request := newDecidedRequest(300, 1200)
	for index, link := range listLinks(request.Table) {
		if proof := (Proof{Probe: link, Strict: true}); index%40 == 0 {
			request.Proofs = append(request.Proofs, proof)
		} else {
			request.Optional = append(request.Optional, proof)
		}
	}
	layers := planRequest(t, request)
	var served []Proof
	for _, layer := range layers {
		for _, target := range layer.Targets {
			served = append(served, Proof{Probe: normalizeProbe(target), Strict: true})
		}
	}

	assert.Subset(t, served, request.Proofs)
	assert.Greater(t, len(served), 4*len(request.Proofs))
	request.Proofs = append(request.Proofs, request.Optional...)
	assert.NoError(t, checkTargets(request, layers))
}
