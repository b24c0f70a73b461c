package ssh

import (
	"encoding/json"

	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/packet"
)

const (
	secretFormat  = "ssh-keys"
	secretVersion = 1
)

// loggedSecret is the JSON Data of an event.Secret. It describes either a key
// exchange or the login, at which delayed compression starts.
type loggedSecret struct {
	Version  int          `json:"version"`
	Input    *packet.Keys `json:"input,omitempty"`
	Output   *packet.Keys `json:"output,omitempty"`
	IsStrict bool         `json:"strict,omitempty"`
	// LoginPacketCount is the number of encrypted input packets up to the login.
	LoginPacketCount uint64 `json:"login_packet_count,omitempty"`
}

func (t *transport) recordSecret(secret loggedSecret) error {
	secret.Version = secretVersion
	data, err := json.Marshal(secret)
	if err == nil {
		t.host.Record(event.Secret{Format: secretFormat, Data: data})
	}
	return err
}
