// Package progress displays the progress of a sweep.
package progress

import (
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const (
	barWidth = 16
	// logInterval is the longest time between two lines when output is not a terminal.
	logInterval = 10 * time.Second
	eraseLine   = "\r\x1b[K"
)

// Bar redraws one line on a terminal. On other output it prints a line at each
// phase and every ten seconds. It is not safe for concurrent use.
type Bar struct {
	output    io.Writer
	phase     string
	fraction  float64
	printedAt time.Time
	isVisible bool
}

// New returns a Bar that writes to output.
func New(output io.Writer) *Bar { return &Bar{output: output} }

// Update displays the state of a running sweep.
func (b *Bar) Update(sweep status.Sweep) {
	phase, details := "waiting for the leader", ""
	if p := sweep.Progress; p != nil {
		phase, b.fraction = p.Phase, min(max(p.Fraction, 0), 1)
		details = fmt.Sprintf("%s: %d links proved once, %d twice, %d pairs undecided", FormatTimeLeft(p), p.ProvedOnce, p.ProvedTwice, p.UndecidedPairs)
		if p.HiddenPeerBatches > 0 {
			details += fmt.Sprintf(", %d links of hidden peers inferred", p.InferredLinks)
		}
	}
	elapsed := max(time.Since(sweep.StartedAt), 0).Round(time.Second)
	line := fmt.Sprintf("%3.0f%% %s %s%s", 100*b.fraction, elapsed, phase, details)
	if width := b.getTerminalWidth(); width > 0 {
		filled := int(b.fraction * barWidth)
		line = "[" + strings.Repeat("=", filled) + strings.Repeat(" ", barWidth-filled) + "] " + line
		b.printText(fmt.Sprintf("%s%.*s", eraseLine, width-1, line))
		b.isVisible = true
	} else if phase != b.phase || time.Since(b.printedAt) >= logInterval {
		b.printText(fmt.Sprintf("sweep %d: %s\n", sweep.ID, line))
		b.phase, b.printedAt = phase, time.Now()
	}
}

// FormatTimeLeft returns a clause such as ", about 1m10s left", or "" while the sweep has no estimate.
func FormatTimeLeft(p *measurement.Progress) string {
	if p.RemainingSeconds <= 0 {
		return ""
	}
	return fmt.Sprintf(", about %s left", time.Duration(math.Ceil(p.RemainingSeconds))*time.Second)
}

// Finish erases the bar, so that other output starts on an empty line. A later
// Update draws it again.
func (b *Bar) Finish() {
	if b.isVisible {
		b.printText(eraseLine)
		b.isVisible = false
	}
}

// printText ignores errors, because the display must not fail a sweep's follower.
func (b *Bar) printText(text string) { _, _ = io.WriteString(b.output, text) }

// getTerminalWidth returns 0 if output cannot redraw a line.
func (b *Bar) getTerminalWidth() int {
	file, isFile := b.output.(*os.File)
	if !isFile || os.Getenv("TERM") == "dumb" {
		return 0
	}
	width, _, err := term.GetSize(int(file.Fd()))
	if err != nil {
		return 0
	}
	return width
}
