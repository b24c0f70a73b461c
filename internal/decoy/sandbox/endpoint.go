package sandbox

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// endpoint is the machine's non-blocking end of a pipe, pty or socket. It joins the runtime's
// poller only once a call has to wait, because from then on each event wakes a thread. It is
// safe for concurrent use.
type endpoint struct {
	mutex sync.RWMutex
	// descriptor is -1 after close. It belongs to file once that is set.
	descriptor int
	file       *os.File
}

// The indexes of a pipe's ends.
const readEnd, writeEnd = 0, 1

func openPipe(localEnd int) (local *endpoint, remote int, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, -1, os.NewSyscallError("pipe2", err)
	}
	_, _ = unix.FcntlInt(uintptr(ends[localEnd]), unix.F_SETFL, unix.O_NONBLOCK) // the arguments are valid
	return &endpoint{descriptor: ends[localEnd]}, ends[1-localEnd], nil
}

// useDescriptor calls use unless e is nil or closed.
func (e *endpoint) useDescriptor(use func(descriptor int)) {
	if e == nil {
		return
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.descriptor >= 0 {
		use(e.descriptor)
	}
}

// getFile returns a file whose calls wait in the poller. They fail once e is closed.
func (e *endpoint) getFile() *os.File {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.file == nil && e.descriptor >= 0 {
		e.file = os.NewFile(uintptr(e.descriptor), "endpoint")
	}
	return e.file
}

// waitForRead calls read whenever e may be readable, until that returns true. It fails
// after a close or the deadline of the file.
func (e *endpoint) waitForRead(read func(descriptor uintptr) (isDone bool)) (isDone bool) {
	e.useDescriptor(func(descriptor int) { isDone = e.file == nil && read(uintptr(descriptor)) })
	if isDone {
		return true
	}
	raw, err := e.getFile().SyscallConn()
	return err == nil && raw.Read(read) == nil
}

func (e *endpoint) Write(data []byte) (int, error) { return e.getFile().Write(data) }

// close accepts a nil or closed e.
func (e *endpoint) close() {
	if e == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.file != nil {
		e.file.Close()
	} else if e.descriptor >= 0 {
		unix.Close(e.descriptor)
	}
	e.descriptor = -1
}
