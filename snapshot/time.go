package snapshot

import "time"

const timeTextLength = len("2006-01-02T15:04:05.000000Z")

// Time is a Unix time in microseconds. Its text form is RFC 3339 in UTC.
type Time int64

// NewTime truncates t to microseconds.
func NewTime(t time.Time) Time { return Time(t.UnixMicro()) }

// Time converts t to a time.Time in UTC.
func (t Time) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// String returns the text form of t.
func (t Time) String() string { return string(t.appendText(make([]byte, 0, timeTextLength))) }

// appendText adds the fraction itself, because package time formats only time.RFC3339 quickly.
func (t Time) appendText(text []byte) []byte {
	text = t.Time().AppendFormat(text, time.RFC3339)
	text = append(text[:len(text)-len("Z")], ".000000Z"...)
	for index, fraction := len(text)-2, t.Time().Nanosecond()/1000; fraction > 0; index, fraction = index-1, fraction/10 {
		text[index] = byte('0' + fraction%10)
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) error {
	var parsed time.Time
	err := parsed.UnmarshalText(text)
	*t = NewTime(parsed)
	return err
}
