package plan

import (
	"iter"
	"math/bits"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// backlog holds the undecided pairs that no planned layer is expected to decide.
type backlog struct {
	rows []backlogRow
	// isTail is true if so few pairs are left that the rows are complete and priced.
	isTail bool
}

// backlogRow holds the nonzero words of one peer's row of the pair matrix. A
// long row is sampled, so that planning time is linear in the number of peers.
type backlogRow struct {
	words   []uint64
	indexes []int32
	priced  []pricedPair
	// scale is the number of pairs that one sampled pair represents.
	scale float32
	// pairCount estimates the number of pairs in the whole row.
	pairCount float32
}

// loadPairs replaces the backlog with the undecided pairs of b's usable peers, less
// the presumed links and the pairs that the plans in flight will probably decide.
func (l *backlog) loadPairs(b *batch, likelyHit pairs.Set) {
	l.clearRows(b.peerCount)
	pairCount := b.Table.CountUndecidedWithin(b.usable) + int64(len(b.Doubtful))
	if l.isTail = float64(pairCount) <= max(tailPairCount, float64(len(b.neighbors))); !b.Discover || pairCount == 0 {
		return
	}
	inFlight, sampleOffset := b.predictInFlight(likelyHit), b.random.IntN(b.peerCount)
	splitRange(b.peerCount, func(first, end int) {
		var tested []pairs.Set
		presumed, buffer := pairs.NewSet(b.peerCount), pairs.NewSet(b.peerCount)
		for peer := peerIndex(first); int(peer) < end; peer++ {
			if !b.usable.Contains(peer) || b.Table.GetUndecidedCount(peer)+len(b.doubtful[peer]) == 0 {
				continue
			}
			tested = append(tested[:0], presumed)
			for _, layer := range inFlight {
				if partners := layer.GetPartners(peer); partners != nil {
					tested = append(tested, partners)
				}
			}
			for _, neighbor := range b.presumed[peer] {
				presumed.Add(neighbor)
			}
			firstIndex := (sampleOffset + int(peer)) % len(b.usable)
			l.rows[peer].samplePairs(b, b.listOpenWords(peer, firstIndex, buffer), tested, firstIndex, l.isTail)
			for _, neighbor := range b.presumed[peer] {
				presumed.Remove(neighbor)
			}
		}
	})
}

// clearRows empties the backlog. The rows share two arrays, which the planner
// reads in order many times for each layer.
func (l *backlog) clearRows(peerCount int) {
	addedCount := peerCount - len(l.rows)
	words, indexes := make([]uint64, addedCount*sampleWordLimit), make([]int32, addedCount*sampleWordLimit)
	for index := range addedCount {
		first, end := index*sampleWordLimit, (index+1)*sampleWordLimit
		l.rows = append(l.rows, backlogRow{words: words[first:end:end], indexes: indexes[first:end:end]})
	}
	for peer, row := range l.rows {
		l.rows[peer] = backlogRow{words: row.words[:0], indexes: row.indexes[:0], priced: row.priced[:0]}
	}
}

// listOpenWords is Table.UndecidedWords with the doubtful pairs. It may overwrite buffer.
func (b *batch) listOpenWords(peer peerIndex, firstIndex int, buffer pairs.Set) iter.Seq2[int, uint64] {
	if len(b.doubtful[peer]) == 0 {
		return b.Table.UndecidedWords(peer, firstIndex)
	}
	clear(buffer)
	for index, word := range b.Table.UndecidedWords(peer, 0) {
		buffer[index] = word
	}
	for _, partner := range b.doubtful[peer] {
		buffer.Add(partner)
	}
	return func(yield func(int, uint64) bool) {
		for offset := range buffer {
			if index := (firstIndex + offset) % len(buffer); buffer[index] != 0 && !yield(index, buffer[index]) {
				return
			}
		}
	}
}

// samplePairs reads words, which run cyclically from firstIndex, until the sample is full.
func (r *backlogRow) samplePairs(b *batch, words iter.Seq2[int, uint64], tested []pairs.Set, firstIndex int, isComplete bool) {
	wordCount := len(b.usable)
	readCount, scannedCount, pairCount := wordCount, 0, 0
	for index, word := range words {
		if word &= b.usable[index]; word == 0 { // dead entries keep every word undecided
			continue
		}
		for _, partners := range tested {
			if word &^= partners[index]; word == 0 {
				break
			}
		}
		if word != 0 {
			r.words, r.indexes, pairCount = append(r.words, word), append(r.indexes, int32(index)), pairCount+bits.OnesCount64(word)
		}
		if scannedCount++; !isComplete && (scannedCount == scanWordLimit || len(r.words) == sampleWordLimit || pairCount >= samplePairLimit) {
			readCount = (index-firstIndex+wordCount)%wordCount + 1
			break
		}
	}
	r.scale = float32(wordCount) / float32(readCount)
	r.pairCount = r.scale * float32(pairCount)
}

// dropIdleSources turns into blockers the sources of layer that serve no target and
// test no backlog pair. They could only hit a sink through an unknown link. In discovery, a pair with
// the sink of a target counts too: its marker either finds a link or becomes overdue.
func (l *backlog) dropIdleSources(layer *measurement.Layer, isDiscovery bool) {
	isNeeded := make([]bool, len(l.rows))
	for _, target := range layer.Targets {
		isNeeded[target.Source] = true
	}
	sinks, levels := findDiscoverySinks(len(l.rows), layer), layer.GetLevels(len(l.rows))
	if isDiscovery {
		sinks = pairs.NewSet(len(l.rows), layer.Sinks...)
	}
	splitRange(len(layer.Sources), func(first, end int) {
		for _, source := range layer.Sources[first:end] {
			row := &l.rows[source]
			isSampled := row.scale > 1 && len(layer.Targets) < len(layer.Sinks)
			isNeeded[source] = isNeeded[source] || isSampled || row.hasPairUpTo(levels[source], sinks, levels)
		}
	})
	keepSources(layer, func(source peerIndex) bool { return isNeeded[source] })
}

func keepSources(layer *measurement.Layer, isNeeded func(peerIndex) bool) {
	keptCount := 0
	for index, source := range layer.Sources {
		if isNeeded(source) {
			layer.Sources[keptCount], layer.SourceLevels[keptCount] = source, layer.SourceLevels[index]
			keptCount++
		}
	}
	layer.Sources, layer.SourceLevels = layer.Sources[:keptCount], layer.SourceLevels[:keptCount]
}

// removeLayer removes the pairs that layer decides if the sinks in likelyHit are hit.
func (l *backlog) removeLayer(layer *measurement.Layer, likelyHit pairs.Set) {
	if len(layer.Targets) == len(layer.Sinks) {
		return
	}
	decided := predictCoverage(len(l.rows), layer, likelyHit)
	splitRange(len(l.rows), func(first, end int) {
		for peer := first; peer < end; peer++ {
			if partners := decided.GetPartners(peerIndex(peer)); partners != nil {
				l.rows[peer].removePairs(partners)
			}
		}
	})
}

func (r *backlogRow) removePairs(partners pairs.Set) {
	r.priced = slices.DeleteFunc(r.priced, func(pair pricedPair) bool { return partners.Contains(pair.partner) })
	pairCount := 0
	for position, index := range r.indexes {
		r.words[position] &^= partners[index]
		pairCount += bits.OnesCount64(r.words[position])
	}
	r.pairCount = r.scale * float32(pairCount)
}

// hasPairUpTo reports whether the row has a pair with one of sinks at maxLevel or below.
func (r *backlogRow) hasPairUpTo(maxLevel uint8, sinks pairs.Set, levels []uint8) bool {
	for position, index := range r.indexes {
		for word := r.words[position] & sinks[index]; word != 0; word &= word - 1 {
			if levels[int(index)*64+bits.TrailingZeros64(word)] <= maxLevel {
				return true
			}
		}
	}
	return false
}

// countPairsWithEach estimates the number of the row's pairs with each of two sets of equal
// length. It is the planner's innermost loop.
func (r *backlogRow) countPairsWithEach(first, second pairs.Set) (firstCount, secondCount float32) {
	var firstSum, secondSum int
	words, second := r.words[:len(r.indexes)], second[:len(first)]
	for position, index := range r.indexes {
		firstSum += bits.OnesCount64(words[position] & first[index])
		secondSum += bits.OnesCount64(words[position] & second[index])
	}
	return r.scale * float32(firstSum), r.scale * float32(secondSum)
}

// countPairs estimates the number of pairs in the backlog.
func (l *backlog) countPairs() float64 {
	endCount := 0.0
	for index := range l.rows {
		endCount += float64(l.rows[index].pairCount)
	}
	return endCount / 2
}
