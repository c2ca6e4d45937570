package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// fixedEngine builds the same snapshot from any events.
type fixedEngine struct {
	Engine
	draft *snapshot.Snapshot
}

func (fixedEngine) Apply(measurement.Event) {}

func (e fixedEngine) BuildSnapshot(time.Time) (*snapshot.Snapshot, error) { return e.draft, nil }

func TestMapWithFalseAbsenceIsRefused(t *testing.T) {
	run, err := sweeptest.NewRun(sweeptest.NewRandomNetwork(20, 50, 1), sweeptest.NewRecord(), nil, 1)
	require.NoError(t, err)
	draft, err := run.FinishSweep()
	require.NoError(t, err)
	engine := verifiedEngine{fixedEngine{draft: draft}, verify.New(sweeptest.NewRecord())}
	for _, event := range run.Events {
		engine.Apply(event)
	}
	approved, err := engine.BuildSnapshot(time.Time{})
	require.NoError(t, err)
	assert.Equal(t, verify.RulesVersion, approved.ProofRulesVersion)

	draft.Links = draft.Links[1:]
	_, err = engine.BuildSnapshot(time.Time{})
	var refusal *measurement.RefusalError
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, refusalVerification, refusal.Code)
}
