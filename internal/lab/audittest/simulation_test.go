package audittest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
)

const maxSeedCount = 60

// simulateSeed runs the scenario in document without the wait for reused channels, unless options.MapperFlags asks for it.
func simulateSeed(t *testing.T, document string, seed uint64, options simulator.Options) *simulator.Result {
	t.Helper()
	config, err := scenario.Parse([]byte(document), "")
	require.NoError(t, err)
	config.Seed, options.MapperFlags = seed, append([]string{"--reused-channels=false"}, options.MapperFlags...)
	result, err := simulator.Run(t.Context(), config, options)
	require.NoError(t, err)
	return result
}

// findSymptom returns the result of the first of maxSeedCount seeds that satisfies hasSymptom, or else that of the last.
func findSymptom(t *testing.T, document string, options simulator.Options, hasSymptom func(*simulator.Result) bool) (result *simulator.Result, isFound bool) {
	t.Helper()
	for seed := uint64(0); seed < maxSeedCount && !isFound; seed++ {
		result = simulateSeed(t, document, seed, options)
		isFound = hasSymptom(result)
	}
	return result, isFound
}
