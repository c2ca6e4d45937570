package plan

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// The names that New accepts.
const (
	// NameAdaptive is the default planner.
	NameAdaptive = "adaptive"
	// NameSinglePair tests one pair in each layer, as TopoShot does.
	NameSinglePair = "single-pair"
	// NameSingleSink tests one sink against all other peers in each layer.
	NameSingleSink = "single-sink"
	// NameRandomGroups draws roles at random. A suffix, as in "random-groups:6:3", sets
	// the percentages of sources and of sinks.
	NameRandomGroups = "random-groups"
)

// defaultGroupPercentages are the best measured for a mean degree of 17.
const defaultGroupPercentages = "4:4"

// New returns the named planner for one sweep. The empty name selects the default.
// Equal seeds and requests give equal plans.
func New(name string, seed uint64) (Planner, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	if percentages, found := strings.CutPrefix(name, NameRandomGroups+":"); found {
		return newRandomGroupPlanner(percentages, random)
	}
	switch name {
	case "", NameAdaptive:
		return &adaptivePlanner{random: random}, nil
	case NameSinglePair, NameSingleSink:
		return &singleSinkPlanner{random: random, singleSource: name == NameSinglePair}, nil
	case NameRandomGroups:
		return newRandomGroupPlanner(defaultGroupPercentages, random)
	default:
		return nil, fmt.Errorf("unknown planner %q, expected %s, %s, %s or %s", name, NameAdaptive, NameSinglePair, NameSingleSink, NameRandomGroups)
	}
}

func newRandomGroupPlanner(percentages string, random *rand.Rand) (Planner, error) {
	sourceText, sinkText, _ := strings.Cut(percentages, ":")
	sourcePercent, sourceErr := strconv.ParseFloat(sourceText, 64)
	sinkPercent, sinkErr := strconv.ParseFloat(sinkText, 64)
	if isInRange := sourcePercent > 0 && sinkPercent > 0 && sourcePercent+sinkPercent <= 100; sourceErr != nil || sinkErr != nil || !isInRange {
		return nil, fmt.Errorf("planner %s has percentages %q, expected SOURCES:SINKS, both positive and at most 100 in sum", NameRandomGroups, percentages)
	}
	return &randomGroupPlanner{prover: adaptivePlanner{random: random}, sourceShare: sourcePercent / 100, sinkShare: sinkPercent / 100}, nil
}
