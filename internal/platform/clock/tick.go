package clock

import "time"

var processStart = time.Now()

// SleepUntilTick sleeps until the next multiple of interval since the start of the process, and
// returns how late it woke. Loops whose intervals divide each other thus share their wake-ups.
func SleepUntilTick(interval time.Duration) (lag time.Duration) {
	elapsed := time.Since(processStart)
	tick := elapsed.Truncate(interval) + interval
	sleepUntil(processStart.Add(tick))
	return time.Since(processStart) - tick
}
