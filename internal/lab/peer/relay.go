package peer

import (
	"slices"

	"gossipmap/gossip"
)

// Relay is what a peer sends as the result of one frame. Its slices are never
// reused, so the caller may retain and share them, but must not modify them.
type Relay struct {
	// Messages is the frame for a connection that sent none of these versions. It
	// is empty if the peer relays nothing.
	Messages []gossip.Message
	// exclusions is ordered by start.
	exclusions []exclusion
}

// exclusion states that connection sent the versions Messages[start:end].
type exclusion struct {
	connection ConnectionID
	start, end int32
}

// SelectMessages returns the frame for connection: Messages without the versions
// that it sent. No frame is sent if the result is empty.
func (r *Relay) SelectMessages(connection ConnectionID) []gossip.Message {
	selected := r.Messages
	for _, excluded := range slices.Backward(r.exclusions) {
		switch {
		case excluded.connection != connection:
		case int(excluded.end) == len(selected):
			selected = selected[:excluded.start]
		case excluded.start == 0:
			selected = selected[excluded.end:]
		default:
			selected = slices.Concat(selected[:excluded.start], selected[excluded.end:])
		}
	}
	return selected
}

func (r *Relay) excludeLastMessage(connection ConnectionID) {
	end := int32(len(r.Messages))
	if count := len(r.exclusions); count == 0 {
		r.exclusions = make([]exclusion, 0, 2) // the sender of a release and the sender of the staged versions
	} else if last := &r.exclusions[count-1]; last.connection == connection && last.end == end-1 {
		last.end = end
		return
	}
	r.exclusions = append(r.exclusions, exclusion{connection, end - 1, end})
}
