// Package prober is the prober: it connects to a shard of peers, sends the
// messages that the leader grants, records echoes and submits observations.
//
// One mutex guards all state of a prober. The methods that goroutines start
// with take it; all others expect it to be held.
package prober

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/prometheus/client_golang/prometheus"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/protocol"
)

const (
	// tickInterval bounds the delay of an update.
	tickInterval        = 20 * time.Millisecond
	maintenanceInterval = 100 * time.Millisecond
	// maxLagSample keeps a single pause from dominating the smoothed lag.
	maxLagSample = 200 * time.Millisecond
	lagSmoothing = 16
)

// Config holds the parameters of a prober.
type Config struct {
	// Name is unique in the cluster. Region matches the directory's region names.
	Name, Region string
	// Coordinators holds the prober addresses of all coordinators.
	Coordinators []string
	// CoordinatorDialer connects to them, with or without TLS.
	CoordinatorDialer ContextDialer
	// SpoolDirectory holds observations until they are acknowledged.
	SpoolDirectory string
	PeerDialer     protocol.Dialer
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Prober is one prober process.
type Prober struct {
	config  Config
	hello   control.Hello
	start   clock.Anchor
	spool   *spool
	metrics metrics
	// background tracks the goroutines that Run waits for.
	background sync.WaitGroup
	dialCount  atomic.Int32

	mutex   sync.Mutex
	session session
	// term is the highest leader term seen, at termSeenAt.
	term       uint64
	termSeenAt time.Duration
	scope      control.Scope
	peers      map[measurement.PeerIndex]*peerConnection
	// usable holds the peers that were usable at the last maintenance. It is immutable.
	usable            *bitset.BitSet
	nextMaintenanceAt time.Duration
	// connectionCount numbers the connections of this incarnation.
	connectionCount uint32
	batches         []*BatchRecorder
	updates         UpdateLog
	lag             time.Duration
}

// New validates config and opens the spool.
func New(config Config) (*Prober, error) {
	hello := control.Hello{Version: control.ProtocolVersion, Name: config.Name, Region: config.Region, Incarnation: rand.Uint64()}
	if err := hello.Validate(); err != nil {
		return nil, err
	}
	if len(config.Coordinators) == 0 {
		return nil, errors.New("the list of coordinators is empty")
	}
	spool, err := openSpool(config.SpoolDirectory, config.Name, config.Logger)
	if err != nil {
		return nil, err
	}
	return &Prober{
		config: config, hello: hello, start: clock.NewAnchor(), spool: spool, metrics: newMetrics(config.Metrics),
		peers: map[measurement.PeerIndex]*peerConnection{},
	}, nil
}

// Run serves the leader until ctx ends.
func (p *Prober) Run(ctx context.Context) {
	for _, address := range p.config.Coordinators {
		p.background.Go(func() { p.followCoordinator(ctx, address) })
	}
	for ctx.Err() == nil {
		sleepStart := time.Now()
		time.Sleep(tickInterval)
		p.handleTick(ctx, time.Since(sleepStart)-tickInterval)
	}
	p.mutex.Lock()
	p.applyScope(control.Scope{})
	p.mutex.Unlock()
	p.background.Wait()
}

// IsReady reports whether the prober has heard from a leader recently.
func (p *Prober) IsReady() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.connection != nil && p.readClock()-p.session.commandReceivedAt < readinessTimeout
}

func (p *Prober) handleTick(ctx context.Context, lag time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lag += (min(lag, maxLagSample) - p.lag) / lagSmoothing
	p.metrics.lag.Set(p.lag.Seconds())
	now := p.readClock()
	if now >= p.nextMaintenanceAt {
		p.maintainPeers(ctx, now)
	}
	for _, batch := range p.batches {
		if batch.IsComplete(now) {
			observation := batch.BuildObservation(p.hello, p.scope)
			p.background.Go(func() { p.submitObservation(observation) })
		}
	}
	p.sendHeartbeat(now)
}

func (p *Prober) maintainPeers(ctx context.Context, now time.Duration) {
	p.nextMaintenanceAt, p.usable = now+maintenanceInterval, bitset.New(0)
	for index, peer := range p.peers {
		if peer.runTimers(ctx, now); peer.isUsable() {
			p.usable.Set(uint(index))
		}
	}
	p.metrics.connections.Set(float64(p.usable.Count()))
}

// readClock returns the time on the prober's monotonic clock.
func (p *Prober) readClock() time.Duration { return time.Since(p.start.Local) }
