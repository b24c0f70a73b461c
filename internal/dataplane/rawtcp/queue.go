package rawtcp

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/florianl/go-nfqueue/v2"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/nftrule"
)

const (
	// Past either limit, the kernel drops packets.
	queueLengthLimit = 1 << 16
	queueBufferSize  = 32 << 20
)

// Enqueue returns the statement that passes packets to the Queue with number.
// The kernel drops them while no process has that queue open. It uses the
// xtables target, which more kernels have than the native expression.
func Enqueue(number uint16) nftrule.Clause {
	const alignedSize = 8
	info := make(xt.Unknown, alignedSize)
	binary.NativeEndian.PutUint16(info, number)
	return nftrule.Clause{&expr.Target{Name: "NFQUEUE", Info: &info}}
}

// EnqueueIfOpen is Enqueue, but accepts packets while no process has the queue open.
func EnqueueIfOpen(number uint16) nftrule.Clause {
	const queueCount, bypassFlag, revision = 1, 1, 2
	info, _ := binary.Append(nil, binary.NativeEndian, [4]uint16{number, queueCount, bypassFlag}) // The type has a fixed size.
	return nftrule.Clause{&expr.Target{Name: "NFQUEUE", Rev: revision, Info: (*xt.Unknown)(&info)}}
}

// Queue receives TCP packets from netfilter.
type Queue struct {
	conn   *nfqueue.Nfqueue
	cancel context.CancelFunc
}

// Verdict decides one queued packet. Exactly one of its methods must be called.
// They report no error, because a failure is equivalent to packet loss.
type Verdict struct {
	conn *nfqueue.Nfqueue
	id   uint32
}

// Accept lets the packet continue.
func (v Verdict) Accept() { _ = v.conn.SetVerdict(v.id, nfqueue.NfAccept) }

// Repeat gives the packet mark, and passes it to the same base chain again.
func (v Verdict) Repeat(mark uint32) {
	_ = v.conn.SetVerdictWithOption(v.id, nfqueue.NfRepeat, nfqueue.WithMark(mark))
}

// Drop discards the packet.
func (v Verdict) Drop() { _ = v.conn.SetVerdict(v.id, nfqueue.NfDrop) }

// Replace lets segment continue instead of the packet.
func (v Verdict) Replace(segment Segment) {
	_ = v.conn.SetVerdictWithOption(v.id, nfqueue.NfAccept, nfqueue.WithAlteredPacket(segment.Encode(nil)))
}

// OpenQueue binds the queue with number in the calling thread's namespace. One
// goroutine calls handle with the first copySize bytes of each packet, which
// handle may retain. Malformed and corrupt packets are dropped.
func OpenQueue(number uint16, copySize uint32, handle func(Segment, Verdict)) (*Queue, error) {
	if err := loadTargetModule(); err != nil {
		return nil, fmt.Errorf("load xt_NFQUEUE: %w", err)
	}
	conn, err := nfqueue.Open(&nfqueue.Config{
		NfQueue: number, MaxQueueLen: queueLengthLimit, MaxPacketLen: copySize,
		Copymode: nfqueue.NfQnlCopyPacket, Flags: nfqueue.NfQaCfgFlagGSO,
	})
	if err != nil {
		return nil, fmt.Errorf("open NFQUEUE %d: %w", number, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	q := &Queue{conn: conn, cancel: cancel}
	handlePacket := func(packet nfqueue.Attribute) int {
		if packet.PacketID == nil || packet.Payload == nil {
			return 0
		}
		verdict := Verdict{conn: conn, id: *packet.PacketID}
		if segment, err := Parse(*packet.Payload); err != nil || isCorrupt(packet) {
			verdict.Drop()
		} else {
			handle(segment, verdict)
		}
		return 0
	}
	handleError := func(err error) int {
		if ctx.Err() != nil {
			return 1
		}
		slog.Warn("NFQUEUE receive failed", "queue", number, "error", err)
		return 0
	}
	if err := errors.Join(conn.Con.SetReadBuffer(queueBufferSize), conn.SetOption(netlink.NoENOBUFS, true),
		conn.RegisterWithErrorFunc(ctx, handlePacket, handleError)); err != nil {
		return nil, errors.Join(fmt.Errorf("bind NFQUEUE %d: %w", number, err), q.Close())
	}
	return q, nil
}

// loadTargetModule asks for the IPv4 target, which makes the kernel load
// xt_NFQUEUE. That module has no alias for a rule in an inet table.
func loadTargetModule() error {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	const getOperation = 0 // NFNL_MSG_COMPAT_GET
	// If the kernel has no such target, installing the rule reports it.
	_, err = conn.Send(nftrule.BuildRequest(unix.NFNL_SUBSYS_NFT_COMPAT, getOperation, unix.AF_INET, func(attributes *netlink.AttributeEncoder) {
		const targetType = 1
		attributes.String(unix.NFTA_COMPAT_NAME, "NFQUEUE")
		attributes.Uint32(unix.NFTA_COMPAT_REV, 0)
		attributes.Uint32(unix.NFTA_COMPAT_TYPE, targetType)
	}))
	return err
}

// isCorrupt verifies a checksum that neither the device nor the kernel has.
func isCorrupt(packet nfqueue.Attribute) bool {
	const checksumNotVerified = 4 // NFQA_SKB_CSUM_NOTVERIFIED
	return packet.SkbInfo != nil && binary.BigEndian.Uint32(*packet.SkbInfo)&checksumNotVerified != 0 && !HasValidChecksum(*packet.Payload)
}

// Close drops all packets that have no verdict.
func (q *Queue) Close() error {
	q.cancel()
	return q.conn.Close()
}
