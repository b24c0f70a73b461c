package mysql

import (
	"bytes"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Names of values besides protocol.ValueText. Field files refer to them.
const (
	valueConnectionID = "connection_id"
	valueGreetingID   = "greeting_id"
	valueStatementID  = "statement_id"
	valueNonce        = "nonce"
	valueColumnName   = "column_name"
	valueParameters   = "parameters"
)

// Rewrite implements protocol.Codec. The text values are query text, result
// cells and error messages.
func (Adapter) Rewrite(_ protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	packet, classes := splitClasses(message)
	if len(packet) < headerSize || headerSize+getPayloadSize(packet) != len(packet) {
		return message
	}
	payload, changed := sqlwire.Edit(packet[headerSize:], byteOrder, replace, func(e *sqlwire.Editor) { editPayload(e, message.Kind, classes) })
	if changed {
		message.Data = append(EncodePacket(packet[sequenceOffset], payload), classes...)
	}
	return message
}

func editPayload(e *sqlwire.Editor, kind protocol.Kind, classes []columnClass) {
	switch kind {
	case KindCommand:
		editCommand(e)
	case KindGreeting:
		editGreeting(e)
	case KindError:
		if e.ReadBytes(3); peekMarker(&e.Cursor) == '#' {
			e.ReadBytes(1 + stateSize)
		}
		e.EditRest(protocol.ValueText)
	case KindPrepared:
		e.ReadBytes(1)
		e.EditUint(4, valueStatementID)
	case KindColumn:
		for range 4 { // The catalog, the schema and both table names.
			ReadCell(&e.Cursor)
		}
		// The name of an expression's column repeats the query text.
		editCell(e, valueColumnName)
	case KindTextRow:
		editTextRow(e, classes)
	case KindBinaryRow:
		editBinaryRow(e, classes)
	}
}

func editGreeting(e *sqlwire.Editor) {
	const scrambleGapSize = 19
	e.ReadBytes(1)
	e.ReadString()
	e.EditUint(4, valueGreetingID)
	e.EditBytes(scramblePrefixSize, valueNonce)
	e.ReadBytes(scrambleGapSize)
	e.EditBytes(scrambleSize-scramblePrefixSize, valueNonce)
}

func editCommand(e *sqlwire.Editor) {
	switch code := e.ReadUint(1); {
	case code == CommandQuery || code == CommandPrepare:
		e.EditRest(protocol.ValueText)
	case code == CommandProcessKill:
		e.EditUint(4, valueConnectionID)
	case hasStatementID(code):
		e.EditUint(4, valueStatementID)
		// The packet does not say how many parameters it has, so their length
		// fields cannot be repaired. A UUID keeps its length.
		start, parameters := e.Offset, e.PeekRest()
		if edited := e.Present(e.ReadRest(), valueParameters); len(edited) == len(parameters) {
			e.Substitute(start, edited)
		}
	}
}

// SplitReply implements verify.Splitter. A recording does not show the
// capabilities, so it takes the first with which reply is one whole exchange.
func (Adapter) SplitReply(request, reply []byte) (string, []protocol.Message) {
	if len(request) == 0 && peekMarker(OpenPacket(reply)) == protocolVersion {
		return "", []protocol.Message{{Kind: KindGreeting, Data: reply}}
	}
	input := protocol.Message{Data: request}
	if len(request) >= headerSize && request[sequenceOffset] == 0 {
		classifyCommand(&input, sqlwire.Cache[uint64, string]{})
		for _, capabilities := range []Capabilities{0, CapabilityDeprecateEOF} {
			if outputs := splitExchange(input, reply, capabilities); outputs != nil {
				return input.Command, outputs
			}
		}
	}
	return input.Command, []protocol.Message{{Kind: protocol.KindRaw, Data: reply}}
}

func splitExchange(input protocol.Message, reply []byte, capabilities Capabilities) []protocol.Message {
	t := newTracker(sqlwire.NewFrameReader(bytes.NewReader(reply)), capabilities)
	var outputs []protocol.Message
	for err := t.trackInput(input); err == nil; {
		var output protocol.Message
		output, err = t.readOutput()
		if outputs = append(outputs, output); output.Has(protocol.End) {
			if trailing, _ := t.reader.Peek(1); len(trailing) == 0 {
				return outputs
			}
			break
		}
	}
	return nil
}
