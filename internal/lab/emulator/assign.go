package emulator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/lab/emulator/control"
	"gossipmap/internal/lab/emulator/mesh"
	"gossipmap/internal/lab/network"
)

// assignPeers starts the network on the hosts that have joined. The caller holds d.mutex.
func (d *Directory) assignPeers() {
	d.phase, d.startedAt = PhaseConnecting, time.Now()
	config, grid, runID := d.config.Scenario, mesh.NewGrid(len(d.hosts)), rand.Uint64()
	assignments := make(map[*hostSession]*control.Assignment, len(d.hosts))
	for index, host := range d.hosts {
		addresses := map[int]string{}
		for _, neighbor := range grid.ListNeighbors(index) {
			addresses[neighbor] = d.hosts[neighbor].join.MeshAddress
		}
		assignments[host] = &control.Assignment{
			Mesh:      mesh.Config{RunID: runID, Grid: grid, Index: index, Addresses: addresses},
			StartedAt: d.startedAt.Sub(d.origin), HostTimeout: d.config.HostTimeout,
			Seed: config.Seed, Delay: config.Network.Delay, AliasTargets: map[string]string{},
			FloodLimit: config.Network.FloodLimit, MapperFloodLimit: config.GetMapperRules().FloodLimit,
		}
	}
	for _, peer := range d.network.Peers {
		assignment := assignments[d.getHost(peer.Index)]
		assignment.Peers = append(assignment.Peers, peer)
		if forwarder := d.findForwarder(&peer); forwarder != nil {
			assignments[forwarder].AliasTargets[peer.Alias] = d.getHost(peer.Index).join.ProberAddress
		}
	}
	for index, dead := range d.network.DeadEntries {
		assignment := assignments[d.getHost(int32(index))]
		assignment.DeadEntries = append(assignment.DeadEntries, dead)
	}
	for _, link := range d.network.Links {
		a, b := assignments[d.getHost(link.A)], assignments[d.getHost(link.B)]
		if a.Links = append(a.Links, link); b != a {
			b.Links = append(b.Links, link)
		}
	}
	for host, assignment := range assignments {
		host.sendMessage(control.DirectoryMessage{Assignment: assignment})
	}
	d.config.Logger.Info("assigned peers", "hosts", len(d.hosts), "peers", len(d.network.Peers), "links", len(d.network.Links))
	d.sendChurn()
}

func (d *Directory) getHost(peerIndex int32) *hostSession {
	return d.hosts[control.GetHostIndex(peerIndex, len(d.hosts))]
}

func (d *Directory) getAliasHost(alias string) *hostSession {
	return d.hosts[control.GetAliasHostIndex(alias, len(d.hosts))]
}

// findForwarder returns nil unless peer has an alias that is listed at another host.
func (d *Directory) findForwarder(peer *network.Peer) *hostSession {
	if peer == nil || peer.Alias == "" || d.getAliasHost(peer.Alias) == d.getHost(peer.Index) {
		return nil
	}
	return d.getAliasHost(peer.Alias)
}

func (d *Directory) updateHosts() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.phase == PhaseJoining {
		return
	}
	d.sendChurn()
	if len(d.listFailedHosts()) > d.announcedFailureCount {
		d.sendFaults()
	}
}

// sendChurn draws churn one host timeout ahead, so that it reaches every live
// host before it is due. The caller holds d.mutex.
func (d *Directory) sendChurn() {
	eventsByHost := map[*hostSession][]network.Event{}
	for _, event := range d.network.DrawEvents(time.Since(d.startedAt) + d.config.HostTimeout) {
		for host := range d.findAffectedHosts(event) {
			eventsByHost[host] = append(eventsByHost[host], event)
		}
		if forwarder := d.findForwarder(event.Joined); forwarder != nil {
			targets := map[string]string{event.Joined.Alias: d.getHost(event.Joined.Index).join.ProberAddress}
			forwarder.sendMessage(control.DirectoryMessage{Update: &control.Update{AliasTargets: targets}})
		}
	}
	for host, events := range eventsByHost {
		host.sendMessage(control.DirectoryMessage{Update: &control.Update{Events: events}})
	}
}

func (d *Directory) findAffectedHosts(event network.Event) map[*hostSession]bool {
	hosts := map[*hostSession]bool{}
	for _, link := range slices.Concat(event.Closed, event.Opened) {
		hosts[d.getHost(link.A)], hosts[d.getHost(link.B)] = true, true
	}
	for _, peer := range []*network.Peer{event.Left, event.Joined, event.Delisted, event.Offline, event.Online} {
		if peer != nil {
			hosts[d.getHost(peer.Index)] = true
		}
	}
	return hosts
}

func (d *Directory) listFailedHosts() []int {
	var indexes []int
	for index, host := range d.hosts {
		if !host.isAlive() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// sendFaults sends a new revision of the faults to all hosts. The caller holds d.mutex.
func (d *Directory) sendFaults() {
	d.revision++
	faults := &control.Faults{
		Revision: d.revision, SweepNumber: d.sweepNumber,
		FailedHosts: d.listFailedHosts(), StalledProbers: slices.Sorted(maps.Keys(d.stalledProbers)),
	}
	d.announcedFailureCount = len(faults.FailedHosts)
	for _, host := range d.hosts {
		host.sendMessage(control.DirectoryMessage{Update: &control.Update{Faults: faults}})
	}
}
