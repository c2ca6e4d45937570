package cluster

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/harness/proxy"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
)

// coordinatorDelay is the one-way delay between two coordinators.
const coordinatorDelay = time.Millisecond

// StartAll starts the emulator, the coordinators and the probers. The file at
// scenarioPath holds Config.Scenario.
func (c *Cluster) StartAll(ctx context.Context, scenarioPath string) error {
	if err := c.startEmulator(scenarioPath); err != nil {
		return err
	}
	if c.config.Scenario.Mapper.SweepInterval > 0 { // otherwise the first scheduled sweep would find no directory
		err := c.Emulator.WaitUntilRunning(ctx)
		if err != nil {
			return err
		}
	}
	return c.StartOnEmulatorOf(c)
}

// StartOnEmulatorOf starts the coordinators and the probers on the emulator that owner has started.
func (c *Cluster) StartOnEmulatorOf(owner *Cluster) error {
	c.directoryURL, c.Emulator = owner.directoryURL, owner.Emulator
	if err := c.StartCoordinators(); err != nil {
		return err
	}
	return c.StartProbers()
}

func (c *Cluster) startEmulator(scenarioPath string) error {
	addresses, err := c.reserveAddresses(3)
	if err != nil {
		return err
	}
	directoryAddress, controlAddress, adminAddress := addresses[0], addresses[1], addresses[2]
	c.directoryURL, c.Emulator = "http://"+directoryAddress+"/", emulator.NewAdminClient(adminAddress)
	hostCount := emulator.ChooseHostCount(c.config.Scenario.Network.Peers)
	c.addNode("directory", RoleEmulator).arguments = []string{
		"directory", "--hosts", fmt.Sprint(hostCount), "--listen", directoryAddress,
		"--control-listen", controlAddress, "--admin-listen", adminAddress, "--", scenarioPath,
	}
	for index := range hostCount {
		c.addNode(fmt.Sprint("host", index), RoleEmulator).arguments = []string{"host", "--directory", controlAddress}
	}
	return startNodes(c.listNodes(RoleEmulator)...)
}

// StartCoordinators starts the coordinators on their disks. Without an emulator
// they serve what they have stored.
func (c *Cluster) StartCoordinators() error {
	count := c.config.Scenario.Mapper.Coordinators
	addresses, err := c.reserveAddresses(3*count + 1)
	if err != nil {
		return err
	}
	raftAddresses, apiAddresses := addresses[:count], addresses[count:2*count]
	c.controlAddresses = addresses[2*count : 3*count]
	if c.directoryURL == "" {
		c.directoryURL = "http://" + addresses[3*count] + "/" // refuses connections
	}
	for index := range count {
		c.addNode(GetCoordinatorName(index), RoleCoordinator).region = scenario.CoordinatorRegion
	}
	coordinators := c.listNodes(RoleCoordinator)
	for index, n := range coordinators {
		members, err := c.routeToCoordinators(n, raftAddresses, coordinatorDelay, &c.RaftBytes)
		if err != nil {
			return err
		}
		for memberIndex, member := range coordinators {
			members[memberIndex] = member.name + "=" + members[memberIndex]
		}
		c.APIURLs = append(c.APIURLs, "http://"+apiAddresses[index])
		n.arguments = append([]string{
			"coordinator", "--name", n.name, "--data-directory", n.getDiskPath(), "--members", strings.Join(members, ","),
			"--prober-listen", c.controlAddresses[index], "--api-listen", apiAddresses[index],
		}, c.buildSettingFlags()...)
	}
	return startNodes(c.listNodes(RoleCoordinator)...)
}

// GetCoordinatorName returns the member name of a coordinator, which is also that of its disk in Config.StateDirectory.
func GetCoordinatorName(index int) string { return fmt.Sprint("c", index) }

// buildSettingFlags returns all that the mapper learns of the scenario.
func (c *Cluster) buildSettingFlags() []string {
	rules, mapper := c.config.Scenario.GetMapperRules(), c.config.Scenario.Mapper
	if c.Emulator == nil {
		mapper.SweepInterval = 0
	}
	flags := []string{
		"--directory-url", c.directoryURL, "--sweep-interval", mapper.SweepInterval.String(), "--simulated-network", "--network-name", c.config.Scenario.Name,
		"--flood-limit", fmt.Sprint(rules.FloodLimit), "--replace-bump-percent", fmt.Sprint(rules.ReplaceBumpPercent),
		"--max-link-delay", mapper.MaxLinkDelay.String(), "--max-false-links", fmt.Sprint(mapper.MaxFalseLinks),
	}
	if !mapper.ExclusiveChannels {
		flags = append(flags, "--exclusive-channels=false")
	}
	if !mapper.ReusedChannels {
		flags = append(flags, "--reused-channels=false")
	}
	if mapper.Planner != "" {
		flags = append(flags, "--planner", mapper.Planner)
	}
	return append(flags, c.config.CoordinatorFlags...)
}

// StartProbers starts the scenario's probers. Call it after StartCoordinators.
func (c *Cluster) StartProbers() error {
	for _, region := range c.config.Scenario.Network.AssignRegions(c.config.Scenario.Mapper.Probers) {
		if err := c.StartProber(region); err != nil {
			return err
		}
	}
	return nil
}

// StartProber starts one more prober. Call it after StartCoordinators.
func (c *Cluster) StartProber(region scenario.Region) error {
	n := c.addNode(fmt.Sprint("p", len(c.listNodes(RoleProber))), RoleProber)
	addresses, err := c.routeToCoordinators(n, c.controlAddresses, network.GetBaseDelay(region, scenario.CoordinatorRegion), &c.ControlBytes)
	if err != nil {
		return err
	}
	n.region = region
	n.arguments = []string{
		"prober", "--name", n.name, "--region", region.String(),
		"--coordinators", strings.Join(addresses, ","), "--spool-directory", n.getDiskPath(),
	}
	return startNodes(n)
}

// routeToCoordinators returns the addresses through which source reaches
// targetAddresses, which has one entry for each coordinator.
func (c *Cluster) routeToCoordinators(source *node, targetAddresses []string, delay time.Duration, byteCount *atomic.Int64) ([]string, error) {
	var addresses []string
	for index, target := range c.listNodes(RoleCoordinator) {
		address := targetAddresses[index]
		if target != source && !c.config.OmitsProxies {
			route, err := proxy.Start(proxy.Config{TargetAddress: address, Delay: delay, Gates: []*proxy.Gate{&source.gate, &target.gate}, ByteCount: byteCount})
			if err != nil {
				return nil, err
			}
			c.resources, address = append(c.resources, route), route.Address()
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func (c *Cluster) reserveAddresses(count int) ([]string, error) {
	addresses := make([]string, count)
	for index := range addresses {
		port, err := process.ReservePort()
		if err != nil {
			return nil, err
		}
		c.resources, addresses[index] = append(c.resources, port), port.Address
	}
	return addresses, nil
}

func (c *Cluster) addNode(name string, role Role) *node {
	n := &node{cluster: c, name: name, role: role}
	c.nodes = append(c.nodes, n)
	return n
}

func startNodes(nodes ...*node) error {
	for _, n := range nodes {
		n.mutex.Lock()
		err := n.startProcess()
		n.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
