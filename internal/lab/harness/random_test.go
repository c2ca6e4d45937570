package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/budget"
)

func TestGeneratedScenariosAreValidRepeatableAndVaried(t *testing.T) {
	models, actions := map[scenario.Model]bool{}, map[scenario.Action]bool{}
	targets, floodLimits := map[scenario.Target]bool{}, map[int]bool{}
	for seed := range uint64(300) {
		generated := GenerateScenario(seed)
		document, err := generated.Encode()
		require.NoError(t, err)
		parsed, err := scenario.Parse(document, ".")
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, GenerateScenario(seed), parsed)
		_, err = network.New(parsed)
		require.NoError(t, err, "seed %d", seed)

		models[generated.Network.Topology.Model], floodLimits[generated.Network.FloodLimit] = true, true
		for _, fault := range generated.Faults {
			actions[fault.Action], targets[fault.Target] = true, true
			require.False(t, removesCoordinator(fault), "seed %d", seed)
		}
	}
	require.Len(t, models, 4)
	require.Len(t, actions, 7)
	require.Len(t, targets, 5+scenario.RegionCount)
	require.Contains(t, floodLimits, budget.MinLimit)
}

func TestEveryGeneratorGivesValidScenarios(t *testing.T) {
	for name, generateScenario := range Generators {
		for seed := range uint64(300) {
			require.NoError(t, generateScenario(seed).Validate(), "%s, seed %d", name, seed)
		}
	}
}

func TestIrregularScenariosAreValidRepeatableAndVaried(t *testing.T) {
	var documents []byte
	for seed := range uint64(200) {
		document, err := GenerateIrregularScenario(seed).Encode()
		require.NoError(t, err)
		parsed, err := scenario.Parse(document, ".")
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, GenerateIrregularScenario(seed), parsed)
		_, err = network.New(parsed)
		require.NoError(t, err, "seed %d", seed)
		require.Less(t, *parsed.Faults[0].At, calibrationTime)
		require.GreaterOrEqual(t, parsed.GetMapperRules().FloodLimit, budget.MinLimit)
		documents = append(documents, document...)
	}
	for _, expected := range []string{
		"channel_expiry: 0s", "jitter: 50ms", "share: 0.4", "dead_fraction: 0.6", "alias_fraction: 0.2", "delisted_per_hour: 0.5", "unreachable_fraction: 0.2",
	} {
		require.Contains(t, string(documents), expected)
	}
}
