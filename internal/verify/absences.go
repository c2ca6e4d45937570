package verify

import (
	"sync"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// taskRowCount is the number of rows of an absenceTable that one goroutine updates.
const taskRowCount = 4096

// absenceTable holds, for each peer, itself and the peers with which no layer showed it absent.
type absenceTable []pairs.Set

func newAbsenceTable(peerCount int) absenceTable {
	table := make(absenceTable, peerCount)
	for peer := range table {
		table[peer] = pairs.NewFullSet(peerCount)
	}
	return table
}

// addLayers records the absences of one batch. It loads each row into the CPU cache once.
func (t absenceTable) addLayers(layers []*layer) {
	coverages := make([]*pairs.Coverage, len(layers))
	for index, l := range layers {
		coverages[index] = pairs.NewCoverage(l.unreplacedSinks, l.echoedSources, l.levels)
	}
	var workers sync.WaitGroup
	for first := 0; first < len(t); first += taskRowCount {
		workers.Go(func() {
			for peer := first; peer < min(first+taskRowCount, len(t)); peer++ {
				for _, coverage := range coverages {
					clearBits(t[peer], coverage.GetPartners(measurement.PeerIndex(peer)))
				}
			}
		})
	}
	workers.Wait()
}

// clearBits is pairs.Set.Subtract without the count. mask must not be longer than row.
func clearBits(row, mask pairs.Set) {
	row = row[:len(mask)]
	for index, word := range mask {
		row[index] &^= word
	}
}
