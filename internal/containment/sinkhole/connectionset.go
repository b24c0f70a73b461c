package sinkhole

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// idleTimeout is the time without traffic after which a connection yields to a new one at the limit.
const idleTimeout = time.Second

// trackedConn remembers the time of its latest read or write.
type trackedConn struct {
	socket       *net.TCPConn
	activityTime atomic.Pointer[time.Time]
}

func (c *trackedConn) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.socket.Read(buffer)
}

func (c *trackedConn) Write(data []byte) (int, error) {
	defer c.recordActivity()
	return c.socket.Write(data)
}

func (c *trackedConn) recordActivity() {
	now := time.Now()
	c.activityTime.Store(&now)
}

// connectionSet bounds the connections that are being served. It is safe for concurrent use.
type connectionSet struct {
	tokens semaphore

	mutex sync.Mutex
	// open omits the connections that have been closed as idle, and have yet to release their tokens.
	open map[*trackedConn]struct{}
}

func newConnectionSet(limit int) *connectionSet {
	return &connectionSet{tokens: make(semaphore, limit), open: map[*trackedConn]struct{}{}}
}

// acquireToken closes an idle connection if no token is free, and fails when ctx ends.
func (s *connectionSet) acquireToken(ctx context.Context) (isAcquired bool) {
	for ctx.Err() == nil {
		select {
		case s.tokens <- struct{}{}:
			return true
		default:
		}
		attempt, cancel := context.WithTimeout(ctx, s.closeIdleConnection())
		isAcquired = s.tokens.acquireToken(attempt)
		if cancel(); isAcquired {
			return true
		}
	}
	return false
}

// closeIdleConnection closes the one with the oldest activity, if that is idle. It returns the delay before the next call.
func (s *connectionSet) closeIdleConnection() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var oldest *trackedConn
	var longestIdleTime time.Duration
	for conn := range s.open {
		if idleTime := time.Since(*conn.activityTime.Load()); idleTime > longestIdleTime {
			oldest, longestIdleTime = conn, idleTime
		}
	}
	if longestIdleTime < idleTimeout {
		return idleTimeout - longestIdleTime
	}
	delete(s.open, oldest)
	oldest.socket.Close()
	return idleTimeout
}

// addConnection requires a token, which removeConnection releases.
func (s *connectionSet) addConnection(socket *net.TCPConn) *trackedConn {
	conn := &trackedConn{socket: socket}
	conn.recordActivity()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open[conn] = struct{}{}
	return conn
}

func (s *connectionSet) removeConnection(conn *trackedConn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.open, conn)
	s.tokens.releaseToken()
}
