package receipt

import (
	"testing"

	"gossipmap/internal/platform/knownbug"
)

// In 6 of the first 1,000 seeds, no leading end pushes its version over a slow link.
func TestKnownBugSlowParallelPathsPassAsLink(t *testing.T) {
	isPublished := publishesSlowParallelPaths(434)
	knownbug.RequireSymptom(t, "geth-9", isPublished, "the map has the false link: %t", isPublished)
}
