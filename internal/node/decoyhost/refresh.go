package decoyhost

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
)

// A request's time is earlier than the true one by its delay, so only a clock that
// is ahead by more than any delay is set back.
const maxClockLag, maxClockLead = 20 * time.Millisecond, time.Minute

// applyRefresh replaces what all copies of a virtual machine's snapshot would share.
func applyRefresh(refresh link.Refresh) error {
	lag := time.Until(refresh.Time)
	if lag < maxClockLag && lag > -maxClockLead {
		return nil
	}
	now := unix.NsecToTimespec(refresh.Time.UnixNano())
	if err := errors.Join(unix.ClockSettime(unix.CLOCK_REALTIME, &now), reseedKernel(refresh.Entropy)); err != nil {
		return fmt.Errorf("correct the clock by %s and reseed the random generator: %w", lag, err)
	}
	return nil
}

func reseedKernel(entropy string) error {
	device, err := os.OpenFile("/dev/urandom", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	_, err = device.WriteString(entropy)
	return errors.Join(err, unix.IoctlSetInt(int(device.Fd()), unix.RNDRESEEDCRNG, 0))
}

// getWarmSlotCount returns 0 for the default.
func getWarmSlotCount(settings config.DecoyHost) int {
	if settings.IsSingleSlot() {
		return 1
	}
	return 0
}

// computeSlotLimits keeps one slot from taking all memory of a small virtual machine,
// which also holds the slot's files. Zero values select the defaults.
func computeSlotLimits(settings config.DecoyHost) full.Limits {
	const defaultLimit, sharedDivisor, wholeDivisor = 1 << 30, 8, 2
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // fails only for an invalid address
	memorySize := system.Totalram * uint64(system.Unit)
	switch {
	case settings.IsSingleSlot():
		return full.Limits{DiskBytes: memorySize / wholeDivisor, MemoryBytes: memorySize, CPUPercent: 100 * uint64(runtime.NumCPU())}
	case settings.IsVM():
		limit := min(memorySize/sharedDivisor, defaultLimit)
		return full.Limits{DiskBytes: limit, MemoryBytes: limit}
	default:
		return full.Limits{}
	}
}
