package ssh

import (
	"errors"
	"fmt"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	// maxDeferredSize limits the replies that wait for the end of a key exchange.
	maxDeferredSize = 256 << 10
	// maxDiagnosticSize is sshd's limit on the text of a DISCONNECT.
	maxDiagnosticSize = 1023
	// finalWriteTimeout limits the wait for a peer that does not read its last replies.
	finalWriteTimeout = 5 * time.Second
)

// transportState is the serializable part of a transport, apart from its streams.
type transportState struct {
	ServerVersion, ClientVersion string
	Quirks                       quirks
	SessionID                    []byte
	IsStrict                     bool
	// HostKeyAlgorithm is that of the latest key exchange.
	HostKeyAlgorithm string
	// RSAAlgorithm is the strongest RSA signature that the client offered.
	RSAAlgorithm string
	// DataSize is the length of the data stream that ExtractChannelData defines.
	DataSize uint64
}

// transport is the server side of RFC 4253. Like those of socket, its methods
// require the mutex.
type transport struct {
	socket
	transportState
	host          protocol.Host
	input, output *packet.Stream // input is owned by the reading goroutine
	lastSequence  uint32         // of the packet that was received last
	exchange      *keyExchange   // nil unless a key exchange is in progress
	deferred      wire.Buffer    // payloads, as strings, that wait for our NEWKEYS
	// keyOptions are those of the key that has logged in.
	keyOptions keyOptions
	// lastPayload is that of the packet that was received last, until the next is.
	lastPayload []byte `snapshot:"-"`
	// pendingPayload is lastPayload during runLimitedWork. A restored transport receives it again.
	pendingPayload []byte
}

// startPacket returns a buffer to which the caller appends the fields of a
// message, and which it passes to sendPacket without releasing the mutex.
func (t *transport) startPacket(messageType byte) wire.Buffer {
	header := [packet.HeaderSize + 1]byte{packet.HeaderSize: messageType}
	return append(t.getWriteBuffer(), header[:]...)
}

// sendPacket adds a packet to the next write.
func (t *transport) sendPacket(buffer wire.Buffer) {
	start := len(t.unwritten)
	if payload := buffer[start+packet.HeaderSize:]; t.isOutputSuspended() && payload[0] > wire.LastTransportMessage {
		t.deferred = t.deferred.AppendBytes(payload)
		return
	}
	t.unwritten = t.output.SealPacket(buffer, start)
}

func (t *transport) sendPayload(payload []byte) {
	t.sendPacket(append(t.startPacket(payload[0]), payload[1:]...))
}

func (t *transport) sendDebug(text string) {
	if t.Quirks&quirkNoDebug == 0 {
		t.sendPacket(t.startPacket(wire.Debug).AppendBool(false).AppendText(text).AppendText(""))
	}
}

// sendUnimplemented rejects the packet that was received last.
func (t *transport) sendUnimplemented() {
	t.sendPacket(t.startPacket(wire.Unimplemented).AppendUint32(t.lastSequence))
}

// sendDisconnect reports a protocol error in sshd's words and returns it.
func (t *transport) sendDisconnect(format string, arguments ...any) error {
	const protocolErrorReason = 2
	text := fmt.Sprintf(format, arguments...)
	text = text[:min(len(text), maxDiagnosticSize)]
	t.recordRefusal("packet", text)
	t.sendPacket(t.startPacket(wire.Disconnect).AppendUint32(protocolErrorReason).AppendText(text).AppendText(""))
	return fmt.Errorf("protocol error %q", text)
}

func (t *transport) recordRefusal(request, detail string) {
	t.host.Record(event.Refusal{
		Request: request[:min(len(request), maxDiagnosticSize)],
		Detail:  detail[:min(len(detail), maxDiagnosticSize)],
	})
}

// failConnection sends the remaining replies and makes cause the result of all
// later operations.
func (t *transport) failConnection(cause error) error {
	if t.err == nil && len(t.unwritten) > 0 {
		timer := time.AfterFunc(finalWriteTimeout, func() { t.conn.Close() })
		_ = t.flushOutput() // A write error is a consequence of cause.
		timer.Stop()
	}
	t.setError(cause)
	return cause
}

// receiveMessage returns the next message that is not handled equally in all
// phases. Its fields are valid until the next call.
func (t *transport) receiveMessage() (messageType byte, fields wire.Reader, err error) {
	for fields.Err() == nil {
		payload, err := t.receivePayload()
		if err != nil {
			return 0, fields, err
		}
		messageType, fields = payload[0], wire.NewReader(payload[1:])
		switch {
		case messageType == 0 || messageType >= wire.FirstLocalMessage:
			return 0, fields, t.sendDisconnect("Invalid ssh2 packet type: %d", messageType)
		case messageType == wire.Disconnect:
			return 0, fields, fmt.Errorf("%w with reason %d: %.400q", errDisconnected, fields.ReadUint32(), fields.ReadBytes())
		case t.isInStrictExchange():
			return messageType, fields, nil
		case messageType == wire.Ignore:
		case messageType == wire.Debug:
			_, _, _ = fields.ReadBool(), fields.ReadBytes(), fields.ReadBytes()
		case messageType == wire.Unimplemented:
			fields.ReadUint32()
		default:
			return messageType, fields, nil
		}
	}
	return 0, fields, fmt.Errorf("message type %d: %w", messageType, fields.Err())
}

var errDisconnected = errors.New("the client disconnected")

func (t *transport) receivePayload() ([]byte, error) {
	if len(t.deferred) > maxDeferredSize {
		return nil, fmt.Errorf("replies during a key exchange exceed %d bytes", maxDeferredSize)
	}
	if t.lastPayload, t.pendingPayload = t.pendingPayload, nil; t.lastPayload != nil {
		return t.lastPayload, nil
	}
	for t.lastSequence = t.input.Sequence; ; {
		payload, size, err := t.input.OpenPacket(t.unread)
		if err != nil {
			if paddingSize, ok := errors.AsType[packet.PaddingError](err); ok {
				return nil, t.sendDisconnect("Corrupted padlen %d on input.", byte(paddingSize))
			}
			t.recordRefusal("packet", err.Error())
			return nil, err
		}
		if size <= len(t.unread) {
			if t.unread = t.unread[size:]; t.IsStrict && payload[0] == wire.NewKeys {
				t.input.Sequence = 0 // sshd does so even if it then rejects the message.
			}
			t.DataSize += uint64(len(ExtractChannelData(payload)))
			t.lastPayload = payload
			return payload, nil
		}
		if err := t.fillInput(size); err != nil {
			return nil, err
		}
	}
}
