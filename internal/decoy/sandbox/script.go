package sandbox

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
)

// Linux has no event for a process that begins to wait for a pipe. The poll
// interval is a quarter of the time that the line has taken, within these bounds.
const minimumBoundaryInterval, maximumBoundaryInterval = 200 * time.Microsecond, time.Second

// watchBoundary follows each write to stdin. It reports the boundary of a
// script's line (protocol.Script) unless more input comes first.
func (c *channel) watchBoundary(input protocol.Message) {
	if c.cancelBoundary != nil {
		c.cancelBoundary()
	}
	if !input.ExpectsBoundary() || c.terminal != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.cancelBoundary = cancel
	go func() {
		for startTime := time.Now(); !c.isAtBoundary(); {
			select {
			case <-time.After(min(max(time.Since(startTime)/4, minimumBoundaryInterval), maximumBoundaryInterval)):
			case <-ctx.Done():
				return
			}
		}
		c.send(protocol.Message{Channel: c.number, Flags: protocol.Script})
	}()
}

// isAtBoundary reports whether all input was read, its reader waits for more,
// and all output was sent. Each condition stays true once those before it are.
func (c *channel) isAtBoundary() bool {
	return isPipeEmpty(c.stdin) && c.session.sandbox.procDirectory.isWaitingFor(c.stdin) &&
		isPipeEmpty(c.stdout) && isPipeEmpty(c.stderr) && c.activeReadCount.Load() == 0
}

func isPipeEmpty(pipe *endpoint) (isEmpty bool) {
	pipe.useDescriptor(func(descriptor int) {
		size, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ)
		isEmpty = err == nil && size == 0
	})
	return isEmpty
}

// isWaitingFor reports whether a process is blocked in a read of pipe, and no
// other, such as a later one in its pipeline, is running.
func (p procDirectory) isWaitingFor(pipe *endpoint) (isWaiting bool) {
	var status unix.Stat_t
	pipe.useDescriptor(func(descriptor int) { _ = unix.Fstat(descriptor, &status) }) // no pipe has inode 0
	for _, pid := range p.listPIDs() {
		if pid == "1" {
			continue
		}
		call := p.readFile(pid + "/syscall")
		if call == "running\n" {
			return false
		}
		var number, descriptor int
		if _, err := fmt.Sscanf(call, "%d %v", &number, &descriptor); err == nil && number == unix.SYS_READ {
			isWaiting = isWaiting || p.describeDescriptor(pid, descriptor) == fmt.Sprintf("pipe:[%d]", status.Ino)
		}
	}
	return isWaiting
}

func (p procDirectory) describeDescriptor(pid string, descriptor int) (target string) {
	p.useDescriptor(pid+"/fd", func(directory int) {
		var buffer [32]byte
		size, _ := unix.Readlinkat(directory, fmt.Sprint(descriptor), buffer[:]) // the process may have exited
		target = string(buffer[:max(size, 0)])
	})
	return target
}
