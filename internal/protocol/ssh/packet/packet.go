// Package packet implements the SSH binary packet protocol (RFC 4253, section 6)
// with OpenSSH's default ciphers, MACs and compression. It works in place on the
// caller's buffers and does no I/O. Only compression allocates.
package packet

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"decoysplice/internal/protocol/ssh/zstream"
)

const (
	// HeaderSize covers the packet length and the padding length.
	HeaderSize = lengthSize + 1
	// MaxLength is OpenSSH's limit on the packet length field. It also limits a
	// decompressed payload.
	MaxLength = 256 << 10

	lengthSize     = 4
	minPaddingSize = 4
)

// ErrCorrupt reports an invalid length or authentication tag.
var ErrCorrupt = errors.New("corrupt packet")

// PaddingError reports an authentic packet whose padding has this length, which is too short.
type PaddingError byte

func (e PaddingError) Error() string {
	return fmt.Sprintf("padding length %d is below %d", byte(e), minPaddingSize)
}

// Keys holds the algorithms and keys of one direction. The zero value is cleartext.
type Keys struct {
	Cipher string `json:"cipher"`
	// MAC is empty for an authenticated cipher.
	MAC string `json:"mac,omitempty"`
	// HasCompression is true if zlib@openssh.com was negotiated.
	HasCompression bool   `json:"compression,omitempty"`
	Key            []byte `json:"key"`
	IV             []byte `json:"iv,omitempty"`
	MACKey         []byte `json:"mac_key,omitempty"`
}

// State is the complete, serializable state of a Stream.
type State struct {
	Keys     Keys
	Sequence uint32
	// PacketCount and BlockCount count from the last change of keys.
	PacketCount, BlockCount uint64
	// IsAuthenticated starts the delayed compression.
	IsAuthenticated bool
	Deflater        *zstream.Deflater
	Inflater        *zstream.Inflater
}

// Stream is one direction of a connection.
type Stream struct {
	State
	layout
	protection protection `snapshot:"-"`
}

// NewCleartextStream returns a stream at the start of a connection.
func NewCleartextStream() *Stream {
	return &Stream{layout: layout{blockSize: 8}, protection: cleartext{}}
}

// RestoreStream returns a stream that continues from the state of an encrypted one.
func RestoreStream(state State) (*Stream, error) {
	stream := &Stream{State: state}
	return stream, stream.initializeCipher()
}

// RestoreSnapshot implements snapshot.Restorer.
func (s *Stream) RestoreSnapshot() error { return s.initializeCipher() }

// ChangeKeys applies a NEWKEYS message. Strict key exchange resets the sequence number.
func (s *Stream) ChangeKeys(keys Keys, isStrict bool) error {
	s.State = State{Keys: keys, Sequence: s.Sequence, IsAuthenticated: s.IsAuthenticated}
	if isStrict {
		s.Sequence = 0
	}
	return s.initializeCipher()
}

// NeedsRekey reports whether the keys have reached OpenSSH's usage limit.
func (s *Stream) NeedsRekey() bool {
	blockLimit := uint64(1) << 32
	if s.blockSize == 8 {
		blockLimit = 1 << 27
	}
	return s.BlockCount > blockLimit || s.PacketCount > 1<<31
}

func (s *Stream) isCompressed() bool { return s.IsAuthenticated && s.Keys.HasCompression }

func (s *Stream) countPacket(size int) {
	s.Sequence++
	s.PacketCount++
	s.BlockCount += uint64(size / s.blockSize)
}

// SealPacket turns the end of buffer into a packet and returns the extended
// buffer. From start on, buffer holds HeaderSize reserved bytes and the payload.
func (s *Stream) SealPacket(buffer []byte, start int) []byte {
	if payloadStart := start + HeaderSize; s.isCompressed() {
		if s.Deflater == nil {
			s.Deflater = new(zstream.Deflater)
		}
		buffer = s.Deflater.AppendDeflated(buffer[:payloadStart], bytes.Clone(buffer[payloadStart:]))
	}
	payloadEnd := len(buffer)
	paddingSize := minPaddingSize + -(payloadEnd-start-s.unalignedSize+minPaddingSize)&(s.blockSize-1)
	end := payloadEnd + paddingSize
	buffer = slices.Grow(buffer, paddingSize+s.tagSize)[:end+s.tagSize]
	if padding := buffer[payloadEnd:end]; s.Keys.Cipher == "" {
		clear(padding)
	} else {
		rand.Read(padding)
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(end-start-lengthSize))
	buffer[start+lengthSize] = byte(paddingSize)
	s.protection.sealPacket(&s.State, buffer[start:end], buffer[end:])
	s.countPacket(end - start)
	return buffer
}

// OpenPacket decrypts the packet at the start of buffer, in place, and returns
// its payload and its size in buffer. If size exceeds len(buffer), nothing has
// changed, and the caller must supply at least that many bytes.
func (s *Stream) OpenPacket(buffer []byte) (payload []byte, size int, err error) {
	// Like OpenSSH, wait for a whole block if the length is a part of it.
	if size = s.blockSize; s.unalignedSize > 0 {
		size = s.unalignedSize
	}
	if len(buffer) < size {
		return nil, size, nil
	}
	length := int(s.protection.decodeLength(&s.State, buffer))
	end := lengthSize + length
	if length < 1+minPaddingSize || length > MaxLength || (end-s.unalignedSize)%s.blockSize != 0 {
		return nil, 0, fmt.Errorf("%w: length %d", ErrCorrupt, length)
	}
	if size = end + s.tagSize; len(buffer) < size {
		return nil, size, nil
	}
	if !s.protection.openPacket(&s.State, buffer[:end], buffer[end:size]) {
		return nil, 0, fmt.Errorf("%w: wrong tag at sequence number %d", ErrCorrupt, s.Sequence)
	}
	s.countPacket(end)
	paddingSize := int(buffer[lengthSize])
	if paddingSize < minPaddingSize {
		return nil, 0, PaddingError(paddingSize)
	}
	if paddingSize >= length {
		return nil, 0, fmt.Errorf("%w: padding length %d with length %d", ErrCorrupt, paddingSize, length)
	}
	if payload = buffer[HeaderSize : end-paddingSize]; s.isCompressed() {
		if s.Inflater == nil {
			s.Inflater = new(zstream.Inflater)
		}
		payload, err = s.Inflater.Inflate(payload, MaxLength)
	}
	if err == nil && len(payload) == 0 {
		err = fmt.Errorf("%w: empty payload", ErrCorrupt)
	}
	return payload, size, err
}
