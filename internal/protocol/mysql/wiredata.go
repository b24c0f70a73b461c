package mysql

import "decoysplice/internal/protocol"

// GetWireData implements sqlwire.Codec.
func (Adapter) GetWireData(message protocol.Message) []byte {
	data, _ := splitClasses(message)
	return data
}
