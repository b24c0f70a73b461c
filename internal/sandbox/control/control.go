// Package control is the request and reply protocol between a machine and its
// guests and launcher. Both ends come from the same build, so their versions
// cannot differ.
package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
)

// Request has exactly one field set. Each comment names the descriptors that
// accompany the request.
type Request struct {
	// Launch is the only request to a launcher. It carries the control socket of
	// the new guest.
	Launch *Launch `json:",omitempty"`
	// Boot is the first request. It carries the archive and index of each image,
	// and then a detached mount for each of its MountPoints.
	Boot *Boot `json:",omitempty"`
	// Bind sets the host name, boot time and first PID.
	Bind *protocol.Binding `json:",omitempty"`
	// OpenShell carries a stream socket on which to serve shell messages.
	OpenShell *protocol.Binding `json:",omitempty"`
	// Run carries stdout and stderr and is answered when the command exits.
	Run *Command `json:",omitempty"`
	// Dial is answered with a connected socket.
	Dial *Flow `json:",omitempty"`
}

// Launch selects the id mapping of a new sandbox.
type Launch struct {
	User   string
	HostID int
}

// Boot configures a new sandbox.
type Boot struct {
	ImageCount  int
	MountPoints []string
	Limits      Limits
	// SingleID is true if the user namespace maps only the guest's own ids.
	SingleID bool
}

// Limits bounds the resources of one sandbox.
type Limits struct {
	// DiskBytes is the size of the root file system.
	DiskBytes uint64
	// MemoryBytes limits the sum over all processes.
	MemoryBytes uint64
	// ProcessCount includes threads.
	ProcessCount uint64
}

// Command is a shell script to run inside the sandbox.
type Command struct {
	Script      string
	Environment []string
	User        string
}

// Flow is a TCP connection inside the sandbox, as its server sees it.
type Flow struct {
	Source netip.AddrPort
	Target netip.AddrPort
}

// Reply answers a request.
type Reply struct {
	// PID answers Launch.
	PID   int        `json:",omitempty"`
	Files []*os.File `json:"-"`
}

type replyPacket struct {
	Reply
	Error string `json:",omitempty"`
}

const (
	maxPacketSize = 32 << 10
	maxFileCount  = 8
)

// Conn is one end of a SOCK_SEQPACKET control socket.
type Conn struct {
	socket *net.UnixConn
	mutex  sync.Mutex // held for the whole of a call
	buffer [maxPacketSize]byte
	// postedCount is the number of replies to Post that have not been read.
	postedCount int
}

// NewPair returns a connection and the socket to pass to its peer.
func NewPair() (*Conn, *os.File, error) {
	local, remote, err := NewSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, nil, err
	}
	conn, err := newConn(local)
	if err != nil {
		remote.Close()
		return nil, nil, err
	}
	return conn, remote, nil
}

// newConn takes ownership of file.
func newConn(file *os.File) (*Conn, error) {
	conn, err := ConvertToConn(file)
	if err != nil {
		return nil, err
	}
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		conn.Close()
		return nil, fmt.Errorf("control socket has type %T, expected a Unix socket", conn)
	}
	return &Conn{socket: socket}, nil
}

// Close closes the socket, which makes the peer exit.
func (c *Conn) Close() error { return c.socket.Close() }

// Post sends request without waiting. If the request fails, the next Call returns
// its error and closes the connection.
func (c *Conn) Post(request Request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.send(request, nil); err != nil {
		return fmt.Errorf("send control request: %w", err)
	}
	c.postedCount++
	return nil
}

// Call sends request with copies of files. If ctx ends and no reply follows
// shortly, the connection is closed, because a late reply would be taken for that
// of the next call.
func (c *Conn) Call(ctx context.Context, request Request, files ...*os.File) (Reply, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return Reply{}, err
	}
	done := make(chan struct{})
	defer close(done)
	defer context.AfterFunc(ctx, func() {
		// A responsive guest may be serving other sessions and must survive.
		const gracePeriod = time.Second
		select {
		case <-done:
		case <-time.After(gracePeriod):
			c.Close()
		}
	})()
	if err := c.send(request, files); err != nil {
		return Reply{}, fmt.Errorf("send control request: %w", err)
	}
	for ; c.postedCount > 0; c.postedCount-- {
		reply, err := c.receiveReply(ctx)
		if err != nil {
			c.Close()
			return Reply{}, err
		}
		CloseFiles(reply.Files)
	}
	return c.receiveReply(ctx)
}

func (c *Conn) receiveReply(ctx context.Context) (Reply, error) {
	var result replyPacket
	files, err := c.receive(&result)
	if err != nil {
		return Reply{}, fmt.Errorf("receive control reply: %w", errors.Join(ctx.Err(), err))
	}
	if result.Error != "" {
		CloseFiles(files)
		return Reply{}, fmt.Errorf("control request failed: %q", result.Error)
	}
	result.Files = files
	return result.Reply, nil
}

// Handler answers a request. The caller closes files and those of the reply.
type Handler func(request Request, files []*os.File) (Reply, error)

// ServeStdin answers the requests on stdin, and exits when the peer closes.
func ServeStdin(handle Handler) {
	conn, err := newConn(os.Stdin)
	if err == nil {
		err = conn.serve(handle)
	}
	// EPIPE and ECONNRESET mean that the peer closed before it read a reply.
	if errors.Is(err, io.EOF) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		unix.Exit(0)
	}
	fmt.Fprintln(os.Stderr, "serve sandbox control socket:", err)
	unix.Exit(1)
}

func (c *Conn) serve(handle Handler) error {
	for {
		var request Request
		requestFiles, err := c.receive(&request)
		if err != nil {
			return err
		}
		var result replyPacket
		if result.Reply, err = handle(request, requestFiles); err != nil {
			result.Error = err.Error()
		}
		CloseFiles(requestFiles)
		err = c.send(result, result.Files)
		CloseFiles(result.Files)
		if err != nil {
			return err
		}
	}
}

func (c *Conn) send(value any, files []*os.File) error {
	packet, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(packet) > maxPacketSize {
		return fmt.Errorf("control packet of %d bytes exceeds %d", len(packet), maxPacketSize)
	}
	var rights []byte
	if len(files) > 0 {
		descriptors := make([]int, len(files))
		for index, file := range files {
			descriptors[index] = int(file.Fd())
		}
		rights = unix.UnixRights(descriptors...)
	}
	_, _, err = c.socket.WriteMsgUnix(packet, rights, nil)
	return err
}

func (c *Conn) receive(value any) ([]*os.File, error) {
	rights := make([]byte, unix.CmsgSpace(4*maxFileCount))
	size, rightsSize, _, _, err := c.socket.ReadMsgUnix(c.buffer[:], rights)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(rights[:rightsSize])
	if err != nil {
		return nil, err
	}
	var files []*os.File
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message) // other message types carry no descriptors
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "received"))
		}
	}
	if err := json.Unmarshal(c.buffer[:size], value); err != nil {
		CloseFiles(files)
		return nil, err
	}
	return files, nil
}

// NewSocketPair returns two connected Unix sockets of socketType.
func NewSocketPair(socketType int) (local, remote *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(pair[0]), "local"), os.NewFile(uintptr(pair[1]), "remote"), nil
}

// ConvertToConn closes file and returns its socket as a connection.
func ConvertToConn(file *os.File) (net.Conn, error) {
	defer file.Close()
	return net.FileConn(file)
}

// CloseFiles closes each of files.
func CloseFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
