package sandbox

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// ProcessMemory is the memory of a process that runs a position-independent executable.
type ProcessMemory struct {
	*os.File
	// BaseAddress is the offset of the executable's address 0.
	BaseAddress int64
}

// OpenMemory returns the memory of the oldest process that runs program and has titlePart in its
// command line. If attacker's code has run in the sandbox, the process and its memory may be its own.
func (s *Sandbox) OpenMemory(program, titlePart string) (ProcessMemory, error) {
	for _, pid := range s.procDirectory.listPIDs() {
		if titlePart != "" && !strings.Contains(s.procDirectory.readFile(pid+"/cmdline"), titlePart) {
			continue
		}
		var firstMappings [256]byte
		s.procDirectory.useDescriptor(pid+"/maps", func(file int) { _, _ = unix.Read(file, firstMappings[:]) }) // the process may have exited
		mapping, _, _ := strings.Cut(string(firstMappings[:]), "\n")
		var memory ProcessMemory
		if _, err := fmt.Sscanf(mapping, "%x-", &memory.BaseAddress); err != nil || !strings.HasSuffix(mapping, program) {
			continue
		}
		err := os.ErrProcessDone
		s.procDirectory.useDescriptor(pid, func(directory int) {
			var descriptor int
			if descriptor, err = unix.Openat(directory, "mem", unix.O_RDWR|unix.O_CLOEXEC, 0); err == nil {
				memory.File = os.NewFile(uintptr(descriptor), "the memory of "+program)
			}
		})
		return memory, err
	}
	return ProcessMemory{}, fmt.Errorf("no process runs %s", program)
}
