package sshtest

import (
	"bufio"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"slices"

	"decoysplice/internal/protocol/ssh/kex"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

// ClientVersion is the version line of a Client.
const ClientVersion = "SSH-2.0-test"

// Encode returns a payload. An int field is a uint32, a string or a []byte is a
// string, and a wire.Buffer is appended as it is.
func Encode(messageType byte, fields ...any) []byte {
	payload := wire.Buffer{messageType}
	for _, field := range fields {
		switch value := field.(type) {
		case int:
			payload = payload.AppendUint32(uint32(value))
		case bool:
			payload = payload.AppendBool(value)
		case string:
			payload = payload.AppendText(value)
		case []byte:
			payload = payload.AppendBytes(value)
		default:
			payload = append(payload, value.(wire.Buffer)...)
		}
	}
	return payload
}

// EncodeKexInit returns a KEXINIT that offers methods, ciphers and Ed25519.
func EncodeKexInit(methods, ciphers string, hasGuess bool) []byte {
	const mac = "hmac-sha2-256"
	return Encode(wire.KexInit, make(wire.Buffer, 16), methods, "ssh-ed25519", ciphers, ciphers, mac, mac, "none", "none", "", "", hasGuess, 0)
}

// EncodePassword returns a password request.
func EncodePassword(user, password string) []byte {
	return Encode(wire.UserAuthRequest, user, "ssh-connection", "password", false, password)
}

// Client sends and receives single packets. One goroutine may send while another
// receives.
type Client struct {
	Conn   net.Conn
	Reader *bufio.Reader
	// Output is exposed for its sequence number.
	Output    *packet.Stream
	SessionID []byte
	// LastPacket is the packet that was received last, with its header and padding.
	LastPacket []byte
	input      *packet.Stream
}

// NewClient returns a client that has sent nothing yet.
func NewClient(conn net.Conn) *Client {
	return &Client{Conn: conn, Reader: bufio.NewReader(conn), Output: packet.NewCleartextStream(), input: packet.NewCleartextStream()}
}

// SealPackets returns the wire bytes of payloads.
func (c *Client) SealPackets(payloads ...[]byte) (data []byte) {
	for _, payload := range payloads {
		data = c.Output.SealPacket(append(append(data, make([]byte, packet.HeaderSize)...), payload...), len(data))
	}
	return data
}

// SendPackets sends payloads in one write.
func (c *Client) SendPackets(payloads ...[]byte) error {
	_, err := c.Conn.Write(c.SealPackets(payloads...))
	return err
}

// ReceivePacket returns the next payload.
func (c *Client) ReceivePacket() ([]byte, error) {
	for c.LastPacket = nil; ; {
		payload, size, err := c.input.OpenPacket(c.LastPacket)
		receivedSize := len(c.LastPacket)
		if err != nil || size <= receivedSize {
			return payload, err
		}
		c.LastPacket = slices.Grow(c.LastPacket, size-receivedSize)[:size]
		if _, err := io.ReadFull(c.Reader, c.LastPacket[receivedSize:]); err != nil {
			return nil, err
		}
	}
}

// ExchangePackets sends payloads and returns the fields of the next message of
// replyType. It skips other messages.
func (c *Client) ExchangePackets(replyType byte, payloads ...[]byte) ([]byte, error) {
	for err := c.SendPackets(payloads...); ; {
		if err != nil {
			return nil, fmt.Errorf("wait for message type %d: %w", replyType, err)
		}
		var reply []byte
		if reply, err = c.ReceivePacket(); err == nil && reply[0] == replyType {
			return reply[1:], nil
		}
	}
}

// ExchangeKeys runs the connection up to both NEWKEYS. The first of methods must
// be curve25519-sha256.
func (c *Client) ExchangeKeys(methods string, cipher packet.Cipher) error {
	if _, err := io.WriteString(c.Conn, ClientVersion+"\r\n"); err != nil {
		return err
	}
	serverVersion, _, err := c.Reader.ReadLine()
	if err != nil {
		return err
	}
	clientKexInit := EncodeKexInit(methods, cipher.Name, false)
	hashed := wire.Buffer{}.AppendText(ClientVersion).AppendBytes(serverVersion).AppendBytes(clientKexInit)
	serverKexInit, err := c.ReceivePacket()
	if err != nil {
		return err
	}
	clientKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	reply, err := c.ExchangePackets(wire.KexDHReply, clientKexInit, Encode(wire.KexDHInit, clientKey.PublicKey().Bytes()))
	if err != nil {
		return err
	}
	fields := wire.NewReader(reply)
	hashed = hashed.AppendBytes(serverKexInit).AppendBytes(fields.ReadBytes()).AppendBytes(clientKey.PublicKey().Bytes())
	serverKey, err := ecdh.X25519().NewPublicKey(fields.ReadBytes())
	if err != nil {
		return err
	}
	secret, err := clientKey.ECDH(serverKey)
	if err != nil {
		return err
	}
	if _, err := c.ExchangePackets(wire.NewKeys, Encode(wire.NewKeys)); err != nil {
		return err
	}
	return c.changeKeys(cipher, wire.Buffer{}.AppendMPInt(secret), hashed.AppendBytes(serverKey.Bytes()), methods == StrictMethods)
}

// Values of the methods parameter of ExchangeKeys.
const (
	PlainMethods  = "curve25519-sha256"
	StrictMethods = PlainMethods + ",ext-info-c,kex-strict-c-v00@openssh.com"
)

func (c *Client) changeKeys(cipher packet.Cipher, secret, hashed []byte, isStrict bool) error {
	method := kex.Method{NewHash: sha256.New}
	c.SessionID = method.ComputeHash(hashed, secret)
	for index, stream := range []*packet.Stream{c.Output, c.input} {
		derive := func(label byte, size int) []byte {
			return method.DeriveKey(secret, c.SessionID, c.SessionID, label+byte(index), size)
		}
		keys := packet.Keys{Cipher: cipher.Name, IV: derive('A', cipher.IVSize), Key: derive('C', cipher.KeySize)}
		if !cipher.IsAEAD {
			keys.MAC, keys.MACKey = "hmac-sha2-256", derive('E', sha256.Size)
		}
		if err := stream.ChangeKeys(keys, isStrict); err != nil {
			return err
		}
	}
	return nil
}

// LogIn runs the connection up to the announcement of the host keys.
func (c *Client) LogIn(cipher packet.Cipher) error {
	if err := c.ExchangeKeys(StrictMethods, cipher); err != nil {
		return err
	}
	_, err := c.ExchangePackets(wire.GlobalRequest, Encode(wire.ServiceRequest, "ssh-userauth"), EncodePassword(User, Password))
	return err
}
