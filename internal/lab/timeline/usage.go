package timeline

import (
	"slices"
	"time"
)

// SamplingInterval is the time between two samples of one source.
const SamplingInterval = time.Second

// Resource indexes Usage.
type Resource int

// The resources. Times are in seconds, summed over the threads of a process.
const (
	UserTime Resource = iota
	// KernelTime is mostly spent on sockets.
	KernelTime
	// RunQueueTime is the wait for a core.
	RunQueueTime
	// DiskTime is estimated from the samples in which a thread was in uninterruptible sleep.
	DiskTime
	// DiskBytes were written to storage.
	DiskBytes
	// The others belong to the network, and are described at Traffic.
	MessageCount
	PeerBytes
	MeshBytes
	ControlBytes
	RaftBytes
	resourceCount
)

// Usage holds an amount of each Resource.
type Usage [resourceCount]float64

// Sample is the usage of a process or of the network between Start and End.
type Sample struct {
	Start, End time.Time
	Usage      Usage
}

// Meter converts cumulative counters into samples.
type Meter struct {
	total  Usage
	readAt time.Time
}

// NewMeter returns a meter whose counters are zero now.
func NewMeter() Meter { return Meter{readAt: time.Now()} }

// TakeSample returns the increase of each counter since the previous call. A decrease counts as zero.
func (m *Meter) TakeSample(total Usage) Sample {
	sample := Sample{Start: m.readAt, End: time.Now()}
	for resource := range total {
		sample.Usage[resource] = max(0, total[resource]-m.total[resource])
	}
	m.total, m.readAt = total, sample.End
	return sample
}

// Traffic is what crossed the network in a stage. Bytes are TCP payload in both directions.
type Traffic struct {
	// MessagesPerPeer counts the marked messages that arrived at peers.
	MessagesPerPeer float64 `json:"messages_per_peer"`
	// PeerBytes are between probers and peers, and MeshBytes between emulator hosts.
	PeerBytes int64 `json:"peer_bytes"`
	MeshBytes int64 `json:"mesh_bytes"`
	// ControlBytes are between probers and coordinators, and RaftBytes among coordinators. Both are 0 unless the lab started those.
	ControlBytes int64 `json:"control_bytes"`
	RaftBytes    int64 `json:"raft_bytes"`
}

func (i *Input) computeTraffic(start, end time.Time) *Traffic {
	if len(i.Traffic) == 0 {
		return nil
	}
	sum := sumUsage(i.Traffic, start, end)
	return &Traffic{
		MessagesPerPeer: sum[MessageCount] / float64(i.Network.Peers),
		PeerBytes:       int64(sum[PeerBytes]), MeshBytes: int64(sum[MeshBytes]), ControlBytes: int64(sum[ControlBytes]), RaftBytes: int64(sum[RaftBytes]),
	}
}

// Process holds the samples of a named program over all of its restarts.
type Process struct {
	Name, Role string
	Samples    []Sample
}

// RoleUsage is what the processes of one role consumed in a stage. A share is of the stage's duration,
// and is the mean over the processes. With several busy threads, it can exceed 1.
type RoleUsage struct {
	Role          string  `json:"role"`
	ProcessCount  int     `json:"process_count"`
	UserShare     float64 `json:"user_share"`
	KernelShare   float64 `json:"kernel_share"`
	RunQueueShare float64 `json:"run_queue_share"`
	DiskShare     float64 `json:"disk_share"`
	// IdleShare is the remainder, in which a process waits for a message or a timer.
	IdleShare float64 `json:"idle_share"`
	// Busiest is the process with the highest share of user and kernel time.
	Busiest      string  `json:"busiest"`
	BusiestShare float64 `json:"busiest_share"`
	// DiskBytes is the sum over the processes.
	DiskBytes int64 `json:"disk_bytes"`
}

// sumUsage counts each sample in proportion to its overlap with the period.
func sumUsage(samples []Sample, start, end time.Time) (sum Usage) {
	for _, sample := range samples {
		overlap := min(sample.End.Sub(start), end.Sub(start)) - max(sample.Start.Sub(start), 0)
		if overlap <= 0 {
			continue
		}
		for resource, amount := range sample.Usage {
			sum[resource] += amount * overlap.Seconds() / sample.End.Sub(sample.Start).Seconds()
		}
	}
	return sum
}

// computeUsage returns the roles in the order of their first process.
func computeUsage(processes []Process, start, end time.Time) []RoleUsage {
	var roles []RoleUsage
	seconds := max(end.Sub(start), 1).Seconds()
	for _, process := range processes {
		index := slices.IndexFunc(roles, func(role RoleUsage) bool { return role.Role == process.Role })
		if index < 0 {
			index, roles = len(roles), append(roles, RoleUsage{Role: process.Role})
		}
		roles[index].addProcess(process.Name, sumUsage(process.Samples, start, end), seconds)
	}
	return roles
}

func (r *RoleUsage) addProcess(name string, usage Usage, seconds float64) {
	r.ProcessCount++
	updateMean := func(mean *float64, amount float64) { *mean += (amount/seconds - *mean) / float64(r.ProcessCount) }
	updateMean(&r.UserShare, usage[UserTime])
	updateMean(&r.KernelShare, usage[KernelTime])
	updateMean(&r.RunQueueShare, usage[RunQueueTime])
	updateMean(&r.DiskShare, usage[DiskTime])
	cpuSeconds := usage[UserTime] + usage[KernelTime]
	updateMean(&r.IdleShare, max(0, seconds-cpuSeconds-usage[RunQueueTime]-usage[DiskTime]))
	if cpuSeconds/seconds >= r.BusiestShare {
		r.Busiest, r.BusiestShare = name, cpuSeconds/seconds
	}
	r.DiskBytes += int64(usage[DiskBytes])
}
