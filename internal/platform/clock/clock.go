// Package clock provides cluster time: a wall-clock anchor that advances with
// the monotonic clock, so that a clock step cannot move a published time.
package clock

import (
	"os"
	"slices"
	"strings"
	"time"
)

// offsetFileVariable names a file whose Go duration is added to the wall clock.
// Fault tests use it to step the clock of one process.
const offsetFileVariable = "GOSSIPMAP_CLOCK_OFFSET_FILE"

// ConvertToWall returns the wall-clock time of a time.Now reading, in UTC.
func ConvertToWall(now time.Time) time.Time {
	wall := now.Round(0).UTC()
	if path := os.Getenv(offsetFileVariable); path != "" {
		content, _ := os.ReadFile(path) // a missing or empty file is a zero offset
		offset, _ := time.ParseDuration(strings.TrimSpace(string(content)))
		wall = wall.Add(offset)
	}
	return wall
}

// Anchor maps this process's monotonic clock to cluster time.
type Anchor struct {
	// Local is a time.Now reading, and Cluster the cluster time of that moment.
	Local, Cluster time.Time
}

// NewAnchor returns an anchor at the current wall-clock time.
func NewAnchor() Anchor {
	now := time.Now()
	return Anchor{Local: now, Cluster: ConvertToWall(now)}
}

// Convert returns the cluster time of a time.Now reading.
func (a Anchor) Convert(local time.Time) time.Time { return a.Cluster.Add(local.Sub(a.Local)) }

// ConvertToLocal is the inverse of Convert.
func (a Anchor) ConvertToLocal(cluster time.Time) time.Time {
	return a.Local.Add(cluster.Sub(a.Cluster))
}

// GetMedian returns the median of times, or fallback if times is empty.
func GetMedian(times []time.Time, fallback time.Time) time.Time {
	if len(times) == 0 {
		return fallback
	}
	return slices.SortedFunc(slices.Values(times), time.Time.Compare)[len(times)/2]
}

// GetLater returns the later of two times.
func GetLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
