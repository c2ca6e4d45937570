package infer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/infer"
)

func makeExclusive(excluded ...peerIndex) func(*measurement.Result) {
	return func(result *measurement.Result) {
		result.Batch.Members = &measurement.Membership{PeerCount: result.Batch.PeerCount, Excluded: excluded}
	}
}

func TestSecondProofMustBeExclusive(t *testing.T) {
	f := newConfiguredFixture(t, 2, measurement.Settings{ExclusiveChannels: true})
	f.passProbe(0, 1, makeExclusive())
	f.commitInstant()
	f.passProbe(1, 0)
	assert.Equal(t, infer.ProvedExclusively, f.getStatus(0, 1))
	f.passProbe(1, 0, makeExclusive())
	assert.Equal(t, infer.ProvedTwice, f.getStatus(0, 1))
}

func TestOnlyMembersVoidAnExclusiveProof(t *testing.T) {
	f := newFixture(t, 3)
	for range 12 { // an open batch would exempt the peer by now
		f.passProbe(0, 1, makeExclusive(), dropAnswers(2))
	}
	assert.Equal(t, carrier.Unreachable, f.GetCondition(2))
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))

	f.passProbe(0, 1, makeExclusive(2), dropAnswers(2))
	f.joinPeers(1)
	assert.Equal(t, infer.ProvedExclusively, f.getStatus(0, 1))
}

func TestPeerThatIgnoresExclusiveBatchesStaysResponsive(t *testing.T) {
	f := newFixture(t, 3)
	ignoreBatch := changeRecords(2, func(record *measurement.PeerRecord) { record.EchoAt, record.Echoed, record.Held = 0, 0, 0 })
	for range 20 {
		f.passProbe(0, 1, makeExclusive(2), ignoreBatch)
	}
	assert.Equal(t, carrier.Responsive, f.GetCondition(2))
}
