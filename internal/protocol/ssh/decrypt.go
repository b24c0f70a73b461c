package ssh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"

	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

// wireBufferSize holds a few of an upload's packets.
const wireBufferSize = 128 << 10

var wireBuffers = sync.Pool{New: func() any { return new([wireBufferSize]byte) }}

// InputDecrypter recovers the packets that an attacker sent from a session's
// wire records and Secret events.
type InputDecrypter struct {
	unread []byte
	// buffer, unless nil, is from wireBuffers. unread is a part of it, or has outgrown it.
	buffer         *[wireBufferSize]byte
	hasVersionLine bool
	stream         *packet.Stream
	// exchanges holds the keys that are not in use yet.
	exchanges        []loggedSecret
	loginPacketCount uint64
	isStrict         bool
	isAfterNewKeys   bool
}

// NewInputDecrypter returns a decrypter at the start of a connection.
func NewInputDecrypter() *InputDecrypter {
	return &InputDecrypter{stream: packet.NewCleartextStream(), loginPacketCount: math.MaxUint64}
}

// AddWire appends a copy of the next wire bytes.
func (d *InputDecrypter) AddWire(data []byte) {
	if d.buffer == nil && len(data) >= wireBufferSize/8 && len(d.unread)+len(data) <= wireBufferSize {
		d.buffer = wireBuffers.Get().(*[wireBufferSize]byte)
		d.unread = append(d.buffer[:0], d.unread...)
	}
	d.unread = append(d.unread, data...)
}

// ReleasePayloads lets the decrypter reuse the memory of all results of ReadPayload.
func (d *InputDecrypter) ReleasePayloads() {
	switch {
	case d.buffer == nil:
	case len(d.unread) == 0:
		wireBuffers.Put(d.buffer)
		d.buffer, d.unread = nil, nil
	case len(d.unread) <= wireBufferSize/2:
		d.unread = append(d.buffer[:0], d.unread...)
	}
}

// GetMemorySize returns the number of bytes that the decrypter keeps from being freed.
func (d *InputDecrypter) GetMemorySize() int {
	if d.buffer == nil {
		return len(d.unread)
	}
	return wireBufferSize + len(d.unread)
}

// GetBufferedSize returns the number of wire bytes that are not decrypted yet.
func (d *InputDecrypter) GetBufferedSize() int { return len(d.unread) }

// AddSecret adds the next secret. It must precede the ReadPayload that needs it.
func (d *InputDecrypter) AddSecret(secret event.Secret) error {
	var parsed loggedSecret
	switch err := json.Unmarshal(secret.Data, &parsed); {
	case err != nil:
		return fmt.Errorf("decode the secret: %w", err)
	case secret.Format != secretFormat || parsed.Version != secretVersion:
		return fmt.Errorf("the secret has format %q version %d, expected %q version %d", secret.Format, parsed.Version, secretFormat, secretVersion)
	case parsed.Input != nil:
		d.exchanges, d.isStrict = append(d.exchanges, parsed), parsed.IsStrict
	default:
		d.loginPacketCount = parsed.LoginPacketCount
	}
	return nil
}

// ReadPayload returns the payload of the next packet, or nil if it is incomplete.
func (d *InputDecrypter) ReadPayload() ([]byte, error) {
	if !d.hasVersionLine {
		_, d.unread, d.hasVersionLine = bytes.Cut(d.unread, []byte("\n"))
	}
	if d.isAfterNewKeys && len(d.exchanges) > 0 {
		if isSelected, err := d.selectKeys(); !isSelected {
			return nil, err
		}
	}
	if d.stream.Keys.Cipher != "" && d.stream.PacketCount == d.loginPacketCount {
		d.stream.IsAuthenticated = true
	}
	payload, size, err := d.stream.OpenPacket(d.unread)
	if err != nil || size > len(d.unread) {
		return nil, err
	}
	if d.unread, d.isAfterNewKeys = d.unread[size:], payload[0] == wire.NewKeys; d.isAfterNewKeys && d.isStrict {
		d.stream.Sequence = 0
	}
	return payload, nil
}

// selectKeys decides whether the last NEWKEYS took effect. The server ignores one
// that comes at the wrong time, so the keys that authenticate the next packet decide.
func (d *InputDecrypter) selectKeys() (isSelected bool, err error) {
	if d.stream.Keys.Cipher != "" {
		if isAuthentic, _ := authenticatePacket(d.stream.State, d.unread); isAuthentic {
			return true, nil
		}
	}
	next := *d.stream
	if err := next.ChangeKeys(*d.exchanges[0].Input, d.isStrict); err != nil {
		return false, err
	}
	isAuthentic, isCorrupt := authenticatePacket(next.State, d.unread)
	if isAuthentic {
		d.stream, d.exchanges = &next, d.exchanges[1:]
	}
	return isAuthentic || isCorrupt, nil
}

// authenticatePacket returns two false results for an incomplete packet.
func authenticatePacket(state packet.State, data []byte) (isAuthentic, isCorrupt bool) {
	const maxFramingSize = 128
	state.IsAuthenticated = false // The trial must not advance the shared inflater.
	stream, err := packet.RestoreStream(state)
	if err != nil {
		return false, true
	}
	_, size, err := stream.OpenPacket(bytes.Clone(data[:min(len(data), packet.MaxLength+maxFramingSize)]))
	isCorrupt = errors.Is(err, packet.ErrCorrupt)
	return !isCorrupt && size <= len(data), isCorrupt
}
