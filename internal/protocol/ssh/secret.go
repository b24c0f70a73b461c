package ssh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"decoysplice/internal/event"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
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

// DecryptInput returns the payloads of the packets that an attacker sent, given
// the concatenation of a session's wire records and its Secret events. It ignores
// an incomplete last packet. With an error it returns the preceding payloads.
func DecryptInput(wireBytes []byte, secrets []event.Secret) (payloads [][]byte, err error) {
	exchanges, loginPacketCount, err := parseSecrets(secrets)
	if err != nil {
		return nil, err
	}
	isStrict := len(exchanges) > 0 && exchanges[0].IsStrict
	_, rest, _ := bytes.Cut(bytes.Clone(wireBytes), []byte("\n"))
	for stream := packet.NewCleartextStream(); ; {
		if stream.Keys.Cipher != "" && stream.PacketCount == loginPacketCount {
			stream.IsAuthenticated = true
		}
		payload, size, err := stream.OpenPacket(rest)
		if err != nil {
			return payloads, fmt.Errorf("packet at offset %d: %w", len(wireBytes)-len(rest), err)
		}
		if size > len(rest) {
			return payloads, nil
		}
		payloads, rest = append(payloads, payload), rest[size:]
		if payload[0] == wire.NewKeys && isStrict {
			stream.Sequence = 0
		}
		if payload[0] != wire.NewKeys || len(exchanges) == 0 {
			continue
		}
		next := *stream
		if err := next.ChangeKeys(*exchanges[0].Input, isStrict); err != nil {
			return payloads, err
		}
		// The server ignores a NEWKEYS that comes at the wrong time. The keys
		// changed only if they authenticate the next packet.
		if canOpenPacket(next.State, rest) {
			stream, exchanges = &next, exchanges[1:]
		}
	}
}

func parseSecrets(secrets []event.Secret) (exchanges []loggedSecret, loginPacketCount uint64, err error) {
	loginPacketCount = math.MaxUint64
	for index, secret := range secrets {
		var parsed loggedSecret
		switch err := json.Unmarshal(secret.Data, &parsed); {
		case err != nil:
			return nil, 0, fmt.Errorf("secret %d: %w", index, err)
		case secret.Format != secretFormat || parsed.Version != secretVersion:
			return nil, 0, fmt.Errorf("secret %d has format %q version %d, expected %q version %d",
				index, secret.Format, parsed.Version, secretFormat, secretVersion)
		case parsed.Input != nil:
			exchanges = append(exchanges, parsed)
		default:
			loginPacketCount = parsed.LoginPacketCount
		}
	}
	return exchanges, loginPacketCount, nil
}

func canOpenPacket(state packet.State, data []byte) bool {
	const maxFramingSize = 128
	stream, err := packet.RestoreStream(state)
	if err != nil {
		return false
	}
	_, _, err = stream.OpenPacket(bytes.Clone(data[:min(len(data), packet.MaxLength+maxFramingSize)]))
	return !errors.Is(err, packet.ErrCorrupt)
}
