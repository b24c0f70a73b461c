package postgres

import (
	"net"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// The server's limits on the length field of a frontend frame.
const (
	maxSmallLength = 10000
	maxLargeLength = 1<<30 - 2
)

// getMaxLength returns 0 for a type that is invalid after the login.
func getMaxLength(frameType byte) int {
	switch frameType {
	case TypeQuery, TypeFunctionCall, TypeParse, TypeBind, TypeCopyData:
		return maxLargeLength
	case TypeClose, TypeDescribe, TypeExecute, TypeFlush, TypeSync, TypeTerminate, TypeCopyDone, TypeCopyFail:
		return maxSmallLength
	default:
		return 0
	}
}

// inputClassifier sets the flags and the Command of frontend frames.
type inputClassifier struct {
	statements sqlwire.Cache[string, string]
	inBatch    bool
	// unboundText is the text of the batch's last Parse until its first Bind,
	// because the two are one command.
	unboundText string
}

func newInputClassifier() inputClassifier {
	return inputClassifier{statements: sqlwire.Cache[string, string]{}}
}

func (c *inputClassifier) classify(input *protocol.Message) {
	frameType, payload := OpenFrame(input.Data)
	if frameType == TypeFlush {
		input.Flags = protocol.Continue | protocol.Flush
		return
	}
	if frameType == TypeCopyData || endsCopy(frameType) || frameType == TypeTerminate {
		input.Flags = protocol.Continue
		return
	}
	if c.inBatch {
		input.Flags = protocol.Continue
	} else {
		c.unboundText = ""
	}
	c.inBatch = !endsBatch(frameType)
	switch frameType {
	case TypeQuery:
		input.Command = payload.ReadFinalString()
		input.Flags |= protocol.Submit
	case TypeParse:
		name := truncateName(payload.ReadString())
		input.Command = payload.ReadFinalString()
		input.Flags |= protocol.Submit
		c.unboundText = sqlwire.TruncateText(input.Command)
		c.statements.Store(name, c.unboundText)
	case TypeBind:
		payload.ReadString() // The portal.
		if input.Command = c.statements[truncateName(payload.ReadString())]; input.Command != c.unboundText {
			input.Flags |= protocol.Submit
		}
		c.unboundText = ""
	case TypeDescribe:
		if payload.ReadUint(1) == ObjectStatement {
			input.Command = c.statements[truncateName(payload.ReadString())]
		}
	}
}

// attackerConn is an attacker's connection after the login.
type attackerConn struct {
	host      protocol.Host
	transport net.Conn

	// Read owns these fields.
	reader     *sqlwire.FrameReader
	classifier inputClassifier
	// isInvalid is set after a frame at which the server stops reading.
	isInvalid bool

	// loginFrames is sent with the first output, as the server sends it with
	// the greeting. Write owns it.
	loginFrames []byte

	mutex sync.Mutex
	// unregister is not nil once the cancel key is registered or Close has run.
	unregister func() `snapshot:"-"`
	keyData    []byte
}

func newAttackerConn(h *handshake, loginFrames []byte) *attackerConn {
	return &attackerConn{host: h.host, transport: h.transport, reader: h.reader, classifier: newInputClassifier(), loginFrames: loginFrames}
}

func (c *attackerConn) Read() (protocol.Message, error) {
	if c.isInvalid {
		return protocol.Message{}, c.reader.DiscardRest()
	}
	if c.reader.HasFragment() {
		input, err := c.reader.ReadFragment()
		input.Flags = protocol.Continue
		return input, err
	}
	header, err := c.reader.PeekHeader(1)
	if err != nil {
		return protocol.Message{}, err
	}
	maxLength := getMaxLength(header[0])
	if maxLength == 0 {
		return c.takeInvalidHeader(KindInvalidType, 1), nil
	}
	if header, err = c.reader.PeekHeader(headerSize); err != nil {
		return protocol.Message{}, err
	}
	length := getLength(header)
	if length < lengthSize || length > maxLength {
		_ = refuseLength(c.host, "frame", length) // The decoy ends the session.
		return c.takeInvalidHeader(KindInvalidLength, headerSize), nil
	}
	input, err := c.reader.ReadFrame(KindFrame, 1+length)
	if err == nil {
		c.classifier.classify(&input)
	}
	return input, err
}

// takeInvalidHeader lets the decoy refuse a frame, after its earlier replies.
func (c *attackerConn) takeInvalidHeader(kind protocol.Kind, size int) protocol.Message {
	c.isInvalid = true
	return protocol.Message{Kind: kind, Flags: protocol.Continue, Data: wire.TakeBuffered(c.reader.Reader, size)}
}

func (c *attackerConn) Write(outputs ...protocol.Message) error {
	data := c.loginFrames
	c.loginFrames = nil
	for _, output := range outputs {
		frame, _ := splitClasses(output)
		if output.Kind == KindFrame && len(frame) > headerSize && frame[0] == TypeBackendKeyData {
			c.registerKey(frame[headerSize:])
		}
		data = append(data, frame...)
	}
	// As the server's, a TLS record must fit libpq's read. Otherwise libpq polls the socket for the rest.
	const sendBufferSize = 8192
	writeSize := max(len(data), 1)
	if _, isSecure := c.transport.(wire.TLSConn); isSecure {
		writeSize = sendBufferSize
	}
	for chunk := range slices.Chunk(data, writeSize) {
		if _, err := c.transport.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (c *attackerConn) registerKey(keyData []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unregister == nil {
		c.keyData = keyData
		c.unregister = sqlwire.RegisterSession(formatCancelKey(c.transport, keyData), c.host)
	}
}

func (c *attackerConn) Close() error {
	c.mutex.Lock()
	if c.unregister != nil {
		c.unregister()
	}
	c.unregister = func() {}
	c.mutex.Unlock()
	return c.transport.Close()
}
