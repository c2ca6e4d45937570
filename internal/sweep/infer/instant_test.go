package infer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

func TestOnlyAnAbsenceSeparatesAPassFromTheInstant(t *testing.T) {
	// The steps are an absence, a pass and the instant.
	for steps, expected := range map[string]bool{"paia": false, "aiapa": false, "apia": true, "aipa": true, "papapia": true} {
		f := newFixture(t, 3)
		for _, step := range steps {
			map[rune]func(){'a': func() { f.showAbsent(0, 1) }, 'p': func() { f.passProbe(0, 1, makeExclusive()) }, 'i': f.commitInstant}[step]()
		}
		f.showAbsent(0, 2)
		assert.Equal(t, expected, f.HasPassNearInstant(f.GetHistory(0, 1)), steps)
	}
}

// Without the recheck, a link 1-2 that opened after its absence can have carried the marker of 0 to 2.
func TestStarIsFirstProofOnlyWithRecheck(t *testing.T) {
	f := newConfiguredFixture(t, 3, measurement.Settings{ExclusiveChannels: true})
	f.showAbsent(1, 2)
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0}, makeExclusive())
	f.commitInstant()
	f.passProbe(0, 2, makeExclusive())

	assert.False(t, f.IsConfirmed(f.GetHistory(0, 2)))

	f.showAbsent(1, 2)
	f.showAbsent(1, 2)
	assert.True(t, f.IsConfirmed(f.GetHistory(0, 2)))
}

func TestOpenBatchGivesNoFirstProofWithExclusiveChannels(t *testing.T) {
	f := newConfiguredFixture(t, 3, measurement.Settings{ExclusiveChannels: true})
	f.passProbe(0, 2)
	f.commitInstant()
	f.passProbe(0, 2, makeExclusive())
	assert.False(t, f.IsConfirmed(f.GetHistory(0, 2)))
}
