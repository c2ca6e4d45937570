package hidden

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLongTimeoutExcusesOnlyTheDueMarker(t *testing.T) {
	const due, other probeIndex = 1, 2
	a, lagging := activation{probe: due, relayedAt: 100}, window{tolerance: 10, timeout: 700}
	for name, test := range map[string]struct {
		sink     cell
		expected outcome
	}{
		"due marker in time":   {cell{kind: kindHit, probe: due, hitAt: 155}, outcomePass},
		"due marker late":      {cell{kind: kindHit, probe: due, hitAt: 400}, outcomeNone},
		"other marker earlier": {cell{kind: kindHit, probe: other, hitAt: 120}, outcomeNone},
		"other marker later":   {cell{kind: kindHit, probe: other, hitAt: 400}, outcomeFailure},
		"no marker":            {cell{kind: kindSink, hitAt: never}, outcomeFailure},
	} {
		assert.Equal(t, test.expected, a.classifyCell(&test.sink, 50, lagging), name)
	}
}
