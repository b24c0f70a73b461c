package mysql

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// latestStatementID is MariaDB's name for the most recently prepared statement.
const latestStatementID = 1<<32 - 1

var killPattern = regexp.MustCompile(`(?i)^\s*kill\s+(?:(?:hard|soft)\s+)?(?:(query|connection)\s+)?(\d{1,10})[\s;]*$`)

// attackerConn is an attacker's connection after the login.
type attackerConn struct {
	*acceptor
	user       string
	unregister func() `snapshot:"-"`
	// compressor is nil unless the attacker has negotiated compression.
	compressor *compressor

	// isContinued is set if the next packet continues a payload. Read owns it.
	isContinued bool

	// mutex guards what Read learns from the output.
	mutex          sync.Mutex
	statements     sqlwire.Cache[uint64, string]
	isUploading    bool
	nextSequenceID byte

	// writeMutex orders the output with the replies that Read sends itself.
	writeMutex sync.Mutex
	// isLoggedIn is set once Write has sent the result of the login.
	isLoggedIn bool
}

func newAttackerConn(a *acceptor, user string) *attackerConn {
	c := &attackerConn{acceptor: a, user: user, statements: sqlwire.Cache[uint64, string]{}}
	c.unregister = sqlwire.RegisterSession(c.getSessionKey(a.options.ConnectionID), a.host)
	if a.options.Capabilities.Has(capabilityCompress) {
		c.compressor = &compressor{source: a.reader}
		c.reader = sqlwire.NewFrameReader(c.compressor)
	}
	return c
}

// getSessionKey includes the source, because connection ids can be guessed and one
// attacker must not interrupt another.
func (c *attackerConn) getSessionKey(connectionID uint64) string {
	return fmt.Sprintf("%s %s %s %d %q", Name, sqlwire.GetIP(c.transport.RemoteAddr()), c.transport.LocalAddr(), connectionID, c.user)
}

func (c *attackerConn) Read() (protocol.Message, error) {
	if c.reader.HasFragment() {
		input, err := c.reader.ReadFragment()
		input.Flags = protocol.Continue
		return input, err
	}
	for {
		input, err := readPacket(c.reader, KindCommand)
		if err != nil {
			return input, err
		}
		if c.classifyInput(&input); input.Kind != KindCommand {
			return input, nil
		}
		switch payload := OpenPacket(input.Data); payload.ReadUint(1) {
		case CommandQuery, CommandProcessKill:
			if c.routeKill(input.Command) {
				// A ping has the same reply as a successful KILL.
				input.Data = EncodePacket(0, []byte{CommandPing})
			}
		case CommandChangeUser:
			offered := readCredentials(payload, c.options.Capabilities&^capabilityLongAuthData|capabilityDatabase)
			c.storedHash = protocol.QueryAccount(c.host, protocol.AccountQuery{User: offered.user}).PasswordHash
			if refusal := c.checkUserChange(offered); refusal != nil {
				if err := c.send(EncodePacket(1, refusal)); err != nil {
					return input, err
				}
				continue
			}
			digest := recoverDigest(c.storedHash, offered.response, c.greeting.Scramble)
			input.Data = encodeUserChange(protocol.Login{User: offered.user, Database: offered.database, PasswordDigest: digest}, payload.ReadBytes(2))
		}
		return input, nil
	}
}

// classifyInput sets the kind, the flags and the Command of input.
func (c *attackerConn) classifyInput(input *protocol.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isContinuation := c.isContinued || c.isUploading
	if !isContinuation {
		c.nextSequenceID = 0
	}
	if c.compressor != nil {
		// Clients do not maintain the inner sequence id, and the decoy checks it.
		input.Data[sequenceOffset] = c.nextSequenceID
	}
	c.nextSequenceID++
	size := getPayloadSize(input.Data)
	c.isUploading = c.isUploading && (size > 0 || c.isContinued)
	c.isContinued = size == maxPayloadSize
	if !isContinuation && input.Data[sequenceOffset] == 0 {
		classifyCommand(input, c.statements)
		return
	}
	if input.Flags = protocol.Continue; input.Kind == KindCommand {
		input.Kind = KindUpload
	}
}

// classifyCommand sets the flags and the Command of a command's first packet.
func classifyCommand(input *protocol.Message, statements sqlwire.Cache[uint64, string]) {
	input.Flags = protocol.Submit
	switch payload := OpenPacket(input.Data); payload.ReadUint(1) {
	case CommandQuit, CommandSendLongData:
		input.Flags = protocol.Continue // These commands have no reply.
	case CommandCloseStatement:
		input.Flags = protocol.Continue
		delete(statements, payload.ReadUint(4))
	case CommandQuery:
		input.Command = string(payload.ReadRest())
	case CommandPrepare:
		input.Command = string(payload.ReadRest())
		statements.Store(latestStatementID, sqlwire.TruncateText(input.Command))
	case CommandExecute, CommandBulkExecute, CommandFetch:
		input.Command = statements[payload.ReadUint(4)]
	case CommandInitDatabase:
		input.Command = "USE " + string(payload.ReadRest())
	case CommandProcessInfo:
		input.Command = "SHOW PROCESSLIST"
	case CommandProcessKill:
		input.Command = fmt.Sprint("KILL ", payload.ReadUint(4))
	}
}

// routeKill reports whether command is a KILL of the same user's session on another
// server, and passes it to that session's current decoy. A shared server decides by itself.
func (c *attackerConn) routeKill(command string) bool {
	if host, ok := c.host.(protocol.VisitHost); ok && host.SharesServer() {
		return false
	}
	match := killPattern.FindStringSubmatch(command)
	if match == nil {
		return false
	}
	connectionID, _ := strconv.ParseUint(match[2], 10, 64) // The pattern admits only digits.
	kind := KindKill
	if strings.EqualFold(match[1], "query") {
		kind = sqlwire.KindCancel
	}
	return connectionID != c.options.ConnectionID && sqlwire.RouteCancel(c.host, sqlwire.Cancel{Key: c.getSessionKey(connectionID), Kind: kind})
}

// checkUserChange records the login of COM_CHANGE_USER. It returns the payload
// of an error, unless the credentials are valid.
func (c *attackerConn) checkUserChange(offered credentials) []byte {
	offered.plugin = c.getPlugin()
	attempt := c.checkResponse(offered)
	if c.host.Record(attempt); attempt.Success {
		return nil
	}
	c.host.Pace(persona.PhaseFailedLogin, time.Now())
	return c.newAccessError(offered).EncodePayload()
}

func (c *attackerConn) Write(outputs ...protocol.Message) error {
	var data []byte
	for _, output := range outputs {
		switch packet, _ := splitClasses(output); {
		case output.Kind == KindGreeting || len(packet) == 0:
		case !c.isLoggedIn:
			// The result continues the handshake's sequence and is not compressed.
			c.isLoggedIn = true
			if err := c.sendPacket(OpenPacket(packet).Data); err != nil {
				return err
			}
		default:
			c.observeOutput(output)
			data = append(data, packet...)
		}
	}
	return c.send(data)
}

// observeOutput runs before the attacker can react to output.
func (c *attackerConn) observeOutput(output protocol.Message) {
	if output.Kind != KindFileRequest && output.Kind != KindPrepared || len(output.Data) < headerSize {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if output.Kind == KindFileRequest {
		c.isUploading, c.nextSequenceID = true, output.Data[sequenceOffset]+1
		return
	}
	payload := OpenPacket(output.Data)
	payload.ReadBytes(1)
	c.statements.Store(payload.ReadUint(4), c.statements[latestStatementID])
}

func (c *attackerConn) send(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.compressor != nil {
		data = c.compressor.compressPackets(data)
	}
	_, err := c.transport.Write(data)
	return err
}

func (c *attackerConn) Close() error {
	c.unregister()
	return c.transport.Close()
}
