package wire

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// The content types, alerts and the one message of TLS that follow a handshake.
const (
	contentAlert, contentHandshake, contentApplicationData = 21, 22, 23

	levelWarning, levelFatal = 1, 2

	alertCloseNotify, alertUnexpectedMessage, alertBadRecordMAC, alertRecordOverflow, alertNoRenegotiation = 0, 10, 20, 22, 100

	keyUpdateHeader = "\x18\x00\x00\x01"
)

const (
	maxContentSize     = 16 << 10
	maxRecordSize      = recordHeaderSize + maxContentSize + 2048
	closeNotifyTimeout = 5 * time.Second
)

// recordReader splits a socket's input into TLS records.
type recordReader struct {
	socket net.Conn
	unread []byte
}

// fillBuffer reads until unread has size bytes.
func (r *recordReader) fillBuffer(size int) error {
	const minReadSize = 1024
	for len(r.unread) < size {
		r.unread = slices.Grow(r.unread, size-len(r.unread)+minReadSize)
		length, err := r.socket.Read(r.unread[len(r.unread):cap(r.unread)])
		r.unread = r.unread[:len(r.unread)+length]
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recordReader) peekRecordSize() (int, error) {
	if err := r.fillBuffer(recordHeaderSize); err != nil {
		return 0, err
	}
	return getRecordSize(r.unread), nil
}

func getRecordSize(header []byte) int {
	return recordHeaderSize + int(binary.BigEndian.Uint16(header[3:]))
}

// recordLayer is the server side of TLS after the handshake. Unlike
// that of crypto/tls, its state can move to another process.
type recordLayer struct {
	// Read owns these fields.
	reader    *recordReader
	input     *recordCipher
	plaintext []byte
	readErr   error

	writeMutex sync.Mutex
	output     *recordCipher
	hasEnded   bool
}

func (l *recordLayer) Read(buffer []byte) (int, error) {
	for len(l.plaintext) == 0 && l.readErr == nil {
		l.readErr = l.readRecord()
	}
	length := copy(buffer, l.plaintext)
	l.plaintext = l.plaintext[length:]
	return length, l.readErr
}

func (l *recordLayer) readRecord() error {
	size, err := l.reader.peekRecordSize()
	if size > maxRecordSize {
		return l.sendFatalAlert(alertRecordOverflow)
	}
	if err := cmp.Or(err, l.reader.fillBuffer(size)); err != nil {
		return err
	}
	contentType, content, err := l.input.openRecord(l.reader.unread[:size])
	l.reader.unread = l.reader.unread[size:]
	switch {
	case err != nil:
		return l.sendFatalAlert(alertBadRecordMAC)
	case len(content) > maxContentSize:
		return l.sendFatalAlert(alertRecordOverflow)
	case contentType == contentApplicationData:
		l.plaintext = content
		return nil
	case contentType == contentHandshake:
		return l.handleHandshake(content)
	case contentType != contentAlert || len(content) != 2:
		return l.sendFatalAlert(alertUnexpectedMessage)
	case content[1] == alertCloseNotify:
		return io.EOF
	case content[0] == levelWarning:
		return nil
	default:
		return fmt.Errorf("the client sent TLS alert %d", content[1])
	}
}

func (l *recordLayer) handleHandshake(message []byte) error {
	switch {
	case l.input.suite.version < tls.VersionTLS13:
		return l.sendRecords(contentAlert, []byte{levelWarning, alertNoRenegotiation})
	case string(message) == keyUpdateHeader+"\x00":
		l.input.updateKeys()
		return nil
	case string(message) == keyUpdateHeader+"\x01":
		l.input.updateKeys()
		return l.sendRecords(contentHandshake, []byte(keyUpdateHeader+"\x00"))
	default:
		return l.sendFatalAlert(alertUnexpectedMessage)
	}
}

func (l *recordLayer) sendFatalAlert(alert byte) error {
	return errors.Join(fmt.Errorf("sent TLS alert %d", alert), l.sendRecords(contentAlert, []byte{levelFatal, alert}))
}

func (l *recordLayer) Write(data []byte) (int, error) {
	if err := l.sendRecords(contentApplicationData, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (l *recordLayer) sendRecords(contentType byte, data []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.sendRecordsLocked(contentType, data)
}

func (l *recordLayer) sendRecordsLocked(contentType byte, data []byte) error {
	if l.hasEnded {
		return net.ErrClosed
	}
	var records []byte
	for content := range slices.Chunk(data, maxContentSize) {
		records = l.output.appendRecord(records, contentType, content)
	}
	if contentType == contentHandshake {
		l.output.updateKeys()
	}
	l.hasEnded = contentType == contentAlert && data[1] != alertNoRenegotiation
	_, err := l.reader.socket.Write(records)
	return err
}

// Close sends close_notify, unless a Write is blocked.
func (l *recordLayer) Close() error {
	socket := l.reader.socket
	isIdle := l.writeMutex.TryLock()
	if !isIdle {
		return socket.Close()
	}
	defer l.writeMutex.Unlock()
	return errors.Join(socket.SetWriteDeadline(time.Now().Add(closeNotifyTimeout)),
		l.sendRecordsLocked(contentAlert, []byte{levelWarning, alertCloseNotify}), socket.Close())
}
