package sqlwire

import (
	"strconv"
	"time"
)

// Keys of Persona.Services in both protocols.
const (
	// TLSKey disables TLS if its value is "off". In Login.Parameters, the key is
	// present if the attacker negotiated TLS.
	TLSKey = "tls"
	// LoginTimeoutKey is the number of seconds in which a login must complete.
	LoginTimeoutKey = "login_timeout"
)

// GetLoginDeadline returns the deadline of a login that starts now.
func GetLoginDeadline(service map[string]string, defaultTimeout time.Duration) time.Time {
	if seconds, err := strconv.ParseUint(service[LoginTimeoutKey], 10, 32); err == nil {
		return time.Now().Add(time.Duration(seconds) * time.Second)
	}
	return time.Now().Add(defaultTimeout)
}
