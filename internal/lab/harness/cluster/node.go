package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/harness/proxy"
	"gossipmap/internal/lab/scenario"
)

const (
	terminationTimeout = 10 * time.Second
	logTailBytes       = 2000
)

// Role is the function of a process.
type Role string

// The roles. The directory and the hosts have RoleEmulator.
const (
	RoleCoordinator Role = "coordinator"
	RoleProber      Role = "prober"
	RoleEmulator    Role = "emulator"
	// RoleHarness is this process, and RoleBusy one that only consumes CPU time.
	RoleHarness Role = "harness"
	RoleBusy    Role = "busy"
)

// node is a named program over all of its restarts. Faults on it can overlap,
// so it counts them.
type node struct {
	cluster   *Cluster
	name      string
	role      Role
	region    scenario.Region
	arguments []string
	// partitionMutex keeps gate and the emulator in the same state.
	partitionMutex sync.Mutex
	gate           proxy.Gate
	// faultCount is the number of active faults.
	faultCount atomic.Int32

	mutex sync.Mutex
	// process is nil while the node is down.
	process *process.Process
	// killCount faults keep the node down, and pauseCount faults keep it stopped.
	killCount, pauseCount int
	clockOffset           time.Duration
	// hasCrashed is true once the node has exited at Config.CrashPoint.
	hasCrashed bool
	exits      []process.Exit
}

// startProcess requires the mutex.
func (n *node) startProcess() error {
	path := n.cluster.config.Programs.Mapper
	switch n.role {
	case RoleEmulator:
		path = n.cluster.config.Programs.Lab
	case RoleBusy:
		path = "/bin/sh"
	default:
	}
	started, err := n.cluster.group.Start(process.Command{
		Path: path, Arguments: n.arguments, Environment: n.buildEnvironment(), LogPath: n.getLogPath(),
	})
	if err != nil {
		return fmt.Errorf("start %s %s: %w", n.role, n.name, err)
	}
	n.process = started
	if n.pauseCount > 0 {
		started.Signal(syscall.SIGSTOP)
	}
	go n.watchProcess(started)
	return nil
}

// buildEnvironment omits the variables that set flags, because the user's
// values are meant for another cluster.
func (n *node) buildEnvironment() []string {
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "GOSSIPMAP_") || strings.HasPrefix(variable, "GOSSIPLAB_")
	})
	failpoints := slices.Clone(n.cluster.config.Failpoints)
	if n.isCrashExpected() {
		failpoints = append(failpoints, n.cluster.config.CrashPoint)
	}
	return append(environment,
		"GOSSIPMAP_CLOCK_OFFSET_FILE="+n.getClockOffsetPath(), "GOSSIPMAP_FAILPOINTS="+strings.Join(failpoints, ","))
}

func (n *node) isCrashExpected() bool {
	return n.role == RoleCoordinator && n.cluster.config.CrashPoint != "" && !n.hasCrashed
}

// watchProcess handles an exit that the cluster did not cause.
func (n *node) watchProcess(watched *process.Process) {
	exit := watched.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != watched {
		return
	}
	n.process, n.exits = nil, append(n.exits, exit)
	if !n.isCrashExpected() {
		content, _ := os.ReadFile(n.getLogPath()) // the error below is complete without the log
		n.cluster.cancel(fmt.Errorf("%s %s ended unexpectedly (%s); end of %s:\n%s",
			n.role, n.name, exit.Status, n.getLogPath(), content[max(0, len(content)-logTailBytes):]))
		return
	}
	n.hasCrashed = true
	if err := n.startProcess(); err != nil {
		n.cluster.cancel(err)
	}
}

// endProcess keeps the node down until a matching restartProcess.
func (n *node) endProcess(end func(*process.Process) process.Exit) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killCount++
	if n.process != nil {
		n.process, n.exits = nil, append(n.exits, end(n.process))
	}
}

func (n *node) restartProcess() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.killCount--; n.killCount > 0 {
		return nil
	}
	return n.startProcess()
}

// addPauseCount stops the process while the sum of all deltas is positive.
func (n *node) addPauseCount(delta int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pauseCount += delta
	switch {
	case n.process == nil:
	case n.pauseCount > 0:
		n.process.Signal(syscall.SIGSTOP)
	default:
		n.process.Signal(syscall.SIGCONT)
	}
}

func (n *node) stepClock(offset time.Duration) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clockOffset += offset
	return renameio.WriteFile(n.getClockOffsetPath(), []byte(n.clockOffset.String()), 0o644)
}
