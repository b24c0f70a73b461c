// Package observer inspects the packets that arrive in a network namespace.
package observer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"decoysplice/internal/bench/history"
)

const (
	snapshotLength    = 128
	receiveBufferSize = 8 << 20
	exampleLimit      = 3
	// pollInterval lets packets queue. A wakeup for each would delay the attackers.
	pollInterval = 5 * time.Millisecond
)

// Inspector judges packets.
type Inspector struct {
	// filter selects packets, which start at their network header.
	filter []bpf.Instruction
	// inspect describes what is wrong with packet, or returns "".
	inspect func(packet gopacket.Packet) string
}

// Observer receives from all interfaces of the namespace in which it was opened.
type Observer struct {
	fd        int
	inspector Inspector
}

// Open starts to queue the packets of the calling thread's network namespace.
func Open(inspector Inspector) (*Observer, error) {
	filter, err := bpf.Assemble(inspector.filter)
	if err != nil {
		return nil, fmt.Errorf("assemble packet filter: %w", err)
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open packet socket: %w", err)
	}
	// The socket receives nothing until Bind, so no packet bypasses the filter.
	allInterfaces := &unix.SockaddrLinklayer{Protocol: swapNetworkOrder(unix.ETH_P_ALL)}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: (*unix.SockFilter)(unsafe.Pointer(&filter[0]))}
	if err := cmp.Or(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program), enlargeQueue(fd), unix.Bind(fd, allInterfaces)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure packet socket: %w", err), unix.Close(fd))
	}
	return &Observer{fd: fd, inspector: inspector}, nil
}

// enlargeQueue passes the system's limit only as root.
func enlargeQueue(fd int) error {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBufferSize) == nil {
		return nil
	}
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize)
}

func swapNetworkOrder(value uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, value))
}

// Run inspects incoming packets until ctx is done and the queue is empty, and
// then closes the observer.
func (o *Observer) Run(ctx context.Context) (findings history.PacketFindings, err error) {
	defer unix.Close(o.fd)
	buffer := make([]byte, snapshotLength)
	for isStopping := false; ; {
		length, sender, err := unix.Recvfrom(o.fd, buffer, 0)
		switch isEmpty := errors.Is(err, unix.EAGAIN); {
		case isEmpty && isStopping:
			return findings, nil
		case isEmpty:
			isStopping = ctx.Err() != nil
			time.Sleep(pollInterval)
			continue
		case err != nil:
			return findings, fmt.Errorf("read packet: %w", err)
		}
		link := sender.(*unix.SockaddrLinklayer)
		if link.Pkttype == unix.PACKET_OUTGOING {
			continue
		}
		findings.InspectedCount++
		packet := gopacket.NewPacket(buffer[:length], layers.EthernetType(swapNetworkOrder(link.Protocol)), gopacket.DecodeOptions{Lazy: true, NoCopy: true})
		if finding := o.inspector.inspect(packet); finding != "" {
			if findings.Count++; findings.Count <= exampleLimit {
				findings.Examples = append(findings.Examples, finding)
			}
		}
	}
}
