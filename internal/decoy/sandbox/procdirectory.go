package sandbox

import (
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// procDirectory is the /proc of a sandbox. Its methods ignore errors, since a process can exit at any time.
type procDirectory struct{ file *os.File }

// useDescriptor calls use if path can be opened. It never enters the mounts of the
// synthetic daemons, whose files the attacker can replace.
func (p procDirectory) useDescriptor(path string, use func(descriptor int)) {
	if descriptor := p.openEntry(path); descriptor >= 0 {
		defer unix.Close(descriptor)
		use(descriptor)
	}
}

// openEntry returns -1 after an error.
func (p procDirectory) openEntry(path string) int {
	entry := -1
	useDescriptor(p.file, func(directory int) {
		how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS}
		if descriptor, err := unix.Openat2(directory, path, &how); err == nil {
			entry = descriptor
		}
	})
	return entry
}

// useEntry is useDescriptor for a caller that needs a file.
func (p procDirectory) useEntry(path string, use func(entry *os.File)) {
	if descriptor := p.openEntry(path); descriptor >= 0 {
		entry := os.NewFile(uintptr(descriptor), path)
		defer entry.Close()
		use(entry)
	}
}

func (p procDirectory) readFile(path string) string {
	var content []byte
	p.useDescriptor(path, func(descriptor int) {
		var buffer [2048]byte
		for {
			size, err := unix.Read(descriptor, buffer[:])
			if content = append(content, buffer[:max(size, 0)]...); size <= 0 && err != unix.EINTR {
				return
			}
		}
	})
	return string(content)
}

// readStat returns the kernel's file stat of a process, also if backdateServer has covered that. It is empty for a synthetic one.
func (p procDirectory) readStat(pid string) string {
	if stat := p.readFile(pid + "/stat"); stat != "" {
		return stat
	}
	return p.readFile(pid + "/task/" + pid + "/stat")
}

func (p procDirectory) listNames(path string) []string { return p.listNamesFrom(path, 0) }

func (p procDirectory) listNamesFrom(path string, offset int64) (names []string) {
	p.useDescriptor(path, func(directory int) {
		var buffer [4096]byte
		_, err := unix.Seek(directory, offset, io.SeekStart)
		for size := 1; size > 0 && err == nil || err == unix.EINTR; {
			size, err = unix.Getdents(directory, buffer[:])
			_, _, names = unix.ParseDirent(buffer[:max(size, 0)], -1, names)
		}
	})
	return names
}

// listPIDs skips the fifty other entries of the directory, unless the kernel has another order.
func (p procDirectory) listPIDs() []string {
	const firstProcessOffset = 256
	names := p.listNamesFrom(".", firstProcessOffset)
	if !slices.Contains(names, "1") {
		names = p.listNames(".")
	}
	return slices.DeleteFunc(names, func(name string) bool { return name[0] < '0' || name[0] > '9' })
}
