package sandbox

import (
	"context"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// NetworkHooks are optional actions for which a sandbox's programs wait.
type NetworkHooks struct {
	// PrepareInterfaces precedes the first program that may inspect the network configuration.
	// It does not run after Close or Reset.
	PrepareInterfaces func()
	// PrepareDestination is as in intercept.Hooks. It also precedes a forwarded connection.
	PrepareDestination func(transport byte, destination netip.AddrPort)
	// PrepareConnection is as in intercept.Hooks. It also precedes a forwarded connection.
	PrepareConnection func(clientName string, destination netip.AddrPort)
}

// runForward connects to target, the Data of KindForward, and relays the output.
// The guest creates the socket, so it reaches only what the sandbox's programs can.
func (c *channel) runForward(target []byte) {
	defer context.AfterFunc(c.session.ctx, func() { c.end() })()
	socket, failure := c.connectForward(shell.ParseForwardTarget(target))
	if socket == nil {
		c.end(c.newMessage(shell.KindForwardResult, failure))
		return
	}
	inputEnded, markInputEnded := context.WithCancel(c.ctx)
	defer markInputEnded()
	c.forwardInput.Store(c.newInputQueue(socket, func() {
		socket.useDescriptor(func(descriptor int) { _ = unix.Shutdown(descriptor, unix.SHUT_WR) }) // the peer may have reset it
		markInputEnded()
	}))
	c.send(c.newMessage(shell.KindForwardResult, ""))
	c.readChunks(socket, func(data []byte) {
		c.send(protocol.Message{Channel: c.number, Kind: shell.KindData, Flags: protocol.Stream | protocol.Opaque, Data: data})
	})
	c.send(c.newMessage(shell.KindEOF, ""))
	<-inputEnded.Done()
	c.end()
}

func (c *channel) handleForwardInput(input protocol.Message) {
	switch queue := c.forwardInput.Load(); {
	case queue == nil:
	case input.Kind == shell.KindData:
		queue.Push(input.Data)
	case input.Kind == shell.KindEOF:
		queue.PushEOF()
	}
}

// connectForward returns a socket that closes with the channel, or else sshd's text for the failure.
func (c *channel) connectForward(host string, port uint16) (_ *endpoint, failure string) {
	address, err := c.session.sandbox.resolveHost(c.ctx, host)
	if err != nil {
		return nil, shell.UnknownHostText
	}
	source, isLocal := netip.IPv4Unspecified(), address.IsLoopback() || address.IsUnspecified() || address == c.session.binding.Target.Addr().Unmap()
	switch {
	case isLocal && address.Is6():
		source = address
	case address.Is6():
		return nil, describeErrno(unix.ENETUNREACH)
	}
	if isLocal {
		c.session.sandbox.interceptor.PrepareGuestSocket()
	}
	flow := &control.Dial{Source: netip.AddrPortFrom(source, 0), Target: netip.AddrPortFrom(address, port)}
	c.session.sandbox.interceptor.PrepareConnection("", flow.Target)
	c.session.sandbox.interceptor.PrepareDestination(unix.IPPROTO_TCP, flow.Target)
	reply, err := c.session.sandbox.call(c.session.sandbox.ctx, flow, 1)
	if err != nil {
		return nil, describeErrno(unix.ECONNREFUSED)
	}
	socket := &endpoint{descriptor: reply.Descriptors[0]}
	context.AfterFunc(c.ctx, func() { socket.close() })
	if errno := waitForConnection(socket); errno != 0 {
		return nil, describeErrno(errno)
	}
	return socket, ""
}

// waitForConnection returns the result of a non-blocking connect.
func waitForConnection(socket *endpoint) unix.Errno {
	result := unix.ECONNABORTED
	if raw, err := socket.getFile().SyscallConn(); err == nil {
		_ = raw.Write(func(descriptor uintptr) (isDone bool) { // fails only if socket is closed
			code, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR)
			if _, err := unix.Getpeername(int(descriptor)); code == 0 && err != nil {
				return false
			}
			result = unix.Errno(code)
			return true
		})
	}
	return result
}

// resolveHost uses the sandbox's own /etc/hosts and name server. Its eth0 may have no IPv4 address.
func (s *Sandbox) resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap(), nil
	}
	const maxOutputSize = 4096
	output, err := s.ReadOutput(ctx, Command{Script: `getent --no-addrconfig ahostsv4 -- "$HOST"`, Environment: []string{"HOST=" + host}, User: "root"}, maxOutputSize)
	if err != nil {
		return netip.Addr{}, err
	}
	address, _, _ := strings.Cut(string(output), " ")
	return netip.ParseAddr(address)
}

// describeErrno returns the text of strerror(3).
func describeErrno(errno unix.Errno) string {
	return strings.ToUpper(errno.Error()[:1]) + errno.Error()[1:]
}
