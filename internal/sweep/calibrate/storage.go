package calibrate

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// A peer that lacks the versions of a batch may have lost only that channel. The storage
// test tells it from a peer that stores nothing, with messages on channels of their own.

const (
	storageTestInterval = 5 * time.Second
	// maxStorageFailureCount consecutive messages that are not stored fail the test.
	maxStorageFailureCount = 6
	// The test uses the last storageChannelCount channels in turn, with a key that no claim has.
	storageChannelCount = 256
	storageKey          = 1
)

type entryStorage struct {
	isSuspect    bool
	failureCount int
	nextTestAt   time.Duration
}

// StartStorageTest reports that the tested peer has answered for versions without storing them.
func (c *Calibrator) StartStorageTest(peer measurement.PeerIndex) {
	c.entries[peer].storage.isSuspect = true
}

// TakeNonStoringPeers returns the peers that have failed the storage test since the last call.
func (c *Calibrator) TakeNonStoringPeers() []measurement.PeerIndex {
	peers := c.nonStoringPeers
	c.nonStoringPeers = nil
	return peers
}

func (c *Calibrator) stepStorage(e *entry) {
	test := &e.storage
	if !test.isSuspect || c.now < test.nextTestAt || !c.canSend(e) {
		return
	}
	messages := []gossip.Message{c.newMessage(ChannelCount-1-int(c.now/storageTestInterval)%storageChannelCount, storageKey, 0)}
	c.sendExchange(e, messages, messages, func(answer Answer) {
		if test.nextTestAt = c.now + storageTestInterval; answer.isHeld(0) {
			test.isSuspect, test.failureCount = false, 0
		} else if answer.IsAnswered {
			if test.failureCount++; test.failureCount == maxStorageFailureCount {
				c.nonStoringPeers, test.failureCount = append(c.nonStoringPeers, e.Peer), 0
			}
		}
	})
}
