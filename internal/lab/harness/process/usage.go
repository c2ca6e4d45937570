package process

import (
	"cmp"
	"time"

	"github.com/prometheus/procfs"

	"gossipmap/internal/lab/timeline"
)

// ticksPerSecond is the unit of the CPU times in /proc.
const ticksPerSecond = 100

// ReadUsage returns the usage of the process since the previous call, or since its start. It
// fails on a system without /proc, and after the exit. It is not safe for concurrent use.
func (p *Process) ReadUsage() (timeline.Sample, error) {
	total, blockedCount, err := readTotalUsage(p.child.Process.Pid)
	if err != nil {
		return timeline.Sample{}, err
	}
	sample := p.meter.TakeSample(total)
	sample.Usage[timeline.DiskTime] = float64(blockedCount) * sample.End.Sub(sample.Start).Seconds()
	return sample, nil
}

// readTotalUsage also counts the threads in uninterruptible sleep.
func readTotalUsage(pid int) (total timeline.Usage, blockedCount int, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return total, 0, err
	}
	times, timesErr := process.Stat()
	transfers, transfersErr := process.IO()
	threads, threadsErr := procfs.AllThreads(pid)
	total = timeline.Usage{
		timeline.UserTime: float64(times.UTime) / ticksPerSecond, timeline.KernelTime: float64(times.STime) / ticksPerSecond,
		timeline.DiskBytes: float64(transfers.WriteBytes),
	}
	for _, thread := range threads { // one that has exited reads as zero
		scheduling, _ := thread.Schedstat()
		total[timeline.RunQueueTime] += time.Duration(scheduling.WaitingNanoseconds).Seconds()
		status, _ := thread.Stat()
		if status.State == "D" {
			blockedCount++
		}
	}
	return total, blockedCount, cmp.Or(timesErr, transfersErr, threadsErr)
}
