package telnet

import (
	"encoding/json"
	"net"
	"sync"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	// shellChannel is the only channel of a session.
	shellChannel = 1
	readSize     = 1024
)

// The special keys of a terminal.
const (
	keyInterrupt = 'C' & 0x1f
	keyEOF       = 'D' & 0x1f
	keyKillLine  = 'U' & 0x1f
	keyKillWord  = 'W' & 0x1f
	keySuspend   = 'Z' & 0x1f
	keyQuit      = '\\' & 0x1f
	keyErase     = 0x7f
)

// commandKeys has the commands that stand for a key.
var commandKeys = map[byte]byte{
	commandInterrupt: keyInterrupt, commandEOF: keyEOF, commandEraseLine: keyKillLine, commandSuspend: keySuspend,
	commandAbort: keyQuit, commandBreak: keyQuit, commandErase: keyErase,
}

const errShellExited protocol.EndError = "the login shell has exited"

func init() { snapshot.Register(Adapter{}, &serverConn{}) }

// serverConn is the server side of a connection. Its unexported methods require the mutex, apart from flushOutput.
type serverConn struct {
	socket net.Conn
	host   protocol.Host
	// writeMutex keeps the bytes of Read's replies and of Write in the order in which they were encoded.
	writeMutex sync.Mutex
	buffer     [readSize]byte `snapshot:"-"`

	mutex sync.Mutex
	negotiator
	decoder decoder
	// followsReturn is set if the last data byte was a carriage return.
	followsReturn bool
	// pairsReturns is set if the client has sent CR LF or CR NUL, which it then does in binary mode too.
	pairsReturns bool
	// keys has been decoded, and is in no input yet.
	keys []byte
	// inputs precede keys.
	inputs       []protocol.Message
	keyboard     shell.Keyboard
	reportedSize shell.Size
	hasExited    bool
	// echoFilter is nil unless the client has refused echo at its login.
	echoFilter *echoFilter
	// isRestored is set from RestoreSnapshot until the first Read.
	isRestored bool `snapshot:"-"`
}

// startShell queues the inputs with which an SSH client would ask for a login shell on a terminal.
func (c *serverConn) startShell(terminalName string) {
	setup, _ := json.Marshal(shell.Setup{Terminal: &shell.Terminal{Term: terminalName, Size: c.size}}) // It is plain data.
	if c.server[optionEcho] == stateRefused {
		c.echoFilter = &echoFilter{}
	}
	c.reportedSize, c.inputs = c.size, []protocol.Message{
		{Channel: shellChannel, Kind: shell.KindSetup, Flags: protocol.Continue, Data: setup},
		{Channel: shellChannel, Kind: shell.KindShell},
	}
}

func (c *serverConn) Read() (protocol.Message, error) {
	for {
		if input, isFound, err := c.takeInput(); isFound || err != nil {
			return input, err
		}
		if err := c.receiveBytes(); err != nil {
			return protocol.Message{}, err
		}
	}
}

// takeInput takes the mutex itself.
func (c *serverConn) takeInput() (input protocol.Message, isFound bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.isRestored = false; {
	case c.hasExited:
		return input, false, errShellExited
	case len(c.inputs) > 0:
		input, c.inputs = c.inputs[0], c.inputs[1:]
	case c.size != c.reportedSize:
		size, _ := json.Marshal(c.size) // It is plain data.
		input, c.reportedSize = protocol.Message{Kind: shell.KindResize, Flags: protocol.Continue, Data: size}, c.size
	case len(c.keys) > 0:
		input, c.keys = c.keyboard.SplitKeys(c.keys, protocol.Interactive)
		if c.echoFilter != nil {
			c.echoFilter.observeKeys(input)
		}
	default:
		return input, false, nil
	}
	input.Channel = shellChannel
	return input, true, nil
}

// receiveBytes decodes one read, and answers its commands. It takes the mutex itself.
func (c *serverConn) receiveBytes() error {
	length, err := c.socket.Read(c.buffer[:])
	if length == 0 {
		return err
	}
	c.mutex.Lock()
	for _, character := range c.buffer[:length] {
		if received, isComplete := c.decoder.decodeByte(character); isComplete {
			c.handleToken(received)
		}
	}
	hasReply := len(c.unsent) > 0
	c.mutex.Unlock()
	if !hasReply {
		return nil
	}
	return c.flushOutput()
}

func (c *serverConn) handleToken(received token) {
	switch key, isKey := commandKeys[received.command]; {
	case received.command == 0:
		c.handleData(received.value)
	case isKey:
		c.keys = append(c.keys, key)
	case received.command == commandAYT:
		c.sendText("\r\n[Yes]\r\n")
	case received.command == commandSB:
		c.handleSubnegotiation(received.value, received.parameters)
	case received.command >= commandWill:
		c.handleOption(received.command, received.value)
	}
}

// handleData reduces CR LF and CR NUL to the Enter key. In binary mode telnetd would not, but
// a bot that agrees to every option still ends its lines so, and shows that during its login.
func (c *serverConn) handleData(character byte) {
	isLoggedIn := c.report == nil
	if c.followsReturn && (character == '\n' || character == 0) && (c.pairsReturns || !isLoggedIn || !c.client[optionBinary].isEnabled()) {
		c.pairsReturns = true
	} else {
		c.keys = append(c.keys, character)
	}
	c.followsReturn = character == '\r'
}

func (c *serverConn) sendText(text string) {
	c.unsent = appendEncoded(c.unsent, []byte(text), c.server[optionBinary].isEnabled())
}

// flushOutput must be called without the mutex, since a client that does not read blocks it.
func (c *serverConn) flushOutput() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	data := c.unsent
	c.unsent = nil
	c.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	_, err := c.socket.Write(data)
	return err
}

// Write returns errShellExited after the shell's last output, which ends the session.
func (c *serverConn) Write(outputs ...protocol.Message) error {
	c.mutex.Lock()
	var text []byte
	for _, output := range outputs {
		if output.Channel != shellChannel || c.hasExited {
			continue
		}
		c.keyboard.ObserveOutput(output, c.reportedSize, c.host)
		if output.Kind == shell.KindData && c.echoFilter != nil && c.server[optionEcho] == stateRefused {
			output.Data = c.echoFilter.filterOutput(output)
		}
		if output.Kind == shell.KindData || output.Kind == shell.KindStderr {
			text = append(text, output.Data...)
		}
		c.hasExited = output.Kind == shell.KindClose
	}
	c.sendText(string(text))
	hasExited := c.hasExited
	c.mutex.Unlock()
	if err := c.flushOutput(); err != nil || !hasExited {
		return err
	}
	return errShellExited
}

func (c *serverConn) Close() error {
	err := c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRestored {
		c.keyboard.AbandonLine(c.host)
	}
	return err
}

// PrepareSnapshot implements snapshot.Preparer.
func (c *serverConn) PrepareSnapshot(encode func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	encode()
	return nil
}

// RestoreSnapshot implements snapshot.Restorer.
func (c *serverConn) RestoreSnapshot() error {
	c.isRestored = true
	return nil
}
