package mysql

import (
	"fmt"
	"strconv"

	"decoysplice/internal/protocol"
)

const connectionIDKey = "connection_id"

// SessionOptions is what the attacker's handshake has negotiated.
type SessionOptions struct {
	// ConnectionID is the id in the attacker's greeting. Every decoy leg shows
	// it as its own.
	ConnectionID uint64
	Capabilities Capabilities
	// Collation is 0 for the server's default.
	Collation int
}

// ParseSessionOptions returns the options that Accept has stored in login.
func ParseSessionOptions(login protocol.Login) SessionOptions {
	return SessionOptions{
		ConnectionID: parseNumber(login.Parameters[connectionIDKey], 1),
		Capabilities: Capabilities(parseNumber(login.Parameters[capabilitiesKey], 0)),
		Collation:    int(byte(parseNumber(login.Parameters[collationKey], 0))),
	}
}

// ListParameters returns the options as Login.Parameters.
func (o SessionOptions) ListParameters() map[string]string {
	return map[string]string{
		connectionIDKey: strconv.FormatUint(o.ConnectionID, 10),
		capabilitiesKey: fmt.Sprintf("%#x", o.Capabilities),
		collationKey:    strconv.Itoa(o.Collation),
	}
}
