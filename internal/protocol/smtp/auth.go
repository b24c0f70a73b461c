package smtp

import (
	"encoding/base64"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// authentication follows one AUTH dialog to extract its credentials.
type authentication struct {
	mechanism string
	// challenge is the text of the latest 334 reply.
	challenge string
	user      string
	hasUser   bool
}

// recordResponse records the login attempt that a response completes, and
// reports whether the persona accepts it.
func (a *authentication) recordResponse(encoded string, host protocol.Host) bool {
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return false
	}
	login := event.Login{Method: strings.ToLower(a.mechanism), User: a.user, Credential: string(decoded)}
	parts := strings.SplitN(login.Credential, "\x00", 3)
	switch {
	case login.Method == "login" && !a.hasUser:
		a.user, a.hasUser = login.Credential, true
		return false
	case login.Method == "login":
	case login.Method == "plain" && len(parts) == 3:
		login.User, login.Credential = parts[1], parts[2]
	default:
		// Other mechanisms reveal no password; the pair allows an offline search.
		login.Credential = strings.TrimSpace(a.challenge + " " + encoded)
		host.Record(login)
		return false
	}
	login.Success = protocol.TryPersonaPassword(host, Name, login.User, login.Credential)
	host.Record(login)
	return login.Success
}
