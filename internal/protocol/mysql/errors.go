package mysql

import "fmt"

// ServerError is the content of an error packet.
type ServerError struct {
	Code int
	// State is the SQLSTATE. It is empty for a client that predates 4.1.
	State   string
	Message string
}

// Errors that end a connection, in MariaDB's words.
var (
	ErrOutOfOrder         = ServerError{1156, "08S01", "Got packets out of order"}
	errBadHandshake       = ServerError{1043, "08S01", "Bad handshake"}
	errTooManyConnections = ServerError{1040, "", "Too many connections"}
	errOldClient          = ServerError{1251, "", "Client does not support authentication protocol requested by server; consider upgrading MariaDB client"}
)

const (
	stateSize = 5
	// progressCode marks a MariaDB progress report, which does not end a reply.
	progressCode = 0xffff
)

func (e ServerError) Error() string { return fmt.Sprintf("%s (error %d)", e.Message, e.Code) }

// EncodePayload returns the payload of the error packet.
func (e ServerError) EncodePayload() []byte {
	payload := append([]byte{MarkerError}, EncodeInt(e.Code, 2)...)
	if e.State != "" {
		payload = append(append(payload, '#'), e.State...)
	}
	return append(payload, e.Message...)
}

// ParseError decodes an error packet.
func ParseError(packet []byte) ServerError {
	payload := OpenPacket(packet)
	payload.ReadBytes(1)
	parsed := ServerError{Code: int(payload.ReadUint(2))}
	if peekMarker(payload) == '#' {
		payload.ReadBytes(1)
		parsed.State = string(payload.ReadBytes(stateSize))
	}
	parsed.Message = string(payload.ReadRest())
	return parsed
}
