package view

import (
	"bytes"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// maxUnmatchedSize exceeds the wire bytes that a proxy logs ahead of an input.
const maxUnmatchedSize = record.MaxReadAhead + 4*protocol.MaxDataSize

// unparsedFinder compares the wire records of a session with its inputs. Its methods
// return the bytes that no later input can account for.
type unparsedFinder interface {
	addWire(data []byte) (unparsed []byte)
	addEvent(details event.Event) (unparsed []byte)
	addInput(input protocol.Message) (unparsed []byte, isRewritten bool)
	takeRest() (unparsed []byte)
}

func addUnparsed(finder unparsedFinder, entry *Entry) {
	switch entry.Type {
	case record.Wire:
		entry.Unparsed = finder.addWire(entry.Payload)
	case record.Input:
		input, _ := entry.DecodeMessage() // A malformed message is empty.
		if len(input.Data) > 0 {
			entry.Unparsed, entry.IsRewritten = finder.addInput(input)
		}
	case record.Event:
		details, _ := entry.DecodeEvent() // A newer event accounts for no bytes.
		entry.Unparsed = finder.addEvent(details)
		if _, isClose := details.(event.Close); isClose {
			entry.Unparsed = finder.takeRest()
		}
	}
}

// eventFinder serves an adapter that translates its protocol, and that records the rest as event.Plaintext.
type eventFinder struct{}

func (eventFinder) addWire([]byte) []byte                    { return nil }
func (eventFinder) addInput(protocol.Message) ([]byte, bool) { return nil, false }
func (eventFinder) takeRest() []byte                         { return nil }

func (eventFinder) addEvent(details event.Event) []byte {
	plaintext, _ := details.(event.Plaintext)
	return plaintext.Data
}

// cleartextFinder serves the protocols whose inputs carry their wire bytes.
type cleartextFinder struct {
	protocolName string
	unmatched    wire.UnmatchedBuffer
	// isOpaque is true after TLS or a packet splice has begun. Events or raw inputs then hold all bytes.
	isOpaque bool
	// isCompressed is true if only the bytes after the last input can be told apart.
	isCompressed bool
	// isAhead is true if the bytes of coming inputs have been returned as unparsed.
	isAhead bool
	// handshakeFrameCount is the number of the next frames that events have described.
	handshakeFrameCount int
}

func (f *cleartextFinder) addWire(data []byte) (unparsed []byte) {
	if f.unmatched.Len() > maxUnmatchedSize {
		unparsed, f.isAhead = f.takeRest(), true
	}
	if !f.isOpaque {
		f.unmatched.AppendData(data)
	}
	return unparsed
}

func (f *cleartextFinder) addEvent(details event.Event) []byte {
	const mysqlCompressionFlag, tlsHandshakePrefix = 1 << 5, "\x16\x03"
	switch details := details.(type) {
	case event.Client:
		f.handshakeFrameCount++
		f.isCompressed = f.protocolName == mysql.Name && mysql.ParseSessionOptions(protocol.Login{Parameters: details.Properties}).Capabilities.Has(mysqlCompressionFlag)
	case event.Login:
		f.handshakeFrameCount += 2
	case event.Secret:
		f.handshakeFrameCount, f.isOpaque = 1, true
		pipelined, _, _ := bytes.Cut(f.takeRest(), []byte(tlsHandshakePrefix))
		return pipelined
	case event.Splice:
		f.isOpaque = true
	case event.Plaintext:
		if !f.isCompressed {
			return f.trimHandshake(details.Data)
		}
		f.unmatched.TakeRest()
		f.unmatched.AppendData(details.Data)
	}
	return nil
}

func (f *cleartextFinder) addInput(input protocol.Message) (unparsed []byte, isRewritten bool) {
	skipped, found := f.unmatched.MatchMessage(input.Data)
	unparsed = f.trimHandshake(skipped)
	if f.isOpaque || f.isCompressed {
		return nil, false
	}
	f.isAhead = !found && (f.isAhead || len(skipped) > 0)
	return unparsed, f.isAhead
}

func (f *cleartextFinder) takeRest() []byte { return f.trimHandshake(f.unmatched.TakeRest()) }

// trimHandshake removes the frames of a database login that events have described.
func (f *cleartextFinder) trimHandshake(data []byte) []byte {
	for ; f.handshakeFrameCount > 0; f.handshakeFrameCount-- {
		switch f.protocolName {
		case mysql.Name:
			data = skipMySQLLoginPacket(data)
		case postgres.Name:
			data = skipPostgresLoginFrame(data)
		}
	}
	return data
}

func skipMySQLLoginPacket(data []byte) []byte {
	packet := sqlwire.Cursor{Data: data, Order: sqlwire.LittleEndian}
	size, sequenceID := packet.ReadUint(3), packet.ReadUint(1)
	packet.ReadBytes(int(size))
	if packet.Failed || sequenceID == 0 {
		return data
	}
	return packet.PeekRest()
}

// skipPostgresLoginFrame also skips the requests for encryption before a start-up packet.
func skipPostgresLoginFrame(data []byte) []byte {
	const encryptionRequestPrefix = "\x00\x00\x00\x08\x04\xd2\x16"
	for len(data) > len(encryptionRequestPrefix) && bytes.HasPrefix(data, []byte(encryptionRequestPrefix)) {
		data = data[len(encryptionRequestPrefix)+1:]
	}
	frame := sqlwire.Cursor{Data: bytes.TrimPrefix(data, []byte{postgres.TypePassword}), Order: sqlwire.BigEndian}
	frame.ReadBytes(int(frame.ReadUint(4)) - 4)
	if frame.Failed {
		return data
	}
	return frame.PeekRest()
}
