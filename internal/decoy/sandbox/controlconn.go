package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/decoy/sandbox/control"
)

// controlConn is the machine's end of a control socket.
type controlConn struct {
	socket *net.UnixConn
	mutex  sync.Mutex // held for the whole of a call

	// sendMutex is held for reading while a request is sent.
	sendMutex sync.RWMutex
	isRevoked bool

	// postCount counts the calls of post. A reply has followed confirmedCount of them.
	postCount, confirmedCount atomic.Uint64
}

// revoke makes all further requests fail, and returns a new connection to the peer.
func (c *controlConn) revoke() *controlConn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.isRevoked = true
	return &controlConn{socket: c.socket}
}

// requestError is the answer of a working peer to a request that failed.
type requestError string

func (e requestError) Error() string { return string(e) }

// newControlPair returns a connection and the socket to pass to its peer.
func newControlPair() (*controlConn, int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, -1, os.NewSyscallError("socketpair", err)
	}
	conn, err := ConvertToConn(pair[0])
	if err != nil {
		unix.Close(pair[1])
		return nil, -1, err
	}
	return &controlConn{socket: conn.(*net.UnixConn)}, pair[1], nil
}

// ConvertToConn takes ownership of the descriptor socket, even if it fails.
func ConvertToConn(socket int) (net.Conn, error) {
	file := os.NewFile(uintptr(socket), "socket")
	defer file.Close()
	return net.FileConn(file)
}

// close makes the peer exit, or else shut down and wait for its recovery.
func (c *controlConn) close() { c.socket.Close() }

// post sends request with copies of descriptors, and does not wait. If the
// request fails, the peer logs the error and exits.
func (c *controlConn) post(request control.Request, descriptors ...int) error {
	defer c.postCount.Add(1)
	return c.sendPacket(control.EncodeRequest(request, true), descriptors)
}

// hasPendingPosts reports whether the peer may not have served each posted request.
func (c *controlConn) hasPendingPosts() bool { return c.postCount.Load() != c.confirmedCount.Load() }

func (c *controlConn) sendPacket(packet []byte, descriptors []int) error {
	c.sendMutex.RLock()
	defer c.sendMutex.RUnlock()
	if c.isRevoked {
		return errReset
	}
	var err error = unix.EMSGSIZE
	if len(packet) <= control.MaxPacketSize {
		_, _, err = c.socket.WriteMsgUnix(packet, control.EncodeRights(descriptors), nil)
	}
	if err != nil {
		return fmt.Errorf("send control request of %d bytes: %w", len(packet), err)
	}
	return nil
}

// call sends request with copies of descriptors. If ctx ends and no reply follows
// shortly, the connection is closed, because a late reply would be taken for that
// of the next call.
func (c *controlConn) call(ctx context.Context, request control.Request, descriptors ...int) (control.Reply, error) {
	if err := ctx.Err(); err != nil {
		return control.Reply{}, err
	}
	done := make(chan struct{})
	defer close(done)
	defer context.AfterFunc(ctx, func() {
		// A responsive guest may be serving other sessions and must survive.
		const gracePeriod = time.Second
		select {
		case <-done:
		case <-time.After(gracePeriod):
			c.close()
		}
	})()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	postCount := c.postCount.Load()
	if err := c.sendPacket(control.EncodeRequest(request, false), descriptors); err != nil {
		return control.Reply{}, err
	}
	reply, err := c.receiveReply()
	if err != nil {
		control.CloseDescriptors(reply.Descriptors...)
		return control.Reply{}, fmt.Errorf("receive control reply: %w", errors.Join(ctx.Err(), err))
	}
	if c.confirmedCount.Store(postCount); reply.Error != "" {
		return control.Reply{}, requestError(reply.Error)
	}
	return reply, nil
}

func (c *controlConn) receiveReply() (control.Reply, error) {
	buffer := netio.GetBuffer()
	defer buffer.Release()
	var rights [control.RightsBufferSize]byte
	size, rightsSize, flags, _, err := c.socket.ReadMsgUnix(buffer[:control.MaxPacketSize], rights[:])
	if err != nil {
		return control.Reply{}, err
	}
	reply, err := control.DecodeReply(buffer[:size])
	if reply.Descriptors = control.DecodeRights(rights[:rightsSize]); flags&unix.MSG_CTRUNC != 0 {
		err = unix.EMFILE
	}
	return reply, err
}
