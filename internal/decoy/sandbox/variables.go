package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// WriteVariables changes global variables of the oldest process that runs the
// position-independent executable program. values holds their contents by symbol
// address. No attacker's code may have run in the sandbox.
func (s *Sandbox) WriteVariables(program string, values map[uint64][]byte) error {
	for _, pid := range s.procDirectory.listNames(".") {
		if pid[0] < '0' || pid[0] > '9' {
			continue
		}
		var firstMappings [256]byte
		s.procDirectory.useEntry(pid+"/maps", func(file *os.File) { _, _ = file.Read(firstMappings[:]) }) // the process may have exited
		mapping, _, _ := strings.Cut(string(firstMappings[:]), "\n")
		if !strings.HasSuffix(mapping, program) {
			continue
		}
		var baseAddress uint64
		_, err := fmt.Sscanf(mapping, "%x-", &baseAddress)
		memory := -1
		s.procDirectory.useEntry(pid, func(directory *os.File) {
			memory, _ = unix.Openat(int(directory.Fd()), "mem", unix.O_WRONLY|unix.O_CLOEXEC, 0) // Pwrite reports a failure
		})
		for address, value := range values {
			_, writeErr := unix.Pwrite(memory, value, int64(baseAddress+address))
			err = errors.Join(err, os.NewSyscallError("write the memory of "+program, writeErr))
		}
		unix.Close(memory)
		return err
	}
	return fmt.Errorf("no process runs %s", program)
}
