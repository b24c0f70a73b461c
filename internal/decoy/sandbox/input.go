package sandbox

import (
	"cmp"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// newInputQueue requires a non-blocking stdin.
func (c *channel) newInputQueue(stdin *endpoint, sendEOF func()) *shell.InputQueue {
	queue := shell.NewInputQueue(stdin, c.session.credits, sendEOF, func(isPaused bool) { c.send(protocol.NewInputPause(c.number, isPaused)) })
	queue.TryWrite = func(data []byte) (size int) {
		stdin.useDescriptor(func(descriptor int) { size, _ = unix.Write(descriptor, data) }) // the queue handles the remainder
		return max(size, 0)
	}
	return queue
}

// handleClose hangs a terminal up at once. Another channel ends once its input has been read.
func (c *channel) handleClose() {
	queue := cmp.Or(c.input, c.forwardInput.Load())
	if queue == nil || c.terminal != nil || queue.IsDrained() {
		c.end()
		return
	}
	c.stdout.close()
	c.stderr.close()
	go func() {
		queue.WaitUntilDrained() // writes fail once the channel has ended
		c.end()
	}()
}
