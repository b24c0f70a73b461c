package postgres

import (
	"bytes"
	"strings"

	"github.com/google/uuid"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Names of values besides protocol.ValueText. Field files refer to them.
const (
	valueBackendPID = "backend_pid"
	valueOID        = "oid"
	valueNonce      = "nonce"
	valueParameter  = "parameter"
)

// Rewrite implements protocol.Codec. The text values are query text,
// parameters, result cells, COPY data and the message and detail of an error.
func (Adapter) Rewrite(direction protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	frame, classes := splitClasses(message)
	if message.Kind != KindFrame && message.Kind != KindClassifiedRow || len(frame) < headerSize || 1+getLength(frame) != len(frame) {
		return message
	}
	payload, changed := sqlwire.Edit(frame[headerSize:], byteOrder, replace, func(e *sqlwire.Editor) {
		if direction == protocol.Input {
			editInput(e, frame[0])
		} else {
			editOutput(e, frame[0], classes)
		}
	})
	if changed {
		message.Data = append(EncodeFrame(frame[0], payload), classes...)
	}
	return message
}

func editInput(e *sqlwire.Editor, frameType byte) {
	switch frameType {
	case TypeQuery:
		e.EditString(protocol.ValueText)
	case TypeParse:
		e.ReadString()
		e.EditString(protocol.ValueText)
	case TypeCopyData:
		e.EditRest(protocol.ValueText)
	case TypeBind:
		editParameters(e)
	}
}

func editParameters(e *sqlwire.Editor) {
	e.ReadString() // The portal.
	e.ReadString() // The statement.
	formats := e.ReadBytes(2 * int(e.ReadUint(2)))
	editCells(e, func(index int, value []byte) []byte {
		// A single format applies to all parameters.
		isBinary := len(formats) > 0 && formats[min(2*index+1, len(formats)-1)] == 1
		if isBinary && len(value) == len(uuid.Nil) {
			return presentBinaryUUID(e, value)
		}
		return presentInteger(e, value, valueParameter)
	})
}

func editOutput(e *sqlwire.Editor, frameType byte, classes []columnClass) {
	switch frameType {
	case TypeAuthentication:
		editAuthentication(e)
	case TypeBackendKeyData:
		e.EditUint(4, valueBackendPID)
		e.EditRest(valueNonce)
	case TypeNotification:
		e.EditUint(4, valueBackendPID)
		e.ReadString()
		e.EditString(protocol.ValueText)
	case TypeRowDescription:
		for count := e.ReadUint(2); count > 0 && !e.Failed; count-- {
			e.ReadString()
			e.EditUint(4, valueOID) // The table.
			e.ReadBytes(2)
			e.EditUint(4, valueOID) // The type.
			e.ReadBytes(8)
		}
	case TypeDataRow:
		editRow(e, classes)
	case TypeCopyData:
		e.EditRest(protocol.ValueText)
	case TypeParameterStatus:
		e.ReadString()
		e.EditString(valueParameter)
	case TypeError, TypeNotice:
		for fieldType := e.ReadUint(1); fieldType != 0; fieldType = e.ReadUint(1) {
			if fieldType == 'M' || fieldType == 'D' {
				e.EditString(protocol.ValueText)
			} else {
				e.ReadString()
			}
		}
	}
}

func editAuthentication(e *sqlwire.Editor) {
	switch e.ReadUint(4) {
	case authenticationMD5:
		e.EditBytes(md5SaltSize, valueNonce)
	case authenticationSASLContinue:
		// The client's part of the nonce and the salt are not volatile.
		e.ReadBytes(bytes.IndexByte(e.PeekRest(), ',') - scramNonceSize)
		e.EditBytes(scramNonceSize, valueNonce)
	case authenticationSASLFinal:
		e.ReadBytes(len("v="))
		e.EditRest(valueNonce)
	}
}

// SplitReply implements verify.Splitter.
func (Adapter) SplitReply(request, reply []byte) (string, []protocol.Message) {
	frontend, backend := newServerConn(nil, bytes.NewReader(request), protocol.Server{}), newServerConn(nil, bytes.NewReader(reply), protocol.Server{})
	var commands []string
	for classifier := newInputClassifier(); ; {
		input, err := frontend.readFrame()
		if err != nil {
			break
		}
		if classifier.classify(&input); input.Has(protocol.Submit) {
			commands = append(commands, input.Command)
		}
		if backend.tracker.trackInput(input) != nil {
			break
		}
	}
	var outputs []protocol.Message
	for len(reply) > 0 {
		output, err := backend.Read()
		if err != nil {
			output = protocol.Message{Kind: protocol.KindRaw, Data: reply}
		}
		frame, _ := splitClasses(output)
		outputs, reply = append(outputs, output), reply[len(frame):]
	}
	return strings.Join(commands, "\n"), outputs
}
