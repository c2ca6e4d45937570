// Package membership describes the members of the replicated store. It imports neither
// Raft nor Pebble, so that clients can use it.
package membership

import "time"

// WaitRemedy ends the errors and warnings of a member that waits for others.
const WaitRemedy = "start them, or correct their addresses in --members; if one is lost, start a coordinator with its name and an empty data directory, " +
	"or restart this member once with --trust-disk if its disk was never restored, copied or damaged"

// DivergenceRemedy ends the error of a member whose data differs from that of the others.
const DivergenceRemedy = "every copy is kept; choose the one to continue with, stop all members that have another, " +
	"move their data directories away, and start them empty"

// Status is one member's view of the cluster.
type Status struct {
	Name string `json:"name"`
	// Leader is the leader's name, or "" if none is known.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// CaughtUp is true once the member has applied everything that was committed
	// before it started, and a majority has the same data.
	CaughtUp bool `json:"caught_up"`
	// Diverged is true while the member serves nothing, because its data differs from
	// another member's and no majority agrees with it.
	Diverged bool `json:"diverged,omitempty"`
	// WaitingFor lists the members whose reports the restart rule still needs.
	WaitingFor   []string `json:"waiting_for,omitempty"`
	DiskFull     bool     `json:"disk_full"`
	AppliedIndex uint64   `json:"applied_index"`
	// CompactedIndex is the index of the last entry that was deleted from the log.
	CompactedIndex uint64   `json:"compacted_index"`
	Members        []Member `json:"members"`
	// Disk is set only in responses of the API.
	Disk *DiskForecast `json:"disk,omitempty"`
}

// DiskForecast extrapolates the growth of one member's store.
type DiskForecast struct {
	FreeBytes uint64 `json:"free_bytes"`
	// GrowthBytesPerDay counts what is kept forever.
	GrowthBytesPerDay uint64 `json:"growth_bytes_per_day"`
	// DaysUntilFull also counts the observations, until they cover the retention period. It is nil if the store does not grow.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
}

// Member describes a member as seen by the one that reports it.
type Member struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	Connected bool   `json:"connected"`
	// DisconnectedSince is when the reporting member lost the connection, or first failed to connect.
	DisconnectedSince time.Time `json:"disconnected_since,omitzero"`
	// DataDiffers is true if this member and the reporting one have different data at the same log index.
	DataDiffers bool `json:"data_differs,omitempty"`
}
