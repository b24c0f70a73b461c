package guest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// openUntrusted opens a regular file in the root file system or in /run. The
// attacker may have replaced it with a FIFO, or with a link into /proc, where the
// guest's own memory and executable are.
func openUntrusted(path string, flags int) (*os.File, error) {
	mountPoint := "/"
	if strings.HasPrefix(path, "/run/") {
		mountPoint = "/run/"
	}
	directory, err := openPath(mountPoint)
	if err != nil {
		return nil, err
	}
	defer unix.Close(directory)
	how := unix.OpenHow{Flags: uint64(flags | unix.O_NONBLOCK | unix.O_CLOEXEC), Resolve: unix.RESOLVE_NO_XDEV}
	if flags&unix.O_CREAT != 0 {
		how.Mode = 0o644
	}
	descriptor, err := unix.Openat2(directory, strings.TrimPrefix(path, mountPoint), &how)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		unix.Close(descriptor)
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// readUntrusted returns the first 64 KiB of a file, or "" if it is unreadable.
func readUntrusted(path string) string {
	const maxSize = 64 << 10
	file, err := openUntrusted(path, unix.O_RDONLY)
	if err != nil {
		return ""
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return string(content)
}

func appendUntrusted(path string, content []byte) error {
	file, err := openUntrusted(path, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// writeFile is os.WriteFile for a trusted path, in three system calls instead of eight.
func writeFile(path, content string) error { return writeFileAt(unix.AT_FDCWD, path, 0o644, content) }

func writeFileAt(directory int, path string, mode uint32, content string) error {
	descriptor, err := unix.Openat(directory, path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, mode)
	if err == nil {
		_, err = unix.Write(descriptor, []byte(content))
		unix.Close(descriptor)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// openPath returns an O_PATH descriptor.
func openPath(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", path, err)
	}
	return descriptor, nil
}
