package verify

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// openRecheck is a cited rechecked star with holders that no batch released after
// checkedAt has shown absent with its sink yet.
type openRecheck struct {
	citation
	checkedAt time.Time
	holders   []measurement.PeerIndex
}

func (c *checker) addRecheck(cited citation, checkedAt time.Time, holders []measurement.PeerIndex) {
	others := slices.DeleteFunc(slices.Clone(holders), func(holder measurement.PeerIndex) bool { return holder == cited.sink })
	if len(others) > 0 {
		c.openRechecks = append(c.openRechecks, &openRecheck{cited, checkedAt, others})
	}
}

func (c *checker) advanceRechecks(settled pendingBatch) {
	c.openRechecks = slices.DeleteFunc(c.openRechecks, func(star *openRecheck) bool {
		if !settled.releasedAt.After(star.checkedAt) {
			return false
		}
		for _, l := range settled.layers {
			if l.unreplacedSinks.Contains(star.sink) || l.echoedSources.Contains(star.sink) {
				star.holders = slices.DeleteFunc(star.holders, func(holder measurement.PeerIndex) bool {
					return l.showsAbsence(holder, star.sink) || l.showsAbsence(star.sink, holder)
				})
			}
		}
		return len(star.holders) == 0
	})
}

func (c *checker) checkRechecks() error {
	if len(c.openRechecks) == 0 {
		return nil
	}
	star := c.openRechecks[0]
	return star.annotateError(fmt.Errorf("no later batch shows the sink absent with holder %q", c.getPeerID(star.holders[0])))
}
