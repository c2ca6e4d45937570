package harness

import (
	"fmt"
	"io"
	"sync"
	"time"

	"gossipmap/internal/cli/progress"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

// progressTimeout is how long the display ignores answers without progress, which
// one coordinator can give while the others reach the leader.
const progressTimeout = 3 * time.Second

// console interleaves lines with a progress bar. It is safe for concurrent use.
type console struct {
	mutex  sync.Mutex
	writer io.Writer
	bar    *progress.Bar
	// progressShownAt is the time of the latest state that included progress.
	progressShownAt time.Time
}

func newConsole(writer io.Writer) *console {
	return &console{writer: writer, bar: progress.New(writer)}
}

func (c *console) printLine(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bar.Finish()
	fmt.Fprintf(c.writer, format+"\n", arguments...)
}

func (c *console) showProgress(sweep status.Sweep) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sweep.Progress != nil {
		c.progressShownAt = time.Now()
	} else if sweep.Outcome != measurement.OutcomeRunning || time.Since(c.progressShownAt) < progressTimeout {
		return
	}
	c.bar.Update(sweep)
}
