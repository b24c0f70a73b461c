package sinkhole

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/fakeserver"
)

// answerExpected serves a UDP endpoint until it has been unused for ClientTimeout, and no socket is connected to it.
func (s *Server) answerExpected(file *os.File, listener *temporaryListener, socket *net.UDPConn) {
	e, packet := &s.expected, make([]byte, fakeserver.QuerySizeLimit)
	for {
		length, client, err := socket.ReadFromUDPAddrPort(packet)
		if errors.Is(err, unix.ECONNREFUSED) { // A client has left before its reply.
			continue
		}
		// Idle clients leave half of the listeners to new ones.
		isUsed := err == nil || errors.Is(err, os.ErrDeadlineExceeded) &&
			len(e.listenerTokens) <= cap(e.listenerTokens)/2 && hasConnectedClient(file, listener.endpoint)
		if !isUsed {
			if e.removeListenerIf(listener, func() bool { return listener.isEndedBy(err) }) {
				return
			}
			continue
		}
		e.extendDeadline(listener)
		if reply := s.answerDatagram(packet[:max(length, 0)], client); reply != nil {
			_, _ = socket.WriteToUDPAddrPort(reply, client) // the client retries
		}
	}
}

// hasConnectedClient reports whether the network namespace of file has a UDP socket that can send to endpoint without naming it.
func hasConnectedClient(file *os.File, endpoint Endpoint) (isFound bool) {
	_ = namespace.Run(file, func() error { // After an error, AnswerUnexpectedQuery reports the client's next query.
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			sockets, _ := netlink.SocketDiagUDP(family)
			for _, socket := range sockets {
				source, _ := netip.AddrFromSlice(socket.ID.Source)
				destination, _ := netip.AddrFromSlice(socket.ID.Destination)
				isFound = isFound || source.Unmap() == endpoint.Source && netip.AddrPortFrom(destination.Unmap(), socket.ID.DestinationPort) == endpoint.Address
			}
		}
		return nil
	})
	return isFound
}

// IsListening reports whether a socket of ExpectClient is open at endpoint.
func (s *Server) IsListening(endpoint Endpoint) bool {
	s.expected.mutex.Lock()
	defer s.expected.mutex.Unlock()
	return s.expected.listeners[endpoint] != nil
}

// AnswerUnexpectedQuery reports and answers a datagram that client has sent to destination without ExpectClient, as by
// sendmsg(2). It does not wait, and does nothing past the rate limit, or if a program in the namespace of file has the port.
func (s *Server) AnswerUnexpectedQuery(file *os.File, client, destination netip.AddrPort, query []byte) (isAnswered bool) {
	reply, name, detail := fakeserver.AnswerQuery(query)
	if reply == nil || !s.getRequestLimiter(fakeserver.DNS).Allow() {
		return false
	}
	return namespace.Run(file, func() error {
		socket, err := openConnectedSocket(Endpoint{Transport: unix.IPPROTO_UDP, Address: destination, Source: client.Addr()})
		if err != nil {
			return err
		}
		s.reportAttempt(client, fakeserver.DNS, name, detail)
		_, _ = socket.WriteToUDPAddrPort(reply, client) // the client retries
		return socket.Close()
	}) == nil
}
