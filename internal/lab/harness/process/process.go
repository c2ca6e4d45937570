package process

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"gossipmap/internal/lab/timeline"
)

// Process is a started child process. Its methods, except ReadUsage, are safe for concurrent use.
type Process struct {
	child *exec.Cmd
	done  chan struct{}
	// peakMemoryBytes is 0 until samplePeakMemory succeeds.
	peakMemoryBytes atomic.Int64
	meter           timeline.Meter
}

// Exit describes a process that has ended.
type Exit struct {
	// Status is the exit code or the signal, as text.
	Status          string
	CPUTime         time.Duration
	PeakMemoryBytes int64
}

// Signal sends signal. It has no effect on a process that has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.child.Process.Signal(signal) }

// Terminate sends SIGTERM, and SIGKILL after timeout. It waits for the exit.
func (p *Process) Terminate(timeout time.Duration) Exit {
	p.samplePeakMemory()
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(timeout, func() { p.Signal(syscall.SIGKILL) })
	defer timer.Stop()
	return p.Wait()
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() Exit {
	p.samplePeakMemory()
	p.Signal(syscall.SIGKILL)
	return p.Wait()
}

// samplePeakMemory reads the peak resident size on Linux, where ru_maxrss also
// covers the size of the parent at the time of the fork.
func (p *Process) samplePeakMemory() {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.child.Process.Pid))
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	if _, err := fmt.Sscan(value, &kibibytes); err == nil {
		p.peakMemoryBytes.Store(1024 * kibibytes)
	}
}

// Wait blocks until the process has ended.
func (p *Process) Wait() Exit {
	<-p.done
	state := p.child.ProcessState
	exit := Exit{Status: state.String(), CPUTime: state.UserTime() + state.SystemTime(), PeakMemoryBytes: p.peakMemoryBytes.Load()}
	if usage, ok := state.SysUsage().(*syscall.Rusage); ok && exit.PeakMemoryBytes == 0 {
		exit.PeakMemoryBytes = getPeakMemoryBytes(usage)
	}
	return exit
}

// GetOwnUsage returns the consumption of this process so far, without a Status.
func GetOwnUsage() Exit {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	return Exit{CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), PeakMemoryBytes: getPeakMemoryBytes(&usage)}
}

func getPeakMemoryBytes(usage *syscall.Rusage) int64 {
	if runtime.GOOS == "darwin" {
		return usage.Maxrss
	}
	return 1024 * usage.Maxrss // other systems report KiB
}
