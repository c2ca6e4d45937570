package virtual

import (
	"hash/crc32"
	"time"
)

// linkFramesPerPacket is the number of frames between peers that cost a host as much as one packet.
// Hosts multiplex those frames.
const linkFramesPerPacket = 16

// Machines describes the hardware whose queues delay the packets between probers and peers.
// The zero value has no queues.
type Machines struct {
	// Count is the number of machines. Half of them run the peers, and half the probers.
	Count int
	// PacketRate is the number of packets that one machine can send or receive in a second.
	PacketRate int
}

// machine is a FIFO queue with a constant service time. A nil machine delays nothing.
type machine struct {
	packetTime, busyUntil time.Duration
}

// SetMachines must precede the first Dial.
func (n *Network) SetMachines(machines Machines) {
	for index := 0; machines.PacketRate > 0 && index < machines.Count; index += 2 {
		packetTime := time.Second / time.Duration(machines.PacketRate)
		n.hostMachines, n.proberMachines = append(n.hostMachines, machine{packetTime: packetTime}), append(n.proberMachines, machine{packetTime: packetTime})
	}
}

func selectMachine(machines []machine, key uint32) *machine {
	if len(machines) == 0 {
		return nil
	}
	return &machines[key%uint32(len(machines))]
}

func (n *Network) findProberMachine(name string) *machine {
	return selectMachine(n.proberMachines, crc32.ChecksumIEEE([]byte(name)))
}

// queueFrames returns the time at which the machine has handled the work of frameCount frames between peers.
func (m *machine) queueFrames(now time.Duration, frameCount int) time.Duration {
	if m == nil {
		return now
	}
	m.busyUntil = max(m.busyUntil, now) + m.packetTime*time.Duration(frameCount)/linkFramesPerPacket
	return m.busyUntil
}

// packetPath is one direction of a prober connection. Frames that are sent at one moment share a packet.
type packetPath struct {
	path
	lastSentAt, queueTime time.Duration
}

// drawPacketArrival adds the wait in the longer of the two machines' queues.
func (c *Connection) drawPacketArrival(direction *packetPath) time.Duration {
	if now := c.network.now; direction.lastSentAt != now {
		handledAt := max(c.hostMachine.queueFrames(now, linkFramesPerPacket), c.proberMachine.queueFrames(now, linkFramesPerPacket))
		direction.lastSentAt, direction.queueTime = now, handledAt-now
	}
	return c.network.drawArrival(&direction.path, direction.queueTime)
}
