package sqlwire

import "decoysplice/internal/protocol"

// Codec is the protocol.Codec of a database protocol.
type Codec interface {
	protocol.Codec
	// GetWireData returns the Data of message without the column classes of a row.
	GetWireData(message protocol.Message) []byte
}
