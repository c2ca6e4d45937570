package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// Period is a closed interval of time. A zero end is open.
type Period struct {
	since, until time.Time
	// hasUntilFraction is true if the text of until has a fraction of a second.
	hasUntilFraction bool
}

// ParsePeriod takes RFC 3339 times, dates in UTC, or empty texts. The period includes the whole of a date.
func ParsePeriod(since, until string) (period Period, err error) {
	if period.since, err = parseTime("since", since, 0); err != nil {
		return period, err
	}
	if period.until, err = parseTime("until", until, 24*time.Hour-time.Nanosecond); err != nil {
		return period, err
	}
	period.hasUntilFraction = strings.ContainsAny(until, ".,")
	if until != "" && period.until.Before(period.since) {
		return period, fmt.Errorf("since %q is after until %q", since, until)
	}
	return period, nil
}

func parseTime(parameterName, text string, defaultTimeOfDay time.Duration) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date.Add(defaultTimeOfDay), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" {
		return parsed, fmt.Errorf("%s %q is not a date such as 2027-01-31 or a time such as 2027-01-31T18:00:00Z", parameterName, text)
	}
	return parsed, nil
}

// Contains ignores fractions of a second at the end of p unless until has one, because lists print whole seconds.
func (p Period) Contains(t time.Time) bool {
	if t.Before(p.since) {
		return false
	}
	if !p.hasUntilFraction {
		t = t.Truncate(time.Second)
	}
	return p.until.IsZero() || !t.After(p.until)
}

// SelectManifests returns the manifests whose instant is in p. The result is not nil.
func (p Period) SelectManifests(manifests []snapshot.Manifest) []snapshot.Manifest {
	return slices.DeleteFunc(append([]snapshot.Manifest{}, manifests...), func(m snapshot.Manifest) bool { return !p.Contains(m.Window.Instant.Time()) })
}

// SelectSweeps returns the sweeps that started in p. The result is not nil.
func (p Period) SelectSweeps(sweeps []measurement.Sweep) []measurement.Sweep {
	return slices.DeleteFunc(append([]measurement.Sweep{}, sweeps...), func(s measurement.Sweep) bool { return !p.Contains(s.StartedAt) })
}
