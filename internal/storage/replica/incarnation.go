package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const eventQueueLength = 1024

// event is a function that runs on the loop's goroutine. An error stops the incarnation.
type event func(*loop) error

// incarnation is one opening of the store. Any goroutine may use it.
type incarnation struct {
	id     uint64
	config *Config
	names  memberNames
	fs     *retryingFS
	db     *store
	// watermark is nil unless this is the only member.
	watermark   *watermark
	stagingPath string
	events      chan event
	// dialed is closed once another member has accepted this one's history, or a dial to each has failed.
	dialed      chan struct{}
	closeDialed func()
	// divergence is the error of all reads, or nil. See updateCaughtUp.
	divergence atomic.Pointer[error]
	// isRebuilding is true from a quarantine in a running process until the member has caught up.
	isRebuilding atomic.Bool

	ctx    context.Context
	cancel context.CancelCauseFunc
	// tasks counts the users of db. admission orders a new user before or after closeStore.
	tasks     sync.WaitGroup
	admission sync.Mutex
	isClosed  bool
	// staging is held while a state transfer is received. It guards staged, which is nil until the files of stagingPath are read.
	staging sync.Mutex
	staged  *stagedTables
	// hasStagedFiles is false only if stagingPath does not exist.
	hasStagedFiles atomic.Bool
}

// openIncarnation opens the store and returns a loop that is ready to run.
func (n *Node) openIncarnation(trustDisk bool) (*loop, error) {
	opened := &incarnation{
		id: rand.Uint64(), config: &n.config, names: n.names, fs: n.fs,
		stagingPath: n.directory.getStagingPath(), events: make(chan event, eventQueueLength), dialed: make(chan struct{}),
	}
	opened.closeDialed = sync.OnceFunc(func() { close(opened.dialed) })
	opened.isRebuilding.Store(n.current.Load() != nil)
	_, stagingErr := n.fs.Stat(opened.stagingPath)
	opened.hasStagedFiles.Store(stagingErr == nil)
	opened.ctx, opened.cancel = context.WithCancelCause(n.ctx)
	created, err := opened.openLoop(n.directory.getStorePath(), &n.shared)
	if err != nil {
		opened.cancel(err)
		return nil, fmt.Errorf("open %q: %w", n.directory.getStorePath(), classifyOpenError(err))
	}
	if created.isRestoredStore() {
		created.recovery.restoredTerm = reserveRestoredTerm(created.log.last.Term)
	}
	if len(n.names) > 2 { // otherwise the other members are no majority
		created.recovery.restoreTick = restoreDelayTicks
	}
	created.recovery.requiresData = created.log.last.Index == 0 && n.directory.hasQuarantinedStore
	created.recovery.hasTarget = len(n.names) == 1
	if trustDisk {
		if err := opened.db.runUnlessFailed(created.trustDisk); err != nil {
			opened.cancel(err)
			return nil, errors.Join(err, opened.closeStore())
		}
	}
	created.publishStatus(0, 0)
	n.current.Store(opened)
	return created, nil
}

// openLoop opens and verifies the store.
func (i *incarnation) openLoop(storePath string, shared *sharedState) (_ *loop, err error) {
	if i.db, err = openStore(i.fs, storePath, i.config.Logger, i.cancel); err != nil {
		return nil, err
	}
	var created *loop
	err = i.db.runUnlessFailed(func() (err error) {
		if err := i.openChain(); err != nil {
			return err
		}
		if created, err = newLoop(i, shared); err == nil && len(i.names) == 1 {
			i.watermark, err = openWatermark(i.fs, storePath, created.log.last.Index)
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, i.closeStore())
	}
	return created, nil
}

// useIncarnation calls use with the current incarnation, whose store stays open meanwhile.
func (n *Node) useIncarnation(use func(*incarnation) error) error {
	current := n.current.Load()
	current.admission.Lock()
	if current.isClosed || current.ctx.Err() != nil {
		current.admission.Unlock()
		return current.getStopError()
	}
	current.tasks.Add(1)
	current.admission.Unlock()
	defer current.tasks.Done()
	err := use(current)
	if err != nil && current.ctx.Err() != nil {
		return current.getStopError()
	}
	return err
}

// getStopError returns the reason for which ctx ended, as an ErrUnavailable.
func (i *incarnation) getStopError() error {
	cause := context.Cause(i.ctx)
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, cause)
}

// closeStore waits for all users of db, which end with ctx, and closes it.
func (i *incarnation) closeStore() error {
	i.admission.Lock()
	i.isClosed = true
	i.admission.Unlock()
	return i.db.runUnlessFailed(func() (err error) {
		i.tasks.Wait()
		if i.watermark != nil {
			err = i.watermark.file.Close()
		}
		return errors.Join(err, i.db.Close())
	})
}

// postEvent queues handle. Events run in the order in which they were queued.
func (i *incarnation) postEvent(ctx context.Context, handle event) error {
	select {
	case i.events <- handle:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-i.ctx.Done():
		return i.getStopError()
	}
}

// awaitResult runs start on the loop and waits for the one value that is sent to result.
func (i *incarnation) awaitResult(ctx context.Context, start func(l *loop, result chan<- error)) error {
	result := make(chan error, 1)
	if err := i.postEvent(ctx, func(l *loop) error { start(l, result); return nil }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if len(result) > 0 { // a move of the leader ends the term of its own write
			return <-result
		}
		return context.Cause(ctx)
	case <-i.ctx.Done():
		return i.getStopError()
	}
}
