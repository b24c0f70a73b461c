package procfiles

import (
	"time"

	"golang.org/x/sys/unix"
)

// DescribeSystem returns the result of sysinfo(2) that agrees with the sandbox's files, once it is bound.
func (r Registration) DescribeSystem() (info unix.Sysinfo_t, isBound bool) {
	stored, isBound := views.Load(r.userNamespace)
	machineMemory, err := getMachineMemory()
	if !isBound || err != nil {
		return info, false
	}
	host, now := stored.(*view).host, time.Now()
	memory, load := host.ComputeMemory(host.DeriveMeanMemory(machineMemory), now), host.ComputeLoad(host.DeriveMeanLoad(), now)
	getBytes := func(name string) uint64 { return uint64(memory.GetValue(name)) << 10 }
	info = unix.Sysinfo_t{
		Uptime: int64(now.Sub(host.BootTime).Seconds()) + 1, Procs: uint16(load.ThreadCount), Unit: 1, // The kernel rounds the uptime up.
		Totalram: getBytes("MemTotal"), Freeram: getBytes("MemFree"), Sharedram: getBytes("Shmem"), Bufferram: getBytes("Buffers"),
		Totalswap: getBytes("SwapTotal"), Freeswap: getBytes("SwapFree"),
	}
	for index, average := range load.Averages {
		info.Loads[index] = uint64(average * (1 << unix.SI_LOAD_SHIFT))
	}
	return info, true
}
