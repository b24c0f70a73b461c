package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// channelMode is the way in which a channel delimits its exchanges.
type channelMode byte

const (
	modeRequest  channelMode = iota // framed requests and replies on channel 0, as in SQL
	modeExec                        // one channel for each command
	modeTerminal                    // keys, echo and prompts
	modePipe                        // a shell without a terminal: one exchange for all commands
)

// replyTerminator is the last byte that a command prints.
const replyTerminator = ';'

var commonPrograms = []string{
	programOrdinary, programOrdinary, programWrite, programCreate, programCreate, programInspect,
	programRisky, programRisky, programRisky,
}

// attacker runs concurrent clients on one connection.
type attacker struct {
	*world
	inputs, outputs *link
	clients         []*client
	// channelClients holds the client of each channel number.
	channelClients []*client
	serialNumber   int
	// files holds the names that the attacker has been sent.
	files []string
	// closesEarly half-closes after the last input instead of the last reply.
	closesEarly, closed bool
	outputTime          time.Duration
}

type client struct {
	*attacker
	mode    channelMode
	channel uint32
	// pipelined clients do not wait for replies. In a terminal that is type-ahead.
	pipelined bool
	// transfersFiles makes most requests file accesses, as in SFTP.
	transfersFiles               bool
	unsentCount, unansweredCount int
	sendTime                     time.Duration
}

func newAttacker(w *world) *attacker {
	host := &node{}
	a := &attacker{world: w, inputs: w.newLink(host), outputs: w.newLink(host), closesEarly: !w.isSurvey && w.drawBool(0.2)}
	first := &client{attacker: a, pipelined: w.drawBool(0.3), transfersFiles: w.drawBool(0.3), unansweredCount: 1} // the greeting
	a.clients, a.channelClients = []*client{first}, []*client{first}
	if w.isSurvey {
		a.clients = append(a.clients, &client{attacker: a, mode: modeExec, unsentCount: 1 + w.IntN(20)})
	}
	for count := w.IntN(4); count > 0 && !w.isSurvey; count-- {
		a.clients = append(a.clients, &client{
			attacker: a, mode: drawElement(w.scheduler, modeExec, modeTerminal, modePipe),
			pipelined: w.drawBool(0.3), unsentCount: 1 + w.IntN(5),
		})
	}
	if len(a.clients) == 1 || !w.isSurvey && w.drawBool(0.2) {
		first.unsentCount = 1 + w.IntN(10)
	}
	for _, c := range a.clients {
		if c.mode == modePipe && w.drawBool(0.2) {
			c.unsentCount += 20 // long enough to be sent in batches
		}
		w.scheduleAfter(c.drawThinkTime(), c.startClient)
	}
	return a
}

func (a *attacker) drawThinkTime() time.Duration {
	if a.drawBool(0.005) {
		return 2 * time.Minute // longer than any timeout of a session
	}
	return a.drawDuration(30 * time.Millisecond)
}

func (a *attacker) resetConnection() {
	a.closed = true
	a.inputs.transmitMessage(func() { a.proxy.reportEvent(func() { a.proxy.machine.HandleDisconnect(a.now, "reset") }) })
}

func (a *attacker) hasUnsentCommands() bool {
	return slices.ContainsFunc(a.clients, func(c *client) bool { return c.unsentCount > 0 })
}

func (a *attacker) hasUnansweredCommands() bool {
	return slices.ContainsFunc(a.clients, func(c *client) bool { return c.unansweredCount > 0 })
}

func (a *attacker) closeIfDone() {
	if !a.hasUnsentCommands() && (a.closesEarly || !a.hasUnansweredCommands()) {
		a.clients[0].sendInput(protocol.KindCloseWrite, protocol.Continue, nil, "")
		a.closed = true
	}
}

func (a *attacker) handleOutput(output protocol.Message) {
	if name, found := parseFileName(output); found && !slices.Contains(a.files, name) {
		a.files = append(a.files, name)
	}
	c := a.channelClients[output.Channel]
	a.checker.checkStall(c)
	a.outputTime = a.now
	isAnswer := output.Has(protocol.End)
	if c.mode == modePipe {
		isAnswer = bytes.IndexByte(output.Data, replyTerminator) >= 0
	}
	if isAnswer && a.isSurvey && c.mode == modeExec {
		c.sendInput(shell.KindClose, protocol.Continue, nil, "")
	}
	if isAnswer {
		if c.unansweredCount--; c.unansweredCount == 0 && !c.pipelined {
			a.scheduleAfter(a.drawThinkTime(), c.sendNextCommand)
		}
		a.closeIfDone()
	}
}

// parseFileName ignores echo.
func parseFileName(output protocol.Message) (name string, found bool) {
	if output.Has(protocol.Opaque) || !bytes.HasPrefix(output.Data, []byte(filePrefix)) {
		return "", false
	}
	return string(output.Data[:fileNameLength]), true
}

func (c *client) sendInput(kind protocol.Kind, flags protocol.Flags, data []byte, command string) {
	c.sendTime = c.now
	if !c.closed {
		input := protocol.Message{Channel: c.channel, Kind: kind, Flags: flags, Data: data, Command: command}
		c.inputs.transmitMessage(func() { c.proxy.receiveInput(input) })
	}
}

func (c *client) openChannel() {
	c.channel = uint32(len(c.channelClients))
	c.channelClients = append(c.channelClients, c)
	c.sendInput(shell.KindSetup, protocol.Continue, []byte{byte(c.mode)}, "")
}

func (c *client) startClient() {
	if c.mode == modeTerminal || c.mode == modePipe {
		c.openChannel()
		c.sendInput(shell.KindShell, 0, nil, "")
	}
	if c.mode == modeTerminal {
		c.unansweredCount++ // the first prompt
	}
	c.sendNextCommand()
}

func (c *client) drawProgram() string {
	switch {
	case c.isSurvey && c.mode == modeExec && c.drawBool(0.7):
		return programProbe
	case c.drawBool(0.1):
		return drawElement(c.scheduler, programTrigger, programTrigger, programUnsupported, programJob)
	case c.profile >= recoverable && c.drawBool(0.02):
		return programSleep
	case c.profile == arbitrary && c.drawBool(0.1):
		return programLateWrite
	case c.drawBool(0.001):
		return programDownload
	case c.transfersFiles && c.drawBool(0.7):
		return programFileAccess
	case c.mode == modeExec && c.drawBool(0.02):
		return programUpload
	case c.profile == arbitrary && c.drawBool(0.01):
		return drawElement(c.scheduler, programCrash, programExit)
	default:
		return drawElement(c.scheduler, commonPrograms...)
	}
}

func (c *client) sendNextCommand() {
	if c.unsentCount == 0 || c.unansweredCount > 0 && !c.pipelined {
		return
	}
	c.unsentCount--
	c.unansweredCount++
	c.serialNumber++
	program := c.drawProgram()
	command := fmt.Sprint(program, " ", c.serialNumber)
	if len(c.files) > 0 && (program == programInspect || (program == programRisky || program == programTrigger) && c.drawBool(0.5)) {
		command += " " + drawElement(c.scheduler, c.files...)
	}
	c.sendCommand(command)
	switch {
	case program == programUpload:
		for range c.IntN(8) {
			c.sendInput(shell.KindData, protocol.Continue|protocol.Stream|protocol.Opaque, bulkData[c.IntN(100):], "")
		}
		c.sendInput(shell.KindEOF, protocol.Continue, nil, "")
	case c.mode == modePipe && c.unsentCount == 0:
		c.sendInput(shell.KindEOF, protocol.Continue|protocol.Script, nil, "")
	case c.drawBool(0.01):
		c.sendInput(shell.KindSignal, protocol.OutOfBand, nil, "")
	case c.profile == arbitrary && c.drawBool(0.005):
		c.sendInput(protocol.KindRaw, protocol.Continue, []byte("unparsed"), "")
	}
	if c.pipelined {
		c.scheduleAfter(c.drawThinkTime(), c.sendNextCommand)
	}
	c.closeIfDone()
}

func (c *client) sendCommand(command string) {
	switch c.mode {
	case modeRequest:
		flags := protocol.Submit
		if strings.HasPrefix(command, programFileAccess) {
			flags = protocol.Opaque
		}
		c.sendInput(shell.KindExec, flags, []byte(command), command)
	case modeExec:
		c.openChannel()
		c.sendInput(shell.KindExec, protocol.Submit, []byte(command), command)
	case modeTerminal:
		const keyFlags = protocol.Interactive | protocol.Stream
		for keys := range slices.Chunk([]byte(command), 3+c.IntN(len(command))) {
			c.sendInput(shell.KindData, keyFlags, keys, "")
		}
		c.sendInput(shell.KindData, keyFlags|protocol.Submit, []byte("\n"), command)
	case modePipe:
		c.sendInput(shell.KindData, protocol.Continue|protocol.Stream|protocol.Submit|protocol.Script, []byte(command+"\n"), command)
	}
}
