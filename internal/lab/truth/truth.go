// Package truth defines what the emulator and the simulator report to the
// scorer alone: the history of peers and links, and the flood counters.
package truth

import "time"

// Kind is the behavior of a peer.
type Kind string

// The kinds of peer.
const (
	KindNormal Kind = "normal"
	// KindUnreachable relays, but refuses probers and is not in the directory.
	KindUnreachable Kind = "unreachable"
	// KindSilent accepts connections and messages, but relays nothing.
	KindSilent Kind = "silent"
)

// Truth is the history of a network.
type Truth struct {
	Peers []Peer
	Links []Link
}

// Peer is the lifetime of one peer.
type Peer struct {
	ID     string
	Region string
	Kind   Kind
	// Joined is zero for an initial peer, and Left for a peer that has not left.
	Joined, Left time.Time
	// Delisted is when a reachable peer became KindUnreachable, or zero.
	Delisted time.Time
	// Aliases are the further IDs under which the directory lists the peer. Links use ID.
	Aliases []string
	// Rules is zero in a file that does not state them.
	Rules Rules
	// Outages is ordered by time.
	Outages []Outage
}

// Outage is a period in which a peer had no connection. End is zero if it has not ended, and can follow Peer.Left.
type Outage struct{ Start, End time.Time }

// Rules are the values that a peer applies to what it receives.
type Rules struct {
	FloodLimit         int `json:"flood_limit"`
	ReplaceBumpPercent int `json:"replace_bump_percent"`
	// ChannelExpirySeconds is 0 if channels never expire.
	ChannelExpirySeconds  float64 `json:"channel_expiry_seconds"`
	IgnoreDurationSeconds float64 `json:"ignore_duration_seconds"`
	PoolSize              int     `json:"pool_size"`
}

// Link is one lifetime of a link between the peers with IDs A and B.
type Link struct {
	A, B    string
	DelayMs float64
	// IsSlow is true if DelayMs includes the slow-link term.
	IsSlow bool
	// Down is zero for a link that is still open.
	Up, Down time.Time
}

// IsAliveThroughout reports whether the link existed from start to end.
func (l *Link) IsAliveThroughout(start, end time.Time) bool {
	return !l.Up.After(start) && (l.Down.IsZero() || l.Down.After(end))
}

// Counters is the "network" object of report.json. A rate is a number of marked
// messages in a sliding second, dropped messages included.
type Counters struct {
	// FloodDrops counts dropped marked messages and dropped query frames.
	FloodDrops         int `json:"flood_drops"`
	FloodDisconnects   int `json:"flood_disconnects"`
	PeakConnectionRate int `json:"peak_connection_rate"`
	// PeakInjectionRate is the peak over all prober connections of one peer together.
	PeakInjectionRate int `json:"peak_injection_rate"`
	// FloodLimit is the limit of a peer without a class.
	FloodLimit int     `json:"flood_limit"`
	LagP99Ms   float64 `json:"lag_p99_ms"`
	// LinkFloodDrops is the part of FloodDrops on links between peers.
	LinkFloodDrops int `json:"link_flood_drops"`
	// ExemptFloodDrops is the part of FloodDrops in exempt seconds. In each sweep, a peer whose
	// limit is lower than the mapper was told has one such second on its prober connections and,
	// if it is hidden, two on all its links together. They cover only marked messages.
	ExemptFloodDrops  int `json:"exempt_flood_drops"`
	ExemptSecondCount int `json:"exempt_second_count"`
	// PeakConnectionExcess and PeakInjectionExcess are the most by which each rate
	// exceeded the receiving peer's own limit outside exempt seconds.
	PeakConnectionExcess int `json:"peak_connection_excess"`
	PeakInjectionExcess  int `json:"peak_injection_excess"`
	// MessageCount counts the marked messages that arrived at peers, and
	// InjectedMessageCount those of them that probers sent.
	MessageCount         int64 `json:"message_count"`
	InjectedMessageCount int64 `json:"injected_message_count"`
}

// Merge adds the counters of another part of the network. LagP99Ms becomes the
// larger of the two, which is an upper bound of the joint percentile.
func (c *Counters) Merge(other Counters) {
	c.FloodDrops += other.FloodDrops
	c.FloodDisconnects += other.FloodDisconnects
	c.PeakConnectionRate = max(c.PeakConnectionRate, other.PeakConnectionRate)
	c.PeakInjectionRate = max(c.PeakInjectionRate, other.PeakInjectionRate)
	c.FloodLimit = max(c.FloodLimit, other.FloodLimit)
	c.LagP99Ms = max(c.LagP99Ms, other.LagP99Ms)
	c.LinkFloodDrops += other.LinkFloodDrops
	c.ExemptFloodDrops += other.ExemptFloodDrops
	c.ExemptSecondCount += other.ExemptSecondCount
	c.PeakConnectionExcess = max(c.PeakConnectionExcess, other.PeakConnectionExcess)
	c.PeakInjectionExcess = max(c.PeakInjectionExcess, other.PeakInjectionExcess)
	c.MessageCount += other.MessageCount
	c.InjectedMessageCount += other.InjectedMessageCount
}
