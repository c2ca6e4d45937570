//go:build !linux

package clock

import "time"

func sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }
