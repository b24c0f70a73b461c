// Package observer inspects the packets that arrive in a network namespace.
package observer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/mdlayher/socket"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"decoysplice/internal/bench/history"
)

const (
	snapshotLength    = 128
	receiveBufferSize = 8 << 20
	exampleLimit      = 3
	// drainInterval is how long an observer that is stopping waits for a packet.
	drainInterval = 100 * time.Millisecond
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
	conn      *socket.Conn
	inspector Inspector
}

// Open starts to queue the packets of the calling thread's network namespace.
func Open(inspector Inspector) (*Observer, error) {
	filter, err := bpf.Assemble(inspector.filter)
	if err != nil {
		return nil, fmt.Errorf("assemble packet filter: %w", err)
	}
	conn, err := socket.Socket(unix.AF_PACKET, unix.SOCK_DGRAM, 0, "packet", nil)
	if err != nil {
		return nil, fmt.Errorf("open packet socket: %w", err)
	}
	// The socket receives nothing until Bind, so no packet bypasses the filter.
	allInterfaces := &unix.SockaddrLinklayer{Protocol: swapNetworkOrder(unix.ETH_P_ALL)}
	if err := cmp.Or(conn.SetBPF(filter), conn.SetReadBuffer(receiveBufferSize), conn.Bind(allInterfaces)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure packet socket: %w", err), conn.Close())
	}
	return &Observer{conn: conn, inspector: inspector}, nil
}

func swapNetworkOrder(value uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, value))
}

// Run inspects incoming packets until ctx is done and the queue is empty, and
// then closes the observer.
func (o *Observer) Run(ctx context.Context) (findings history.PacketFindings, err error) {
	defer o.conn.Close()
	defer context.AfterFunc(ctx, func() {
		_ = o.conn.SetReadDeadline(time.Now().Add(drainInterval)) // It fails only after Run has returned.
	})()
	buffer := make([]byte, snapshotLength)
	for {
		length, sender, err := o.conn.Recvfrom(context.Background(), buffer, 0)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return findings, nil
		} else if err != nil {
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
