// Package processtime reads the clock of the calling process.
package processtime

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the CPU time of all threads.
func ReadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // The clock always exists.
	return time.Duration(value.Nano())
}
