// Package process starts child processes that cannot outlive their parent, and
// reserves their ports. It requires a Unix system.
package process

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"gossipmap/internal/lab/timeline"
)

// watchdogScript kills its process group when its standard input closes. It
// ignores the SIGHUP that an orphaned group with a stopped member receives.
const watchdogScript = `trap '' HUP INT TERM; read -r _; kill -KILL 0`

// Group is a process group whose leader is a watchdog. The parent holds the only
// write end of the watchdog's input, so the group ends even if the parent
// receives SIGKILL. A terminal's SIGINT does not reach the group.
type Group struct {
	watchdog *exec.Cmd
	input    io.Closer
}

// NewGroup starts the watchdog.
func NewGroup() (*Group, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start watchdog: %w", err)
	}
	return &Group{watchdog: watchdog, input: input}, nil
}

// Close kills every process of the group.
func (g *Group) Close() {
	_ = g.input.Close()
	_ = g.watchdog.Wait() // the watchdog kills itself too
}

// Command describes a process.
type Command struct {
	Path      string
	Arguments []string
	// Environment is the complete environment, as NAME=VALUE.
	Environment []string
	// LogPath is the file to which both output streams are appended.
	LogPath string
}

// Start starts command in the group.
func (g *Group) Start(command Command) (*Process, error) {
	logFile, err := os.OpenFile(command.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	child := exec.Command(command.Path, command.Arguments...)
	child.Env, child.Stdout, child.Stderr = command.Environment, logFile, logFile
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.Process.Pid}
	if err := child.Start(); err != nil {
		return nil, err
	}
	started := &Process{meter: timeline.NewMeter(), child: child, done: make(chan struct{})}
	go func() {
		_ = child.Wait() // Process.Wait reports the status
		close(started.done)
	}()
	return started, nil
}
