package harness

import (
	"context"
	"slices"
	"time"

	"gossipmap/internal/lab/harness/measure"
)

const (
	// stallHorizonSeconds is how long after its end a fault can still start a stall.
	stallHorizonSeconds = 10
	messagePollInterval = 250 * time.Millisecond
)

// interval is the time between two advances, in seconds since the first request.
type interval struct {
	start, end float64
	// plannedEnd is when a planned wait for channel expiry ends. It is 0 if the sweep had work.
	plannedEnd    float64
	outageSeconds float64
}

// getLongestExpiry returns the longest channel expiry of any peer.
func (e *experiment) getLongestExpiry() time.Duration {
	network := &e.scenario.Network
	expiry := network.ChannelExpiry
	for _, class := range network.PeerClasses {
		expiry = max(expiry, network.GetClassRules(class).ChannelExpiry)
	}
	return expiry
}

// waitForFirstMessage returns when the peers have received a marked message, or ctx has ended.
func (e *experiment) waitForFirstMessage(ctx context.Context) time.Time {
	for ; ctx.Err() == nil; time.Sleep(messagePollInterval) {
		if report, err := e.endpoints.Emulator.GetReport(ctx); err == nil && report.Network.InjectedMessageCount > 0 {
			break
		}
	}
	return time.Now()
}

// listIntervals splits the sweeps at their advances. A sweep without work waits as planned
// until expiry after its request, or after firstMessageAt if that is later.
func listIntervals(results []measure.SweepResult, firstMessageAt time.Time, expiry time.Duration) []interval {
	var intervals []interval
	getSeconds := func(at time.Time) float64 { return at.Sub(results[0].RequestedAt).Seconds() }
	for _, result := range results {
		requested := getSeconds(result.RequestedAt)
		current := interval{start: requested}
		for _, advance := range result.Advances {
			current.end, current.outageSeconds = requested+advance.Seconds, advance.OutageSeconds
			intervals, current = append(intervals, current), interval{start: current.end}
			if advance.IsIdle {
				current.plannedEnd = max(requested, getSeconds(firstMessageAt)) + expiry.Seconds()
			}
		}
		intervals = append(intervals, interval{start: current.start, end: getSeconds(result.EndedAt)})
	}
	return intervals
}

// computeStall returns by how much the longest interval after fault exceeds the median
// interval with work. It considers each interval that overlaps the fault or the next
// stallHorizonSeconds. One that starts after the fault counts only up to the start of the
// next of faults, which accounts for all of it. Of a planned wait, only an outage counts.
func computeStall(intervals []interval, fault FaultReport, faults []FaultReport) float64 {
	if !fault.Applied || len(intervals) == 0 {
		return 0
	}
	nextFaultStart := intervals[len(intervals)-1].end
	for _, other := range faults {
		if other.Applied && other.StartSeconds > fault.StartSeconds {
			nextFaultStart = min(nextFaultStart, other.StartSeconds)
		}
	}
	var durations []float64
	var longest, longestOutage float64
	for _, current := range intervals {
		if current.plannedEnd == 0 {
			durations = append(durations, current.end-current.start)
		}
		end := current.end
		if current.start > fault.StartSeconds {
			end = min(end, nextFaultStart)
		}
		if end > fault.StartSeconds && current.start < fault.EndSeconds+stallHorizonSeconds {
			longest = max(longest, end-max(current.start, current.plannedEnd))
			longestOutage = max(longestOutage, min(current.outageSeconds, end-current.start))
		}
	}
	slices.Sort(durations)
	if len(durations) > 1 { // a single interval is not its own baseline
		longest -= durations[(len(durations)-1)/2]
	}
	return max(longestOutage, longest)
}
