// Package replica is a replicated key-value store: Raft (go.etcd.io/raft) on Pebble.
//
// A write returns after a majority's fsync and is fenced by the leader's term.
// A read is linearizable on any member if [Node.AwaitReadIndex] precedes it.
//
// The member names are fixed when a cluster is created. A member is replaced by
// starting an empty one under the same name. That is safe because no start
// trusts its disk: recovery.go states the restart rule.
//
// Each opening of the data directory is an incarnation with a random ID. One
// goroutine (loop.go) owns an incarnation's Raft state and performs its writes.
package replica
