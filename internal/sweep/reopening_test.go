package sweep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/sweep/infer"
)

func TestFewestLinksAreWithheld(t *testing.T) {
	var links []provedLink
	for _, risk := range []float64{0.01, 0.04, 0.02, 0.03} {
		links = append(links, provedLink{History: &infer.History{}, risk: risk})
	}
	for _, excess := range []float64{0.041, 0.069} {
		kept, withheld := withholdRiskiest(links, excess)
		assert.Equal(t, []provedLink{links[0], links[2]}, kept)
		assert.Equal(t, []provedLink{links[1], links[3]}, withheld)
	}
}
