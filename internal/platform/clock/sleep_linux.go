package clock

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timerFiles holds idle timer descriptors, as *os.File.
var timerFiles sync.Pool

// sleepUntil waits on a timer descriptor, which wakes one thread once. time.Sleep wakes it
// twice, because epoll_wait counts milliseconds, and wakes the runtime's monitor thread too.
func sleepUntil(deadline time.Time) {
	defer func() { time.Sleep(time.Until(deadline)) }() // returns at once unless a system call has failed
	file, isReused := timerFiles.Get().(*os.File)
	if !isReused {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		file = os.NewFile(uintptr(descriptor), "timer")
	}
	defer timerFiles.Put(file)
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			remaining := time.Until(deadline).Nanoseconds()
			return remaining <= 0 || unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(remaining)}, nil) != nil
		})
	}
}
