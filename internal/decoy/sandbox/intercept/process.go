package intercept

import (
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// process is a program that is blocked in a system call. The attacker controls
// all of its contents.
type process struct {
	// directory is /proc/PID, and memory is its file "mem".
	directory, memory int
	arguments         []string // nil before getArguments
}

// openProcess avoids package os, whose files would take five more system calls each.
func openProcess(pid uint32) (*process, error) {
	directory, err := unix.Open("/proc/"+strconv.Itoa(int(pid)), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	memory, err := unix.Openat(directory, "mem", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		unix.Close(directory)
		return nil, err
	}
	return &process{directory: directory, memory: memory}, nil
}

func (p *process) close() {
	unix.Close(p.memory)
	unix.Close(p.directory)
}

func (p *process) getArguments() []string {
	if p.arguments == nil {
		p.arguments = strings.Split(p.readFile("cmdline"), "\x00")
	}
	return p.arguments
}

func (p *process) getName() string { return path.Base(p.getArguments()[0]) }

// readLink returns the target of a link in /proc/PID, or "" after an error.
func (p *process) readLink(name string) string {
	var target [unix.PathMax]byte
	size, _ := unix.Readlinkat(p.directory, name, target[:])
	return string(target[:max(size, 0)])
}

// getUserID returns the host's id of the effective user, or -2 after an error.
func (p *process) getUserID() int {
	realID, effectiveID := 0, -2
	_, rest, _ := strings.Cut(p.readFile("status"), "\nUid:") // the kernel escapes a newline in the name
	_, _ = fmt.Sscan(rest, &realID, &effectiveID)
	return effectiveID
}

func (p *process) readPath(address uint64) string {
	text, _, _ := strings.Cut(string(p.readMemory(int64(address), unix.PathMax)), "\x00")
	return text
}

// readFile returns the first 64 KiB of a file in /proc/PID, or "" after an error.
func (p *process) readFile(name string) string {
	const maxSize = 64 << 10
	descriptor, err := unix.Openat(p.directory, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return string(content)
}

// readMemory returns fewer than size bytes if it reaches an unmapped page.
func (p *process) readMemory(address, size int64) []byte {
	data := make([]byte, size)
	count, _ := unix.Pread(p.memory, data, address)
	return data[:max(count, 0)]
}

// writeMemory can fail, after which the program runs unchanged.
func (p *process) writeMemory(address int64, data []byte) (ok bool) {
	size, _ := unix.Pwrite(p.memory, data, address)
	return size == len(data)
}

var guestSession = regexp.MustCompile(`\nNSsid:.*\t1\n`)

// isScript reports whether p is in the session of the sandbox's process 1, as the machine's own scripts are.
func (p *process) isScript() bool { return guestSession.MatchString(p.readFile("status")) }
