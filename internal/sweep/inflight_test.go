package sweep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/measurement"
)

func TestEarlyHitsShowFailedProbes(t *testing.T) {
	var targets []measurement.Probe
	for source := range measurement.PeerIndex(20) {
		targets = append(targets, measurement.Probe{Source: source, Sink: source + 20})
	}
	withStrayHit := append([]measurement.Probe{{Source: 0, Sink: 21}}, targets...)
	for name, test := range map[string]struct {
		earlyHits                        []measurement.Probe
		hasSpread, strictOnly, hasFailed bool
	}{
		"hit":                           {earlyHits: targets, strictOnly: true},
		"hit that two probers report":   {earlyHits: append(targets[:1:1], targets...), strictOnly: true},
		"lost reports":                  {hasSpread: true},
		"most hits are still to come":   {earlyHits: targets[10:]},
		"missed in an older batch":      {earlyHits: targets[10:], hasSpread: true, hasFailed: true},
		"only this target is missing":   {earlyHits: targets[1:], hasFailed: true},
		"second holder":                 {earlyHits: withStrayHit},
		"second holder of strict probe": {earlyHits: withStrayHit, strictOnly: true, hasFailed: true},
	} {
		pending := make(pendingProbes, 40)
		pending.addBatch(&plannedBatch{plan: measurement.Plan{Layers: []measurement.Layer{{Targets: targets}}}, earlyHits: test.earlyHits}, test.hasSpread, test.strictOnly)
		count, hasFailed := pending.countProbes(targets[0])
		assert.Equal(t, test.hasFailed, hasFailed, name)
		assert.Equal(t, test.hasFailed, count == 0, name)
	}
}
