package host

import "time"

func (c *proberConnection) isStalled() bool {
	_, isStalled := c.host.stalled[c.proberName]
	return isStalled
}

// addToBacklog runs deliver when the stalled prober resumes.
func (c *proberConnection) addToBacklog(deliver action) {
	if c.backlog = append(c.backlog, deliver); len(c.backlog) == 1 {
		c.host.stalled[c.proberName] = append(c.host.stalled[c.proberName], c)
	}
}

// setStalledProbers replaces the set of stalled probers, and delivers the whole
// backlog of each resumed one at the time at.
func (h *host) setStalledProbers(names []string, at time.Duration) {
	previous := h.stalled
	h.stalled = make(map[string][]*proberConnection, len(names))
	for _, name := range names {
		h.stalled[name] = previous[name]
		delete(previous, name)
	}
	for _, connections := range previous {
		for _, c := range connections {
			for _, deliver := range c.backlog {
				deliver(at)
			}
			c.backlog = nil
		}
	}
}
