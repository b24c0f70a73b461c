package proxy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/dataplane/rawtcp"
)

const (
	stallCheckInterval = time.Second
	// logStallTimeout ends a session that waits for the log although its socket is
	// still established. An attacker's FIN stays queued behind unacknowledged
	// data, so the proxy may never receive it.
	logStallTimeout = 2 * time.Minute
)

var (
	errInputComplete = errors.New("the attacker has closed its socket")
	errLogStalled    = errors.New("capture log stalled")
)

// waitCounter measures one wait at a time in units of stallCheckInterval. It
// needs no timer or clock on the session's path.
type waitCounter struct{ tickCount atomic.Int32 }

func (w *waitCounter) beginWait() { w.tickCount.Store(1) }
func (w *waitCounter) endWait()   { w.tickCount.Store(0) }

// addTick returns a lower bound of the current wait's duration.
func (w *waitCounter) addTick() time.Duration {
	if count := w.tickCount.Load(); count > 0 && w.tickCount.CompareAndSwap(count, count+1) {
		return time.Duration(count-1) * stallCheckInterval
	}
	return 0
}

// monitorStalls checks the sockets of the connections that wait for the log,
// until ctx ends. They do not read, and so cannot detect a close themselves.
// It also makes the commits that no event causes, and bounds the buffers.
func (s *server) monitorStalls(ctx context.Context) {
	for sleep.For(ctx, stallCheckInterval) {
		var users []bufferUser
		for key := range s.connections.Range {
			c := key.(*connection)
			if duration := max(c.socket.capacityWait.addTick(), c.socket.barrierWait.addTick()); duration > 0 {
				c.handleStall(duration)
			}
			if r := c.relay.Load(); r != nil {
				r.reviewCommits()
				users = append(users, r)
			}
		}
		s.buffers.reviewBuffers(users, failpoint.Override("total-buffer-limit", totalBufferLimit))
	}
}

func (c *connection) handleStall(duration time.Duration) {
	state := c.getTCPInfo().State
	if duration >= getStallTimeout(state) {
		go c.abortSession(errLogStalled)
	} else if state != unix.BPF_TCP_ESTABLISHED {
		// The receive buffer bounds the remaining input, and a close would log it too.
		c.socket.cancelCapacityWait(errInputComplete)
	}
}

func getStallTimeout(tcpState uint8) time.Duration {
	switch tcpState {
	case unix.BPF_TCP_ESTABLISHED:
		return logStallTimeout
	case unix.BPF_TCP_CLOSE_WAIT: // The attacker may still read.
		return drainTimeout
	default:
		return 2 * stallCheckInterval
	}
}

func (c *connection) getTCPInfo() *unix.TCPInfo {
	result := &unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	if raw, err := c.tcp.SyscallConn(); err == nil {
		_ = rawtcp.Control(raw, func(fd int) error { // An error means a closed socket.
			info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
			if err == nil {
				result = info
			}
			return err
		})
	}
	return result
}
