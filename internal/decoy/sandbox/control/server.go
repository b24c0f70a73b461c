package control

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// MaxPacketSize exceeds the kernel's limit of 128 KiB on a program's argument.
	MaxPacketSize = 192 << 10
	// RightsBufferSize holds the ancillary data of a packet with 12 descriptors.
	RightsBufferSize = 64
)

// Handler answers a request. The caller closes descriptors and those of the reply.
type Handler func(request Request, descriptors []int) (Reply, error)

// requestBuffer is static, so that its unused pages are never touched.
var requestBuffer [MaxPacketSize]byte

// ServeRequest answers one request on stdin, a SOCK_SEQPACKET socket. It exits
// the process if the peer has closed and reconnect returns false, or if a posted request fails.
func ServeRequest(handle Handler, reconnect func() bool) {
	switch err := serveRequest(handle); {
	case err == nil:
	// EPIPE and ECONNRESET mean that the peer closed before it read a reply.
	case errors.Is(err, io.EOF) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET):
		if !reconnect() {
			unix.Exit(0)
		}
	default:
		fmt.Fprintln(os.Stderr, "serve sandbox control socket:", err)
		unix.Exit(1)
	}
}

func serveRequest(handle Handler) error {
	var rights [RightsBufferSize]byte
	size, rightsSize, flags, _, err := unix.Recvmsg(unix.Stdin, requestBuffer[:], rights[:], unix.MSG_CMSG_CLOEXEC)
	switch {
	case err != nil:
		return os.NewSyscallError("recvmsg", err)
	case size == 0:
		return io.EOF
	case flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0:
		return fmt.Errorf("request was truncated, with flags %#x", flags)
	}
	request, isPosted, err := decodeRequest(requestBuffer[:size])
	if err != nil {
		return err
	}
	descriptors := DecodeRights(rights[:rightsSize])
	reply, err := handle(request, descriptors)
	if CloseDescriptors(descriptors...); isPosted {
		return err
	}
	if err != nil {
		reply.Error = err.Error()
	}
	defer CloseDescriptors(reply.Descriptors...)
	return unix.Sendmsg(unix.Stdin, appendFields(nil, reply.listFields()...), EncodeRights(reply.Descriptors), nil, unix.MSG_NOSIGNAL)
}

// EncodeRights returns the ancillary data that passes descriptors.
func EncodeRights(descriptors []int) []byte {
	if len(descriptors) == 0 {
		return nil
	}
	return unix.UnixRights(descriptors...)
}

// DecodeRights returns the descriptors in ancillary data that the kernel wrote.
func DecodeRights(rights []byte) (descriptors []int) {
	messages, _ := unix.ParseSocketControlMessage(rights)
	for _, message := range messages {
		passed, _ := unix.ParseUnixRights(&message) // other message types carry no descriptors
		descriptors = append(descriptors, passed...)
	}
	return descriptors
}

// CloseDescriptors closes each of descriptors.
func CloseDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}
