package devp2p

import (
	"errors"
	"maps"
	"sync"
	"time"
)

// redialInterval is how long a node refuses an address outside its LAN after a connection from it.
const redialInterval = 30 * time.Second

// errKeyExchange is how that refusal shows: the node closes the socket without an answer.
var errKeyExchange = errors.New("key exchange failed")

// dialThrottle stops dialing a node that enforces redialInterval until that has passed. The
// first attempt is always made, because only the node knows whether the prober is in its LAN.
type dialThrottle struct {
	mutex    sync.Mutex
	entries  map[string]throttleEntry
	prunedAt time.Time
}

type throttleEntry struct {
	expiresAt  time.Time
	isEnforced bool
}

func (t *dialThrottle) getWait(address string, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[address]; entry.isEnforced {
		return max(0, entry.expiresAt.Sub(now))
	}
	return 0
}

func (t *dialThrottle) recordHandshake(address string, err error, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]throttleEntry{}
	}
	if now.Sub(t.prunedAt) > redialInterval {
		maps.DeleteFunc(t.entries, func(_ string, entry throttleEntry) bool { return now.After(entry.expiresAt) })
		t.prunedAt = now
	}
	if err == nil {
		t.entries[address] = throttleEntry{expiresAt: now.Add(redialInterval)}
	} else if errors.Is(err, errKeyExchange) {
		t.entries[address] = throttleEntry{expiresAt: t.entries[address].expiresAt, isEnforced: true}
	}
}
