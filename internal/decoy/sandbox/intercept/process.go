package intercept

import (
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// process is a program that is blocked in a system call. The attacker controls
// all of its contents.
type process struct {
	directory *os.Root
	memory    *os.File
	arguments []string // nil before getName
}

func openProcess(pid uint32) (*process, error) {
	directory, err := os.OpenRoot(fmt.Sprint("/proc/", pid))
	if err != nil {
		return nil, err
	}
	p := &process{directory: directory}
	if p.memory, err = directory.OpenFile("mem", os.O_RDWR, 0); err != nil {
		directory.Close()
		return nil, err
	}
	return p, nil
}

func (p *process) close() {
	p.memory.Close()
	p.directory.Close()
}

func (p *process) getName() string {
	if p.arguments == nil {
		p.arguments = strings.Split(p.readFile("cmdline"), "\x00")
	}
	return path.Base(p.arguments[0])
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
	file, err := p.directory.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return string(content)
}

// readMemory returns fewer than size bytes if it reaches an unmapped page.
func (p *process) readMemory(address, size int64) []byte {
	data := make([]byte, size)
	count, _ := p.memory.ReadAt(data, address)
	return data[:count]
}

// writeMemory ignores errors, after which the program runs unchanged.
func (p *process) writeMemory(address int64, data []byte) {
	_, _ = p.memory.WriteAt(data, address)
}
