package contain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"
	"unsafe"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/protocol/event"
)

// Constants of linux/netfilter/nfnetlink_log.h.
const (
	nflogMessageConfig = unix.NFNL_SUBSYS_ULOG<<8 | 1
	nflogConfigCommand = 1
	nflogConfigMode    = 2
	nflogConfigBatch   = 5
	nflogCommandBind   = 1
	nflogCopyPacket    = 2
	nflogInputIndex    = 4
	nflogPayload       = 9
	nfgenHeaderSize    = 4
)

// logRate bounds the packets that are examined per second.
const logRate = 2000

// WatchBlocked calls report for the packets that the Firewall blocks in the calling
// thread's network namespace, until the result is closed. A namespace can have one watcher.
func WatchBlocked(report func(interfaceName string, attempt event.Egress)) (io.Closer, error) {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, fmt.Errorf("connect to nflog: %w", err)
	}
	if err := bindLogGroup(conn); err != nil {
		return nil, errors.Join(fmt.Errorf("bind nflog group %d: %w", logGroup, err), conn.Close())
	}
	go readBlocked(conn, report)
	return conn, nil
}

// readBlocked examines at most logRate packets a second. The kernel drops the rest
// at the socket's buffer, and they are counted for the interface that fills it.
func readBlocked(conn *netlink.Conn, report func(interfaceName string, attempt event.Egress)) {
	limiter, reportedDropCount := rate.NewLimiter(logRate, logRate), uint32(0)
	for messages, err := conn.Receive(); err == nil; messages, err = conn.Receive() {
		for _, message := range messages {
			index, summary, ok := decodeLogMessage(message.Data)
			if ok && summary.isAttempt() {
				report(getInterfaceName(conn, index), summary.buildEvent())
			}
			dropCount, err := readDropCount(conn)
			if ok && err == nil && dropCount != reportedDropCount {
				report(getInterfaceName(conn, index), buildOverflowEvent(dropCount-reportedDropCount))
				reportedDropCount = dropCount
			}
			time.Sleep(limiter.Reserve().Delay())
		}
	}
}

func readDropCount(conn *netlink.Conn) (uint32, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var counters [unix.SK_MEMINFO_VARS]uint32
	controlErr := raw.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(counters))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			err = errno
		}
	})
	return counters[unix.SK_MEMINFO_DROPS], errors.Join(controlErr, err)
}

func bindLogGroup(conn *netlink.Conn) error {
	// An overrun of the socket's buffer is then only counted.
	const bufferSize = 2 << 20
	if err := errors.Join(conn.SetOption(netlink.NoENOBUFS, true), conn.SetReadBuffer(bufferSize)); err != nil {
		return err
	}
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: nflogConfigCommand, Data: []byte{nflogCommandBind}},
		{Type: nflogConfigMode, Data: append(binary.BigEndian.AppendUint32(nil, snapshotLength), nflogCopyPacket, 0)},
		{Type: nflogConfigBatch, Data: binary.BigEndian.AppendUint32(nil, 1)}, // so that a drop is one packet
	})
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, logGroup)
	_, err = conn.Send(netlink.Message{
		Header: netlink.Header{Type: nflogMessageConfig, Flags: netlink.Request | netlink.Acknowledge},
		Data:   append(header, attributes...),
	})
	if err == nil {
		// A packet that precedes the acknowledgement also proves success.
		_, err = conn.Receive()
	}
	return err
}

func decodeLogMessage(data []byte) (interfaceIndex uint32, summary packetSummary, ok bool) {
	decoder, err := netlink.NewAttributeDecoder(data[min(nfgenHeaderSize, len(data)):])
	if err != nil {
		return 0, summary, false
	}
	decoder.ByteOrder = binary.BigEndian
	for decoder.Next() {
		switch decoder.Type() {
		case nflogInputIndex:
			interfaceIndex = decoder.Uint32()
		case nflogPayload:
			summary, ok = summarizePacket(decoder.Bytes())
		}
	}
	return interfaceIndex, summary, ok
}

// getInterfaceName resolves index in the namespace of conn. It returns "" for
// an interface that no longer exists.
func getInterfaceName(conn syscall.Conn, index uint32) string {
	var request unix.Ifreq
	request.SetUint32(index)
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.IoctlIfreq(int(fd), unix.SIOCGIFNAME, &request) })
	}
	return request.Name()
}
