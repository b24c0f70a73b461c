package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
)

// useDescriptor calls use unless file has been closed.
func useDescriptor(file *os.File, use func(descriptor int)) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// readChunks reads the non-blocking source to its end, and holds no buffer while
// it waits. consume may retain data.
//
// The reads must not be raw system calls: a program can hold the lock of its
// pipe, and would then stop the garbage collector of the whole machine.
func (c *channel) readChunks(source *endpoint, consume func(data []byte)) {
	const maxChunkSize = 64 << 10
	var chunk []byte
	readAvailable := func(descriptor uintptr) bool {
		buffer := netio.GetBuffer()
		defer buffer.Release()
		c.activeReadCount.Add(1)
		size, err := unix.Read(int(descriptor), buffer[:maxChunkSize])
		chunk = bytes.Clone(buffer[:max(size, 0)])
		if len(chunk) == 0 {
			c.activeReadCount.Add(-1)
		}
		return !errors.Is(err, unix.EAGAIN)
	}
	for source.waitForRead(readAvailable) && len(chunk) > 0 {
		consume(chunk)
		c.activeReadCount.Add(-1)
		c.session.credits.WaitForCredit(c.ctx, c.number)
	}
}

// createMemoryFile returns an empty file that is in no file system.
func createMemoryFile(name string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// createOutputFile returns a memory file for a program of the sandbox, whose quotas do
// not cover it. It holds sizeLimit zero bytes and cannot grow.
func createOutputFile(name string, sizeLimit int64) (*os.File, error) {
	file, err := createMemoryFile(name)
	if err != nil {
		return nil, err
	}
	if err = file.Truncate(sizeLimit); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("limit %s to %d bytes: %w", name, sizeLimit, err)
	}
	return file, nil
}

// readOutputFile returns up to sizeLimit bytes of what was written to file.
func readOutputFile(file *os.File, sizeLimit int64) ([]byte, error) {
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, min(size, sizeLimit)))
}
