package query

import (
	"fmt"
	"net/url"
	"strings"
	"time"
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

// Contains reports whether t is in p.
func (p Period) Contains(t time.Time) bool { return p.Overlaps(t, t) }

// Overlaps reports whether p has a time from earliest to latest. It ignores fractions of a
// second at the end of p unless until has one, because lists print whole seconds.
func (p Period) Overlaps(earliest, latest time.Time) bool {
	if !p.hasUntilFraction {
		earliest = earliest.Truncate(time.Second)
	}
	return !latest.Before(p.since) && (p.until.IsZero() || !earliest.After(p.until))
}

// FormatParameters returns the query parameters since and until from which ParsePeriod gives p.
func (p Period) FormatParameters() url.Values {
	parameters, untilLayout := url.Values{}, time.RFC3339
	if p.hasUntilFraction {
		untilLayout = "2006-01-02T15:04:05.000000000Z07:00"
	}
	if !p.since.IsZero() {
		parameters.Set("since", p.since.Format(time.RFC3339Nano))
	}
	if !p.until.IsZero() {
		parameters.Set("until", p.until.Format(untilLayout))
	}
	return parameters
}
