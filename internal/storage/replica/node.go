package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"gossipmap/internal/platform/failpoint"
)

// Node is one running member. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	names     memberNames
	fs        *retryingFS
	directory *dataDirectory
	listener  net.Listener

	// ctx ends with ErrClosed or a fatal error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// stopped is closed, after closeErr is set, when all resources are released.
	stopped  chan struct{}
	closeErr error

	current       atomic.Pointer[incarnation]
	shared        sharedState
	lastCommandID atomic.Uint64
}

// Open starts a member. It tries once to reach the other members, so that it fails with
// ErrDiscardedHistory before any read, but does not wait for those that are down.
func Open(config Config) (*Node, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	if failpoint.IsActive("no-fsync") {
		config.FileSystem = noFsyncFS{config.FileSystem}
	}
	n := &Node{config: config, names: config.listNames(), stopped: make(chan struct{})}
	n.lastCommandID.Store(rand.Uint64() >> 1) // see keyClusterID
	n.shared.granted = make(chan struct{})
	n.fs = &retryingFS{FS: config.FileSystem, onFull: n.handleFullDisk}
	var err error
	if n.directory, err = lockDataDirectory(config.FileSystem, config.DataDirectory); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.listener, err = config.Listen(n.ctx, "tcp", config.ListenAddress)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen for members: %w", err), n.directory.lock.Close())
	}
	if err := n.directory.upgradeStore(); err != nil {
		return nil, errors.Join(fmt.Errorf("upgrade data directory %q: %w", config.DataDirectory, err), n.listener.Close(), n.directory.lock.Close())
	}
	if config.ServerTLS != nil {
		n.listener = tls.NewListener(n.listener, config.ServerTLS)
	}
	opened := make(chan struct{})
	go n.runIncarnations(opened)
	select {
	case <-opened:
		go n.acceptConnections()
		current := n.current.Load()
		select {
		case <-current.dialed:
		case <-current.ctx.Done():
		}
		if cause := context.Cause(current.ctx); errors.Is(cause, ErrDiscardedHistory) {
			return nil, errors.Join(cause, n.Close())
		}
		return n, nil
	case <-n.ctx.Done():
		return nil, errors.Join(n.Err(), n.Close())
	}
}

func (n *Node) handleFullDisk(err error) {
	if n.current.Load() == nil { // Open fails instead of blocking
		n.cancel(fmt.Errorf("open data directory %q: %w", n.config.DataDirectory, err))
		return
	}
	n.config.Logger.Error("the disk is full: writes block until space is available", "error", err)
	n.shared.revokeLeadership(errDiskFull)
}

// replaceCorruptStore quarantines the store and opens an empty one, if cause is
// corruption and other members can supply the data. Otherwise it returns cause.
func (n *Node) replaceCorruptStore(cause error) (*loop, error) {
	if !errors.Is(cause, errCorrupt) {
		return nil, cause
	}
	if len(n.names) == 1 {
		return nil, fmt.Errorf("restore a backup, since no other member has a copy of the data: %w", cause)
	}
	path, err := n.directory.quarantineStore()
	if err != nil {
		return nil, errors.Join(cause, err)
	}
	n.config.Logger.Error("quarantined a corrupt store; catching up from the other members", "path", path, "error", cause)
	return n.openIncarnation(false)
}

// runIncarnations opens and runs an incarnation and, after each corruption, its
// successor. It closes opened once the first is open.
func (n *Node) runIncarnations(opened chan<- struct{}) {
	defer close(n.stopped)
	current, err := n.openIncarnation(n.config.TrustDisk)
	if err != nil {
		current, err = n.replaceCorruptStore(err)
	}
	if err == nil {
		close(opened)
	}
	for err == nil {
		running := current
		running.tasks.Go(func() { running.cancel(running.processEvents()) })
		running.tasks.Go(running.runScrubber)
		<-running.ctx.Done()
		if err, n.closeErr = context.Cause(running.ctx), running.closeStore(); !errors.Is(n.closeErr, errStorageFailed) {
			current, err = n.replaceCorruptStore(err)
		}
	}
	n.cancel(err)
	_ = n.listener.Close() // Close may have closed it
	n.closeErr = errors.Join(n.closeErr, n.directory.lock.Close())
}

// GetLogger returns Config.Logger or its default.
func (n *Node) GetLogger() *slog.Logger { return n.config.Logger }

// Done is closed when the member stops, through Close or a fatal storage error.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the fatal error that stopped the member, or nil.
func (n *Node) Err() error {
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// Close stops the member. It is idempotent. While the disk is full it returns an
// error, and the store closes in the background once space is available.
func (n *Node) Close() error {
	n.cancel(ErrClosed)
	_ = n.listener.Close() // a second call fails harmlessly
	for {
		select {
		case <-n.stopped:
			return n.closeErr
		case <-time.After(2 * diskFullRetryInterval):
			if n.fs.isFull() {
				return errDiskFull
			}
		}
	}
}
