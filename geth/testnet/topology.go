package testnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/truth"
)

const (
	// maxConcurrentHandshakes keeps each handshake within go-ethereum's timeout of 5 s.
	maxConcurrentHandshakes = 256
	redialInterval          = time.Second
	// linkTimeout limits the attempts to open one initial link.
	linkTimeout = 2 * time.Minute
)

// route is a link of the model, with the indexes of the node that dials and of the one that accepts.
type route struct {
	dialer, listener int32
	delay            time.Duration
	isSlow           bool
	// isDynamic routes can be dropped, and are replaced by a route to another listener.
	isDynamic bool
}

func (r route) getPair() [2]int32 {
	return [2]int32{min(r.dialer, r.listener), max(r.dialer, r.listener)}
}

// topology holds the routes and the history of their links. It is safe for concurrent use.
type topology struct {
	// initialRoutes is never modified. Its first dynamicCount elements are dynamic.
	initialRoutes []route
	dynamicCount  int
	// dialCounts holds the number of routes that each node dials.
	dialCounts []int

	mutex    sync.Mutex
	random   *rand.Rand
	hasRoute map[[2]int32]bool
	// isRetired holds the pairs of Network.DropLink, which keep their entry in hasRoute.
	isRetired map[[2]int32]bool
	history   []routeLink
}

type routeLink struct {
	route
	*Link
}

// newTopology lets the end with fewer dials so far dial each link. The first dynamicCount links are dynamic.
func newTopology(model *network.Network, dynamicCount int, random *rand.Rand) *topology {
	t := &topology{dynamicCount: dynamicCount, dialCounts: make([]int, len(model.Peers)), random: random, hasRoute: map[[2]int32]bool{}, isRetired: map[[2]int32]bool{}}
	for index, link := range model.Links {
		r := route{dialer: link.A, listener: link.B, delay: link.Delay, isSlow: link.IsSlow, isDynamic: index < dynamicCount}
		if t.dialCounts[r.dialer] > t.dialCounts[r.listener] {
			r.dialer, r.listener = r.listener, r.dialer
		}
		t.dialCounts[r.dialer]++
		t.initialRoutes, t.hasRoute[r.getPair()] = append(t.initialRoutes, r), true
	}
	return t
}

// replaceRoute takes the listener and the delay of a random initial route, which preserves the distributions
// of degrees and delays. It returns closed if that is static, or if its dialer has a route to every listener.
func (t *topology) replaceRoute(closed route) route {
	if !closed.isDynamic {
		return closed
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range t.dynamicCount {
		next := t.initialRoutes[t.random.IntN(t.dynamicCount)]
		if next.dialer = closed.dialer; next.dialer != next.listener && !t.hasRoute[next.getPair()] {
			t.hasRoute[closed.getPair()] = t.isRetired[closed.getPair()]
			t.hasRoute[next.getPair()] = true
			return next
		}
	}
	return closed
}

func (t *topology) listHistory() []routeLink {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.history)
}

// OpenLinks returns once all links are open. Until Close, the dialer of a link that closes opens another.
func (n *Network) OpenLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHandshakes)
	for _, initial := range n.topology.initialRoutes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, linkTimeout)
			defer cancel()
			link, err := n.openRoute(ctx, initial)
			for err != nil && waitFor(ctx, redialInterval) == nil {
				link, err = n.openRoute(ctx, initial)
			}
			if err != nil {
				return fmt.Errorf("open the link from node %d to node %d: %w", initial.dialer, initial.listener, err)
			}
			n.dialers.Go(func() { n.replaceClosedLinks(initial, link) })
			return nil
		})
	}
	return group.Wait()
}

// replaceClosedLinks keeps one dial slot of a node filled. It stands for go-ethereum's discovery and dial scheduler.
func (n *Network) replaceClosedLinks(current route, link *Link) {
	for {
		if link != nil {
			<-link.closed
		}
		if waitFor(n.lifetime, redialInterval) != nil {
			return
		}
		current = n.topology.replaceRoute(current)
		link, _ = n.openRoute(n.lifetime, current) // nil causes another attempt
	}
}

func (n *Network) openRoute(ctx context.Context, r route) (*Link, error) {
	link, err := n.GetNode(int(r.dialer)).openLink(ctx, n.GetNode(int(r.listener)), r.delay, r.isDynamic)
	if err != nil {
		return nil, err
	}
	n.topology.mutex.Lock()
	defer n.topology.mutex.Unlock()
	n.topology.history = append(n.topology.history, routeLink{r, link})
	return link, nil
}

// DropLink closes a random open link of the scenario, as go-ethereum's dropper does once links are 10 minutes old.
// It requires Config.DropsPeers. The pair gets no link again, which among few nodes it otherwise often would.
func (n *Network) DropLink(random *rand.Rand) error {
	links := slices.DeleteFunc(n.topology.listHistory(), func(link routeLink) bool {
		_, closedAt := link.getLifetime()
		return !link.isDynamic || !closedAt.IsZero()
	})
	dropped := links[random.IntN(len(links))]
	n.topology.mutex.Lock()
	n.topology.isRetired[dropped.getPair()] = true
	n.topology.mutex.Unlock()
	return dropped.Close()
}

// StallLinks holds the traffic of all open links, but not that of probers, and returns after duration.
func (n *Network) StallLinks(duration time.Duration) {
	resumeAt := time.Now().Add(duration)
	for _, link := range n.topology.listHistory() {
		link.stallUntil(resumeAt)
	}
	time.Sleep(time.Until(resumeAt))
}

// CongestLinks makes each direction of all open links deliver one write in each writeInterval, or all at once for 0.
// Unlike a stall, that can last longer than go-ethereum's read timeout.
func (n *Network) CongestLinks(writeInterval time.Duration) {
	for _, link := range n.topology.listHistory() {
		for _, end := range link.ends {
			end.input.applyChange(func() { end.input.chunkInterval = writeInterval })
		}
	}
}

// BuildTruth returns the history so far. A link is up from the end of both eth handshakes until either node closes it.
func (n *Network) BuildTruth() *truth.Truth {
	actual := n.model.BuildTruth(time.Now(), 0)
	actual.Peers, actual.Links = append(actual.Peers, n.addedPeers...), nil
	for _, link := range n.topology.listHistory() {
		pair := link.getPair()
		row := truth.Link{A: n.model.Peers[pair[0]].ID, B: n.model.Peers[pair[1]].ID, DelayMs: link.delay.Seconds() * 1000, IsSlow: link.isSlow}
		row.Up, row.Down = link.getLifetime()
		actual.Links = append(actual.Links, row)
	}
	return actual
}
