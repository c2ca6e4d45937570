package pairing

import (
	"math/bits"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/plan"
)

const (
	// A change of a transit is a mismatch above mismatchFactor times the median change, which is 4 standard deviations of normal noise, and above minMismatch milliseconds.
	mismatchFactor, minMismatch = 6, 2
	// A batch has at most minMismatchCount mismatches, and mismatchShare of its links more. Further ones show lag, not other paths.
	minMismatchCount, mismatchShare = 3, 0.005
)

// changeShares holds the chances that the delays of two paths between the same peers differ by up to 2, 4, 8, 16 and 32 ms, and by more.
var changeShares = [...]float64{0.1, 0.1, 0.15, 0.2, 0.2, 0.25}

// unknownChange is the bucket of a link without both transits.
const unknownChange = len(changeShares)

// Transits compares each link's transit on a control channel with that on the filled channel of the same pair. The zero value has none.
type Transits struct {
	links map[[2]measurement.PeerIndex]*linkTransits
	// changes holds those of all replays, in ascending order.
	changes []float32
}

// linkTransits has its times in milliseconds.
type linkTransits struct {
	// pair and control are those of the latest probe on a control channel.
	pair    measurement.PairID
	control float32
	// change, isSlower and isMismatch describe the latest of replayCount replays.
	change               float32
	isSlower, isMismatch bool
	replayCount          uint8
	// firstDecrease is the change of the first replay, if that was faster. A retry follows the
	// instant, so it agrees with itself even if a link has opened beside an old relay since.
	firstDecrease float32
}

// AddResult takes a valid result.
func (t *Transits) AddResult(result *measurement.Result) {
	use, isPaired := result.Batch.GetPairUse()
	if !isPaired {
		return
	}
	if t.links == nil {
		t.links = map[[2]measurement.PeerIndex]*linkTransits{}
	}
	var replayed []*linkTransits
	for probe, transit := range plan.ReadTransits(result) {
		switch link := t.links[probe.Normalize()]; {
		case use.IsControl && link == nil:
			t.links[probe.Normalize()] = &linkTransits{pair: use.Pair, control: transit}
		case use.IsControl:
			link.pair, link.control = use.Pair, transit
		case link != nil && link.pair == use.Pair:
			link.change, link.isSlower, link.replayCount = max(transit-link.control, link.control-transit), transit > link.control, link.replayCount+1
			if replayed = append(replayed, link); link.replayCount == 1 && !link.isSlower {
				link.firstDecrease = link.change
			}
		}
	}
	t.markMismatches(replayed)
}

func (t *Transits) markMismatches(replayed []*linkTransits) {
	if len(replayed) == 0 {
		return
	}
	changes := make([]float32, len(replayed))
	for index, link := range replayed {
		changes[index] = link.change
	}
	slices.Sort(changes)
	t.changes = append(t.changes, changes...)
	slices.Sort(t.changes)
	threshold := max(minMismatch, mismatchFactor*t.changes[len(t.changes)/2])
	if index := len(changes) - 1 - minMismatchCount - int(mismatchShare*float64(len(changes))); index >= 0 {
		threshold = max(threshold, changes[index])
	}
	for _, link := range replayed {
		link.isMismatch = link.change > threshold
	}
}

// IsMismatch reports whether the latest replay of link took so much more or less time than its control probe that another path may have carried it.
func (t *Transits) IsMismatch(link measurement.Probe) bool {
	known := t.links[link.Normalize()]
	return known != nil && known.isMismatch
}

// IsReplaySlower reports whether the latest replay of link took longer than its control probe.
func (t *Transits) IsReplaySlower(link measurement.Probe) bool {
	known := t.links[link.Normalize()]
	return known != nil && known.isSlower
}

func (t *Transits) getChangeBucket(link measurement.Probe) int {
	if known := t.links[link.Normalize()]; known != nil && known.replayCount > 0 {
		return min(bits.Len(uint(max(known.change, known.firstDecrease)/2)), len(changeShares)-1)
	}
	return unknownChange
}

// CountReplays returns the number of times that link has had both transits.
func (t *Transits) CountReplays(link measurement.Probe) int {
	if known := t.links[link.Normalize()]; known != nil {
		return int(known.replayCount)
	}
	return 0
}
