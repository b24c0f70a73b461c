package intercept

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// destinationRate and destinationBurst bound the calls of connect(2) and sendto(2) a second. Each
// takes processor time outside the sandbox's budget, and flooding programs repeat them.
const destinationRate, destinationBurst = 1000, 10_000

// delayDestination returns when the sandbox may make its next such call.
func (h *Handler) delayDestination() {
	h.destinationStart.Do(func() { h.destinationCalls = rate.NewLimiter(destinationRate, destinationBurst) })
	time.Sleep(h.destinationCalls.Reserve().Delay())
}

// prepareDestination precedes a connect(2) or sendto(2). A program that changes the
// address afterwards is only refused by its own kernel stack.
func (h *Handler) prepareDestination(caller *process, call notification) {
	addressIndex := 1
	if call.Number == unix.SYS_SENDTO {
		addressIndex = 4
	}
	destination := parseSocketAddress(caller.readMemory(int64(call.Arguments[addressIndex]), unix.SizeofSockaddrInet6))
	transport := caller.getTransport(uint32(call.Arguments[0]))
	if destination.IsValid() && transport == unix.IPPROTO_TCP {
		h.PrepareConnection("", destination)
	}
	// The address of sendto(2) opens a TCP connection only with MSG_FASTOPEN.
	if call.Number == unix.SYS_SENDTO && transport == unix.IPPROTO_TCP && call.Arguments[3]&unix.MSG_FASTOPEN == 0 {
		return
	}
	if destination.IsValid() && transport != 0 {
		h.PrepareDestination(transport, destination)
	}
}

// PrepareConnection runs the hook of that name, if there is one.
func (h *Handler) PrepareConnection(clientName string, destination netip.AddrPort) {
	h.networkMutex.Lock()
	prepare := h.hooks.PrepareConnection
	h.networkMutex.Unlock()
	if prepare != nil {
		prepare(clientName, destination)
	}
}

// PrepareDestination runs the hook of that name, if there is one.
func (h *Handler) PrepareDestination(transport byte, destination netip.AddrPort) {
	h.hasLastingState.Store(true)
	h.networkMutex.Lock()
	prepare := h.hooks.PrepareDestination
	h.networkMutex.Unlock()
	if prepare != nil {
		prepare(transport, destination)
	}
}

// parseSocketAddress returns the zero value unless data starts with a sockaddr_in or sockaddr_in6.
func parseSocketAddress(data []byte) netip.AddrPort {
	var address netip.Addr
	switch {
	case len(data) >= unix.SizeofSockaddrInet4 && binary.NativeEndian.Uint16(data) == unix.AF_INET:
		address = netip.AddrFrom4([4]byte(data[4:]))
	case len(data) >= unix.SizeofSockaddrInet6 && binary.NativeEndian.Uint16(data) == unix.AF_INET6:
		address = netip.AddrFrom16([16]byte(data[8:])).Unmap()
	default:
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(data[2:]))
}

// getTransport returns the IP protocol number of a TCP or UDP socket of p, and otherwise 0.
func (p *process) getTransport(descriptor uint32) byte {
	buffer := make([]byte, 32)
	size, _ := unix.Getxattr(fmt.Sprintf("/proc/self/fd/%d/fd/%d", p.directory, descriptor), "system.sockprotoname", buffer)
	switch strings.TrimSuffix(strings.TrimRight(string(buffer[:max(size, 0)]), "\x00"), "v6") {
	case "TCP", "MPTCP":
		return unix.IPPROTO_TCP
	case "UDP":
		return unix.IPPROTO_UDP
	default:
		return 0
	}
}
