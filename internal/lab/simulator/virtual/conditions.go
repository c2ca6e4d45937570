package virtual

import "time"

// SetJitter changes the mean jitter of all later frames.
func (n *Network) SetJitter(jitter time.Duration) { n.config.Delay.Jitter = jitter }

// InterruptLink closes an open link, and links its peers again after duration, with the same delay.
// It requires a scenario without churn.
func (n *Network) InterruptLink(linkIndex int, duration time.Duration) {
	link := n.history.Links[linkIndex]
	n.history.RecordDisconnect(link.Index, n.now)
	n.removeLink(link)
	n.ScheduleAfter(duration, func() {
		link.Index, link.Up = int32(len(n.history.Links)), n.now
		n.history.Links = append(n.history.Links, link)
		n.openLink(link)
	})
}
