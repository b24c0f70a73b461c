// Package netio does socket I/O with few system calls and thread wakeups, and
// with no buffer on an idle connection.
package netio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a stream socket that reads ahead into a pooled Buffer and can
// coalesce writes.
type Conn struct {
	net.Conn
	raw syscall.RawConn

	readMutex sync.Mutex
	// unread lies in buffer, which is nil while unread is empty.
	buffer    *Buffer
	unread    []byte
	readError error
	readHook  func()

	writeMutex sync.Mutex
	// corked is not nil between Cork and Uncork.
	corked     *[]byte
	unwritten  []byte
	mayWait    bool
	writeError error

	// The method values are fields so that they are not allocated for each call.
	readCallback, writeCallback func(fd uintptr) bool
}

// CorkCapacity is how much can be written after Cork without blocking. It leaves
// room for the overhead of TLS records below corkLimit, from which Write flushes.
const (
	CorkCapacity = corkLimit - corkLimit/8
	corkLimit    = 2 * BufferSize
)

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Wrap returns a Conn if conn is a TCP or Unix socket, and otherwise conn.
func Wrap(conn net.Conn) net.Conn {
	switch conn.(type) {
	case *net.TCPConn, *net.UnixConn:
	default:
		return conn
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{Conn: conn, raw: raw}
	c.readCallback, c.writeCallback = c.readAvailable, c.writeAvailable
	return c
}

func (c *Conn) Read(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(destination) == 0 {
		return 0, nil
	}
	if c.buffer == nil {
		if c.readHook != nil {
			c.readHook()
		}
		if err := c.raw.Read(c.readCallback); err != nil {
			return 0, err
		}
		if c.readError != nil {
			return 0, c.readError
		}
	}
	length := copy(destination, c.unread)
	if c.unread = c.unread[length:]; len(c.unread) == 0 {
		c.buffer.Release()
		c.buffer, c.unread = nil, nil
	}
	return length, nil
}

func (c *Conn) readAvailable(fd uintptr) bool {
	buffer := GetBuffer()
	length, err := Read(int(fd), buffer[:])
	if c.readError = nil; length > 0 {
		c.buffer, c.unread = buffer, buffer[:length]
		return true
	}
	buffer.Release()
	switch {
	case WouldBlock(err):
		return false
	case err == nil:
		c.readError = io.EOF
	default:
		c.readError = os.NewSyscallError("read", err)
	}
	return true
}

func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.corked == nil {
		return c.writeLocked(data, true)
	}
	if *c.corked = append(*c.corked, data...); len(*c.corked) < corkLimit {
		return len(data), nil
	}
	return len(data), c.flushLocked(true)
}

// TryWrite sends as much of data as needs no waiting, and returns that length.
// The next Write reports any error.
func (c *Conn) TryWrite(data []byte) int {
	if !c.writeMutex.TryLock() {
		return 0
	}
	defer c.writeMutex.Unlock()
	if c.corked != nil {
		return 0
	}
	length, _ := c.writeLocked(data, false)
	return length
}

func (c *Conn) flushLocked(mayWait bool) error {
	length, err := c.writeLocked(*c.corked, mayWait)
	if mayWait {
		length = len(*c.corked)
	}
	*c.corked = append((*c.corked)[:0], (*c.corked)[length:]...)
	return err
}

func (c *Conn) writeLocked(data []byte, mayWait bool) (int, error) {
	c.unwritten, c.mayWait = data, mayWait
	err := c.raw.Write(c.writeCallback)
	if err == nil {
		err = c.writeError
	}
	length := len(data) - len(c.unwritten)
	c.unwritten = nil
	return length, err
}

func (c *Conn) writeAvailable(fd uintptr) bool {
	for len(c.unwritten) > 0 && c.writeError == nil {
		length, err := Write(int(fd), c.unwritten)
		if WouldBlock(err) {
			return !c.mayWait
		}
		c.unwritten, c.writeError = c.unwritten[length:], os.NewSyscallError("write", err)
	}
	return true
}

func removeTLS(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return wrapper.NetConn()
	}
	return conn
}

func findConn(conn net.Conn) (*Conn, bool) {
	c, ok := removeTLS(conn).(*Conn)
	return c, ok
}

// Unwrap returns the socket below conn's TLS layer and Conn, if it has those.
// Bytes that were read ahead stay in conn.
func Unwrap(conn net.Conn) net.Conn {
	if c, ok := findConn(conn); ok {
		return c.Conn
	}
	return removeTLS(conn)
}

// SetReadHook makes a Read of conn call hook whenever it has used up the bytes
// that were read ahead. It reports false unless the socket was wrapped.
func SetReadHook(conn net.Conn, hook func()) bool {
	c, ok := findConn(conn)
	if ok {
		c.readMutex.Lock()
		defer c.readMutex.Unlock()
		c.readHook = hook
	}
	return ok
}

// Cork buffers the writes to conn until Uncork. It works below crypto/tls, which
// otherwise makes one system call for each record of at most 16 KiB. It has no
// effect unless the socket was wrapped.
func Cork(conn net.Conn) {
	if c, ok := findConn(conn); ok {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if c.corked == nil {
			c.corked = corkBuffers.Get().(*[]byte)
		}
	}
}

// TryCork corks conn only if size bytes can then be written without blocking.
func TryCork(conn net.Conn, size int) bool {
	c, ok := findConn(conn)
	if !ok || size > CorkCapacity || !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if c.corked != nil {
		return false
	}
	c.corked = corkBuffers.Get().(*[]byte)
	return true
}

// Uncork sends what was written since Cork.
func Uncork(conn net.Conn) error {
	_, err := uncork(conn, true)
	return err
}

// TryUncork is Uncork without waiting. If it returns false, conn stays corked
// with the unsent bytes, and Uncork reports any error.
func TryUncork(conn net.Conn) bool {
	isDone, _ := uncork(conn, false) // An error leaves unsent bytes.
	return isDone
}

func uncork(conn net.Conn, mayWait bool) (isDone bool, _ error) {
	c, ok := findConn(conn)
	if !ok {
		return true, nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.corked == nil {
		return true, nil
	}
	err := c.flushLocked(mayWait)
	if len(*c.corked) > 0 {
		return false, err
	}
	corkBuffers.Put(c.corked)
	c.corked = nil
	return true, err
}

type listener struct{ net.Listener }

// WrapListener applies Wrap to each accepted connection.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Wrap(conn), err
}
