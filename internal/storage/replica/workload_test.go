package replica_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

const requestInterval = 5 * time.Millisecond

// workload writes through every member that considers itself the leader, and
// checks that every member's reads include the last acknowledged write.
type workload struct {
	t       *testing.T
	cancel  context.CancelFunc
	clients sync.WaitGroup

	mutex        sync.Mutex
	acknowledged []string
	leaderships  map[uint64]*replica.Leadership // by term
}

func startWorkload(t *testing.T, cluster *replicatest.Cluster) *workload {
	ctx, cancel := context.WithCancel(t.Context())
	load := &workload{t: t, cancel: cancel, leaderships: make(map[uint64]*replica.Leadership)}
	for _, member := range cluster.Members {
		for _, request := range []func(context.Context, *replica.Node){load.writeKey, load.checkRead} {
			load.clients.Go(func() {
				for ticks := time.Tick(requestInterval); ctx.Err() == nil; <-ticks {
					request(ctx, member.GetNode())
				}
			})
		}
	}
	t.Cleanup(load.clients.Wait)
	return load
}

func (w *workload) listAcknowledged() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.acknowledged
}

func (w *workload) writeKey(ctx context.Context, node *replica.Node) {
	leadership := replicatest.GetLeadership(node)
	if leadership == nil {
		return
	}
	key := fmt.Sprintf("load/%d/%d", leadership.Term, len(w.listAcknowledged()))
	err := node.Write(ctx, leadership.Term, newPut(key))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if earlier := w.leaderships[leadership.Term]; earlier != nil {
		assert.Same(w.t, earlier, leadership, "term %d was granted twice", leadership.Term)
	}
	w.leaderships[leadership.Term] = leadership
	if err == nil {
		w.acknowledged = append(w.acknowledged, key)
	}
}

func (w *workload) checkRead(ctx context.Context, node *replica.Node) {
	keys := w.listAcknowledged()
	if len(keys) == 0 || node.AwaitReadIndex(ctx) != nil {
		return
	}
	if value, err := node.GetValue(keys[len(keys)-1]); err == nil {
		assert.NotNil(w.t, value, "stale read of %q on %s", keys[len(keys)-1], node.GetStatus().Name)
	}
}

func (w *workload) awaitWrites(count int) {
	w.t.Helper()
	expected := len(w.listAcknowledged()) + count
	replicatest.WaitUntil(w.t, "writes are acknowledged", func() bool { return len(w.listAcknowledged()) >= expected })
}

// stop returns the acknowledged keys.
func (w *workload) stop() []string {
	w.cancel()
	w.clients.Wait()
	return w.acknowledged
}
