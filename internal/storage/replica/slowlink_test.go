package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

type interceptedConnection struct {
	net.Conn
	beforeWrite func(data []byte)
}

func (c interceptedConnection) Write(data []byte) (int, error) {
	c.beforeWrite(data)
	return c.Conn.Write(data)
}

func interceptWrites(member *replicatest.Member, beforeWrite func(data []byte)) {
	member.WrapConnection = func(connection net.Conn) net.Conn { return interceptedConnection{connection, beforeWrite} }
}

func TestSlowEntryCausesNoElection(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		const (
			entryBytes = 2 << 20
			// entryDelay is more than twice the longest election timeout.
			entryDelay = 4 * time.Second
		)
		cluster := replicatest.NewCluster(t, 3)
		for _, member := range cluster.Members {
			interceptWrites(member, func(data []byte) {
				if len(data) > entryBytes/2 {
					time.Sleep(entryDelay)
				}
			})
		}
		cluster.Start().AwaitCaughtUp()
		leader, leadership := cluster.AwaitLeader()
		startedAt := time.Now()
		require.NoError(t, leader.GetNode().Write(t.Context(), leadership.Term, new(replica.Transaction).Put("large", makeValue("large", entryBytes))))
		require.GreaterOrEqual(t, time.Since(startedAt), entryDelay)
		require.NoError(t, leadership.Context.Err())
	})
}

func TestReadsDoNotMultiplyTheEntriesOfACatchUp(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		const entryBytes, entryCount, readCount = 1 << 20, 4, 100
		cluster := replicatest.NewCluster(t, 3)
		var sentBytes atomic.Int64
		for _, member := range cluster.Members {
			interceptWrites(member, func(data []byte) {
				if len(data) > entryBytes/8 {
					sentBytes.Add(int64(len(data)))
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		follower := awaitFollower(cluster.Start())
		follower.Stop()
		for index := range entryCount {
			commitTransaction(t, cluster, new(replica.Transaction).Put(fmt.Sprint(index), makeValue("large", entryBytes)))
		}

		// Each read causes a heartbeat. The follower's responses are delayed during the first readCount reads.
		reading, endReading := context.WithCancel(t.Context())
		defer endReading()
		var isResponding atomic.Bool
		interceptWrites(follower, func(data []byte) {
			if replica.ContainsRaftFrame(bytes.NewReader(data)) {
				isResponding.Store(true)
				<-reading.Done()
			}
		})
		sentBytes.Store(0)
		follower.Start()
		replicatest.WaitUntil(t, "the follower answers a heartbeat", isResponding.Load)
		leader, _ := cluster.AwaitLeader()
		for index := range 2 * readCount {
			if index == readCount { // the remaining reads overlap the first append
				endReading()
			}
			require.NoError(t, leader.GetNode().AwaitReadIndex(t.Context()))
		}
		require.Empty(t, listLostKeys(t, cluster, writeKeys(t, cluster, "last", 1)))
		require.Less(t, sentBytes.Load(), int64(3*entryCount*entryBytes))
	})
}
