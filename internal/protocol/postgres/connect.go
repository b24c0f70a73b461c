package postgres

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// serverFirstPattern also bounds the iteration count that a decoy can demand.
var serverFirstPattern = regexp.MustCompile(`^r=([^,]+),s=([^,]+),i=(\d{1,6})$`)

// serverConn is a connection to a real server.
type serverConn struct {
	server    protocol.Server
	socket    net.Conn
	transport net.Conn
	reader    *sqlwire.FrameReader
	tracker   *tracker
	canceller sqlwire.Canceller
	// keyData is the payload of this server's BackendKeyData.
	keyData atomic.Pointer[[]byte]
	// markerCount is the number of EndMarkers that Read has yet to return.
	markerCount int
	// refusal is the error that Read has yet to return in place of the greeting.
	refusal *protocol.Message
}

func newServerConn(socket net.Conn, source io.Reader, server protocol.Server) *serverConn {
	return &serverConn{server: server, socket: socket, transport: socket, reader: sqlwire.NewFrameReader(source), tracker: newTracker()}
}

// Connect implements protocol.Adapter. It uses TLS if the attacker did and the
// server offers it, so that pg_stat_ssl agrees with the attacker's connection.
func (Adapter) Connect(ctx context.Context, socket net.Conn, server protocol.Server) (protocol.Conn, error) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	c := newServerConn(socket, socket, server)
	if err := c.logIn(); err != nil {
		socket.Close()
		return nil, fmt.Errorf("log in to PostgreSQL as %q: %w", server.User, cmp.Or(ctx.Err(), err))
	}
	c.tracker.inGreeting = true
	return c, nil
}

func encodeStartupPacket(code int, payload []byte) []byte {
	return slices.Concat(EncodeInt(2*lengthSize+len(payload), lengthSize), EncodeInt(code, 4), payload)
}

func (c *serverConn) requestTLS() error {
	if _, err := c.socket.Write(encodeStartupPacket(sslRequestCode, nil)); err != nil {
		return err
	}
	answer, err := c.reader.ReadByte()
	if answer == 'S' {
		c.transport = wire.NewTLSClient(c.socket)
		c.reader = sqlwire.NewFrameReader(c.transport)
	}
	return err
}

func (c *serverConn) logIn() error {
	login := c.server.Binding.Login
	parameters := []string{"user", c.server.User, "database", login.Database}
	for _, name := range slices.Sorted(maps.Keys(login.Parameters)) {
		if name != sqlwire.TLSKey {
			parameters = append(parameters, name, login.Parameters[name])
		} else if err := c.requestTLS(); err != nil {
			return err
		}
	}
	response := encodeStartupPacket(protocolVersion, append(EncodeStrings(parameters...), 0))
	clientFirstBare := "n=,r=" + generateNonce()
	const maxRoundCount = 4 // SCRAM has the most.
	for range maxRoundCount {
		if err := wire.WriteMessages(c.transport, []protocol.Message{{Kind: KindFrame, Data: response}}); err != nil {
			return err
		}
		request, err := c.readFrame()
		if err != nil {
			return err
		}
		frameType, payload := OpenFrame(request.Data)
		if frameType == TypeError {
			report := ParseReport(request.Data)
			// The server refuses what the attacker has asked for, not the operator's account.
			if report.Code == codeInvalidAuthorization && (c.server.HasAttackerAccount || login.Parameters["replication"] != "") {
				c.refusal = &request
				return nil
			}
			return report
		}
		code := payload.ReadUint(4)
		if frameType != TypeAuthentication || payload.Failed {
			return fmt.Errorf("the frame of type %q is not an authentication request", frameType)
		}
		if code == authenticationOK {
			return nil
		}
		if response, err = c.answerRequest(code, payload.ReadRest(), clientFirstBare); err != nil {
			return err
		}
	}
	return fmt.Errorf("the server sent more than %d authentication requests", maxRoundCount)
}

func (c *serverConn) answerRequest(code uint64, challenge []byte, clientFirstBare string) ([]byte, error) {
	switch code {
	case authenticationCleartext:
		return EncodeFrame(TypePassword, EncodeStrings(c.server.Password)), nil
	case authenticationMD5:
		return EncodeFrame(TypePassword, EncodeStrings(computeMD5Response(c.server.User, c.server.Password, challenge))), nil
	case authenticationSASL:
		message := "n,," + clientFirstBare
		return EncodeFrame(TypePassword, EncodeStrings(scramMechanism), EncodeInt(len(message), 4), []byte(message)), nil
	case authenticationSASLContinue:
		return encodeClientFinal(c.server.Password, clientFirstBare, string(challenge))
	case authenticationSASLFinal:
		return nil, nil // A decoy is untrusted whether or not its signature is valid.
	default:
		return nil, fmt.Errorf("authentication request %d is not supported", code)
	}
}

func encodeClientFinal(password, clientFirstBare, serverFirst string) ([]byte, error) {
	match := serverFirstPattern.FindStringSubmatch(serverFirst)
	if match == nil {
		return nil, fmt.Errorf("server-first-message %.100q is malformed", serverFirst)
	}
	salt, err := base64.StdEncoding.DecodeString(match[2])
	if err != nil {
		return nil, fmt.Errorf("decode SCRAM salt: %w", err)
	}
	iterationCount, _ := strconv.Atoi(match[3]) // The pattern admits only digits.
	withoutProof := "c=" + encodeBase64([]byte("n,,")) + ",r=" + match[1]
	proof, _, err := computeSCRAMProofs(password, salt, iterationCount, clientFirstBare+","+serverFirst+","+withoutProof)
	return EncodeFrame(TypePassword, []byte(withoutProof+",p="+encodeBase64(proof))), err
}

func (c *serverConn) readFrame() (protocol.Message, error) {
	header, err := c.reader.PeekHeader(headerSize)
	if err != nil {
		return protocol.Message{}, err
	}
	length := getLength(header)
	if length < lengthSize {
		return protocol.Message{}, fmt.Errorf("the server's frame of type %q has length %d", header[0], length)
	}
	return c.reader.ReadFrame(KindFrame, 1+length)
}

func (c *serverConn) Read() (protocol.Message, error) {
	if refusal := c.refusal; refusal != nil {
		c.refusal = nil
		return *refusal, nil
	}
	if c.markerCount > 0 {
		c.markerCount--
		return protocol.EndMarker(0), nil
	}
	if c.reader.HasFragment() {
		return c.reader.ReadFragment()
	}
	output, err := c.readFrame()
	if err != nil {
		return output, err
	}
	if output.Data[0] == TypeBackendKeyData {
		c.keyData.Store(new(output.Data[headerSize:]))
	}
	if endCount := c.tracker.trackOutput(&output); endCount > 0 {
		output.Flags, c.markerCount = protocol.End, endCount-1
	}
	return output, nil
}

func (c *serverConn) Write(inputs ...protocol.Message) error {
	return c.canceller.WriteInOrder(inputs, c.writeFrames, c.cancelQuery)
}

func (c *serverConn) writeFrames(inputs []protocol.Message) error {
	for _, input := range inputs {
		if err := c.tracker.trackInput(input); err != nil {
			return err
		}
	}
	return wire.WriteMessages(c.transport, inputs)
}

func (c *serverConn) cancelQuery(protocol.Kind) {
	if keyData := c.keyData.Load(); keyData != nil && c.tracker.hasRequests() {
		c.canceller.SendCancel(c.server, func(socket net.Conn) error {
			_, err := socket.Write(encodeStartupPacket(cancelRequestCode, *keyData))
			if err == nil {
				_, err = io.Copy(io.Discard, socket) // The server closes once it has signalled its backend.
			}
			return err
		})
	}
}

func (c *serverConn) Close() error { return c.socket.Close() }
