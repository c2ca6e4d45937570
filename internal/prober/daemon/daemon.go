// Package daemon runs the prober's core as a process, with sockets, timers and a spool.
package daemon

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"gossipmap/internal/control"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/prober"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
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

// Daemon is one prober process.
type Daemon struct {
	config Config
	start  clock.Anchor
	// Only the core reads wallClock.
	wallClock *clock.Debouncer
	spool     *spool
	// ctx is that of Run, which waits for the goroutines of background.
	ctx        context.Context
	background sync.WaitGroup

	// mutex serializes the events of core.
	mutex sync.Mutex
	core  *prober.Prober
}

// New validates config and opens the spool.
func New(config Config) (*Daemon, error) {
	hello := control.Hello{Version: control.ProtocolVersion, Name: config.Name, Region: config.Region, Incarnation: rand.Uint64()}
	if err := hello.Validate(); err != nil {
		return nil, err
	}
	if len(config.Coordinators) == 0 {
		return nil, errors.New("the list of coordinators is empty")
	}
	spool, observations, err := openSpool(config.SpoolDirectory, config.Name, config.Logger)
	if err != nil {
		return nil, err
	}
	d := &Daemon{config: config, start: clock.NewAnchor(), wallClock: clock.NewDebouncer(clock.NewAnchor()), spool: spool}
	indexer, _ := config.PeerDialer.(protocol.VersionIndexer)
	configurer, _ := config.PeerDialer.(protocol.SweepConfigurer)
	d.core = prober.New(prober.Config{Hello: hello, Runtime: coreRuntime{d}, Indexer: indexer, Configurer: configurer, Cut: d.newCutRuntime(), Logger: config.Logger})
	for _, observation := range observations {
		d.core.SubmitObservation(observation)
	}
	d.registerMetrics()
	return d, nil
}

// Run serves the leader until ctx ends.
func (d *Daemon) Run(ctx context.Context) {
	d.ctx = ctx
	for _, address := range d.config.Coordinators {
		d.background.Go(func() { d.followCoordinator(address) })
	}
	for ctx.Err() == nil {
		lag := clock.SleepUntilTick(timing.ProberTick)
		d.runLocked(func() { d.core.HandleTick(lag) })
	}
	d.runLocked(d.core.Stop)
	d.background.Wait()
	d.spool.writer.Wait()
}

// IsReady reports whether a leader has sent a command recently.
func (d *Daemon) IsReady() (isReady bool) {
	d.runLocked(func() { isReady = d.core.IsReady() })
	return isReady
}

func (d *Daemon) runLocked(action func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	action()
}

func (d *Daemon) readClock() time.Duration { return time.Since(d.start.Local) }
