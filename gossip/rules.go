package gossip

import "time"

// Limits that every peer enforces. docs/network-rules.md describes each one.
const (
	FloodWindow          = time.Second
	MaxStagedPerChannel  = 64
	MaxHeldMessages      = 4096
	ChannelExpiry        = 60 * time.Second
	MaxProberConnections = 4
	IdleTimeout          = 30 * time.Second
	MaxVersionsPerQuery  = 64
	QueryFrameLimit      = 20 // Ping and Has frames per FloodWindow on one connection
)

// Rules are the public parameters that differ between networks.
type Rules struct {
	// FloodLimit is the number of marked messages that a peer accepts on one
	// connection in any FloodWindow.
	FloodLimit int `json:"flood_limit"`
	// ReplaceBumpPercent is the rank increase that a replacement requires.
	ReplaceBumpPercent int `json:"replace_bump_percent"`
}

// CanReplace reports whether a version of newRank replaces one of heldRank.
func (r Rules) CanReplace(newRank, heldRank uint32) bool {
	return uint64(newRank)*100 >= uint64(heldRank)*uint64(100+r.ReplaceBumpPercent)
}
