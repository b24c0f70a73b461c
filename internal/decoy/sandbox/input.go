package sandbox

import (
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol/shell"
)

// newInputQueue requires a non-blocking stdin.
func (c *channel) newInputQueue(stdin *os.File, sendEOF func()) *shell.InputQueue {
	queue := shell.NewInputQueue(stdin, sendEOF)
	queue.TryWrite = func(data []byte) (size int) {
		useDescriptor(stdin, func(descriptor int) { size, _ = unix.Write(descriptor, data) }) // the queue handles the remainder
		return max(size, 0)
	}
	if c.terminal == nil {
		queue.ReportPause = func(isPaused bool) { c.send(shell.NewInputPause(c.number, isPaused)) }
	}
	return queue
}
