package attacker

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/bench/history"
)

// wirePosition is the state of a connection's sent stream after one write.
type wirePosition struct {
	time     time.Time
	size     int64
	checksum uint32
}

// wire is the TCP connection below a client library. It observes when an input
// was written and which bytes preceded its end.
type wire struct {
	net.Conn
	reader *bufio.Reader // lets a client peek at the greeting before its library reads it
	socket syscall.RawConn
	// detectsHangs is true if the script's timeout is at least history.HangTimeout.
	detectsHangs bool

	mutex   sync.Mutex
	written wirePosition
	// inputEnd is the end of the current exchange's input. Unless it is pinned,
	// it is the last write that a read followed.
	inputEnd      wirePosition
	pinsNextWrite bool
	isPinned      bool
	firstByteTime time.Time
	hasOutput     bool
	// failure is the first I/O error before Close.
	failure   error
	finalInfo *unix.TCPInfo // set by Close
}

func dialWire(source netip.Addr, target netip.AddrPort, timeout time.Duration) (*wire, error) {
	dialer := net.Dialer{
		LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)),
		Timeout:   timeout,
		KeepAlive: -1,
		// A port that is chosen at connect time need only be unique per target.
		Control: func(_, _ string, socket syscall.RawConn) error {
			var optionErr error
			err := socket.Control(func(descriptor uintptr) {
				optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
			return errors.Join(err, optionErr)
		},
	}
	conn, err := dialer.Dial("tcp4", target.String())
	if err != nil {
		return nil, err
	}
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	const greetingBufferSize = 512
	w := &wire{Conn: conn, socket: socket, written: wirePosition{time: time.Now()}}
	w.detectsHangs = timeout >= history.HangTimeout
	w.reader = bufio.NewReaderSize(socketReader{w}, greetingBufferSize)
	return w, nil
}

// beginExchange discards the observations of the previous exchange.
func (w *wire) beginExchange() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inputEnd, w.firstByteTime = w.written, time.Time{}
	w.inputEnd.time = time.Now()
	w.pinsNextWrite, w.isPinned = false, false
}

// pinNextWrite declares that the next write ends the input. SSH needs this,
// because its library also writes window updates while it reads a reply.
func (w *wire) pinNextWrite() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pinsNextWrite = true
}

// markFirstByte records the arrival of the reply to a pinned input. The socket
// cannot tell it from unrelated SSH packets.
func (w *wire) markFirstByte() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.firstByteTime = cmp.Or(w.firstByteTime, time.Now())
}

// getObservations returns the end of the input and the time of the first reply
// byte, which is zero if none was seen.
func (w *wire) getObservations() (inputEnd wirePosition, firstByteTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isPinned && w.firstByteTime.IsZero() && w.written.size > w.inputEnd.size {
		return w.written, time.Time{}
	}
	return w.inputEnd, w.firstByteTime
}

func (w *wire) Write(data []byte) (int, error) {
	w.mutex.Lock()
	w.written.size += int64(len(data))
	w.written.checksum = crc32.Update(w.written.checksum, crc32.IEEETable, data)
	w.written.time = time.Now()
	if w.pinsNextWrite {
		w.inputEnd, w.firstByteTime = w.written, time.Time{}
		w.pinsNextWrite, w.isPinned = false, true
	}
	w.mutex.Unlock()
	count, err := w.Conn.Write(data)
	return count, w.recordFailure(err)
}

func (w *wire) Read(buffer []byte) (int, error) { return w.reader.Read(buffer) }

type socketReader struct{ wire *wire }

func (r socketReader) Read(buffer []byte) (int, error) {
	w := r.wire
	count, err := w.Conn.Read(buffer)
	if w.detectsHangs && errors.Is(err, os.ErrDeadlineExceeded) && w.getFailure() == nil {
		defer w.awaitHangTimeout()
	}
	w.mutex.Lock()
	w.hasOutput = w.hasOutput || count > 0
	if count > 0 && !w.isPinned && (w.firstByteTime.IsZero() || w.written.size > w.inputEnd.size) {
		w.inputEnd, w.firstByteTime = w.written, time.Now()
	}
	w.mutex.Unlock()
	return count, w.recordFailure(err)
}

// awaitHangTimeout follows a read that has timed out. It returns at the next byte or reset,
// or once the silence since the end of the input is long enough to count as a hang.
func (w *wire) awaitHangTimeout() {
	inputEnd, _ := w.getObservations()
	timeout := history.GreetingHangTimeout
	w.mutex.Lock()
	if w.hasOutput {
		timeout = history.HangTimeout
	}
	w.mutex.Unlock()
	// The session has failed already, so only the time at which these calls return matters.
	_ = w.SetReadDeadline(inputEnd.time.Add(timeout))
	_, _ = w.Conn.Read(make([]byte, 1))
	_ = w.SetReadDeadline(inputEnd.time)
}

func (w *wire) recordFailure(err error) error {
	if err != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.failure == nil && w.finalInfo == nil {
			w.failure = err
		}
	}
	return err
}

func (w *wire) getFailure() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.failure
}

// checkOpen returns an error if I/O has failed or the client library has closed
// the connection.
func (w *wire) checkOpen() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure == nil && w.finalInfo != nil {
		return errors.New("the client library rejected the server's output and closed the connection")
	}
	return w.failure
}

// getInfo returns the kernel's state of the connection, or its last state if
// the connection is closed.
func (w *wire) getInfo() *unix.TCPInfo {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getInfoLocked()
}

func (w *wire) getInfoLocked() *unix.TCPInfo {
	info := w.finalInfo
	if info == nil {
		// Neither call can fail on a TCP socket that is still open.
		_ = w.socket.Control(func(descriptor uintptr) {
			info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
	}
	return info
}

func (w *wire) Close() error {
	w.mutex.Lock()
	w.finalInfo = w.getInfoLocked()
	w.mutex.Unlock()
	return w.Conn.Close()
}

// describeTraits returns the properties of the peer's SYN-ACK.
func describeTraits(info *unix.TCPInfo) string {
	// unix.TCPInfo omits the bit field after tcpi_options, whose low four bits
	// are tcpi_snd_wscale.
	windowScale := *(*uint8)(unsafe.Add(unsafe.Pointer(&info.Options), 1)) & 0xf
	// Linux limits tcpi_snd_mss to half of the largest window, which the greeting can raise.
	mss := fmt.Sprint(info.Snd_mss)
	if 2*info.Snd_mss+1 >= info.Snd_wnd {
		mss = "window-limited"
	}
	return fmt.Sprintf("options=%#x mss=%s window_scale=%d", info.Options, mss, windowScale)
}
