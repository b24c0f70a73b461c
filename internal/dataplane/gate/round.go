package gate

import (
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// roundSize is the number of reads between two polls of the network.
const roundSize = 64

// roundLimiter makes a saturated process finish exchanges before it starts more.
// The runtime polls the network only when no goroutine is runnable, so replies
// and acknowledgements would otherwise wait behind every readable connection,
// until their sessions have left the CPU's cache.
type roundLimiter struct {
	// event is an eventfd. The poll that reports it ends the round.
	event *os.File

	mutex sync.Mutex
	// admitted wakes its waiters in order.
	admitted                sync.Cond
	readCount, waitingCount int
	isClosed                bool
}

func openRoundLimiter() (*roundLimiter, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	l := &roundLimiter{event: os.NewFile(uintptr(fd), "eventfd")}
	l.admitted.L = &l.mutex
	go func() {
		raw, _ := l.event.SyscallConn()   // It fails only for a nil file.
		_ = raw.Read(func(uintptr) bool { // It returns after Close.
			l.beginRound()
			return false
		})
	}()
	return l, nil
}

func (l *roundLimiter) admitRead() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readCount < roundSize {
		l.countReadLocked()
	} else if !l.isClosed {
		l.waitingCount++
		l.admitted.Wait()
	}
}

// countReadLocked signals the event early, so that no read waits in a process
// that is sometimes idle.
func (l *roundLimiter) countReadLocked() {
	if l.readCount++; l.readCount != roundSize/2 {
		return
	}
	raw, _ := l.event.SyscallConn()    // It fails only for a nil file.
	_ = raw.Control(func(fd uintptr) { // It fails only after Close.
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)) // The counter cannot overflow.
	})
}

func (l *roundLimiter) beginRound() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.readCount = 0; l.readCount < roundSize && l.waitingCount > 0; l.waitingCount-- {
		l.countReadLocked()
		l.admitted.Signal()
	}
}

func (l *roundLimiter) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.admitted.Broadcast()
	l.mutex.Unlock()
	return l.event.Close()
}
