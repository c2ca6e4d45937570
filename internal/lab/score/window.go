package score

import (
	"slices"
	"time"

	"gossipmap/internal/lab/truth"
	"gossipmap/snapshot"
)

// clockTolerance is the permitted difference between cluster time and the truth's clock.
const clockTolerance = time.Second

// Period is when a client requested a sweep and saw its end, on the truth's clock.
type Period struct {
	RequestedAt snapshot.Time `json:"requested_at,omitzero"`
	EndedAt     snapshot.Time `json:"ended_at,omitzero"`
}

// checkWindow compares the window with times that the mapper does not control. Every
// other condition selects its part of the truth by the window.
func (r *Report) checkWindow(window snapshot.Window, history *truth.Truth, period Period) {
	if window.Start > window.Instant || window.Instant > window.End {
		r.WindowErrors.addViolation("instant %s is outside [%s, %s]", window.Instant, window.Start, window.End)
	}
	latestStart := window.Start.Time().Add(clockTolerance)
	if len(history.Links) > 0 && !slices.ContainsFunc(history.Links, func(link truth.Link) bool { return link.Up.Before(latestStart) }) {
		r.WindowErrors.addViolation("start %s precedes the start of the network", window.Start)
	}
	if period == (Period{}) {
		return
	}
	if latestStart.Before(period.RequestedAt.Time()) {
		r.WindowErrors.addViolation("start %s precedes the sweep's request at %s", window.Start, period.RequestedAt)
	}
	if window.End.Time().Sub(period.EndedAt.Time()) > clockTolerance {
		r.WindowErrors.addViolation("end %s follows the snapshot's publication at %s", window.End, period.EndedAt)
	}
}
