package peer

import (
	"fmt"
	"maps"
	"time"

	"gossipmap/gossip"
)

// BanDuration is how long a peer refuses a sender that it disconnected for flooding.
const BanDuration = 10 * time.Minute

// Gate decides which connections one peer accepts. The zero value has no
// connection and no ban.
type Gate struct {
	proberCount int
	bannedUntil map[string]time.Duration
}

// AdmitProber reserves a prober connection, or returns the reason for refusing it.
func (g *Gate) AdmitProber(now time.Duration, sender string) error {
	if g.IsBanned(now, sender) {
		return fmt.Errorf("sender %q exceeded the flood limit and is refused for another %v",
			sender, (g.bannedUntil[sender] - now).Round(time.Second))
	}
	if g.proberCount >= gossip.MaxProberConnections {
		return fmt.Errorf("the peer has reached its limit of %d prober connections", gossip.MaxProberConnections)
	}
	g.proberCount++
	return nil
}

// ReleaseProber frees the reservation of a closed prober connection.
func (g *Gate) ReleaseProber() { g.proberCount-- }

// Ban refuses the prober with the name sender for BanDuration.
func (g *Gate) Ban(now time.Duration, sender string) {
	if g.bannedUntil == nil {
		g.bannedUntil = map[string]time.Duration{}
	}
	maps.DeleteFunc(g.bannedUntil, func(_ string, until time.Duration) bool { return until <= now })
	g.bannedUntil[sender] = now + BanDuration
}

// IsBanned reports whether the peer refuses sender.
func (g *Gate) IsBanned(now time.Duration, sender string) bool { return now < g.bannedUntil[sender] }

// BanPeer refuses links to the peer with the given index for BanDuration.
func (g *Gate) BanPeer(now time.Duration, index int32) { g.Ban(now, formatPeerName(index)) }

// IsPeerBanned reports whether the peer refuses a link to the peer with the given index.
func (g *Gate) IsPeerBanned(now time.Duration, index int32) bool {
	return len(g.bannedUntil) > 0 && g.IsBanned(now, formatPeerName(index))
}

func formatPeerName(index int32) string { return fmt.Sprint("peer ", index) }
