package shell

import (
	"encoding/json"
	"strconv"

	"decoysplice/internal/decoy/emulator/shell/bash"
	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// channel is one SSH channel.
type channel struct {
	session *session
	number  uint32
	setup   shell.Setup
	// replyIndex counts the session's outputs before the channel's latest input.
	replyIndex int
	hasEnded   bool
	// refusalStatus is not 0 if a refusal ended the program.
	refusalStatus int
	shellName     string
	command       kernel.Command
	// reportedDirectory is the Path of the latest statedelta.ReportDirectory, or the initial directory.
	reportedDirectory string

	// forward takes the place of a program.
	forward *forward
	// process is nil until the program starts. terminal and sftp are optional.
	process        *kernel.Process
	terminal       *terminal
	sftp           *sftpserver.Server
	stdin          kernel.Queue
	hasInputEOF    bool
	hasOpaqueInput bool
	owesBoundary   bool
	isStdoutClosed bool
	isInputPaused  bool
	// deferred holds the SFTP inputs that wait until the replies to earlier ones have been sent.
	deferred messageQueue
}

func (c *channel) startProgram(request protocol.Message) {
	if c.process != nil || c.forward != nil || request.Kind == shell.KindForward && c.startForward(request.Data) {
		return
	}
	system, isFirst := c.session.system, c.session.programCount == 0
	c.session.programCount++
	c.shellName = "bash"
	c.stdin.IsFinished = func() bool { return c.hasEnded || c.hasInputEOF && c.terminal == nil }
	c.process = &kernel.Process{
		Directory: system.FindHomeDirectory(),
		Files:     [...]kernel.File{&c.stdin, outputStream{c, shell.KindData}, outputStream{c, shell.KindStderr}},
	}
	c.reportedDirectory = c.process.Directory.GetPath().Data
	if c.setup.Terminal != nil && request.Kind != shell.KindSubsystem {
		c.terminal = newTerminal(c)
		c.process.Terminal, c.process.Files = &c.terminal.Terminal, [...]kernel.File{c.terminal, c.terminal, c.terminal}
	}
	switch command := string(request.Data); request.Kind {
	case shell.KindExec:
		system.BeginCommand(command)
		c.process.Arguments = []text.Text{text.New("bash"), text.New("-c"), text.New(command)}
		system.Start(c.process, func(p *kernel.Process) int { return bash.RunCommand(p, c.setup.Environment, command) })
	case shell.KindShell:
		c.shellName = "-bash"
		c.process.Arguments = []text.Text{text.New(c.shellName)}
		system.Start(c.process, func(p *kernel.Process) int { return c.runLoginShell(p, isFirst) })
	default:
		if command != "sftp" {
			system.MarkUnsupported()
			system.Start(c.process, nil)
			break
		}
		c.process.Arguments = []text.Text{text.New("/usr/lib/openssh/sftp-server")}
		c.sftp = &sftpserver.Server{Process: system.Start(c.process, func(p *kernel.Process) int {
			p.WaitUntil(c.stdin.IsFinished) // handleInput answers the requests
			return 0
		})}
		c.process.ServeCommands()
		c.endExchange()
	}
	if c.terminal != nil {
		c.terminal.ForegroundID = c.process.PID
	}
}

// runLoginShell shows the login message only in the connection's first program, as sshd does.
func (c *channel) runLoginShell(p *kernel.Process, isFirst bool) int {
	mode := profile.ModeLogin
	if c.terminal != nil {
		mode = c.terminal.selectMode()
	}
	key := profile.FormatShellKey(p.Account.UID == 0, mode)
	p.EscalateUnless(!p.Profile.IsUnsupported(key))
	if !isFirst {
		key += profile.SuffixRepeated
	}
	greeting, _ := p.Render(profile.PrefixGreeting + key)
	p.Print(greeting)
	if c.terminal == nil {
		return bash.RunLogin(p, c.setup.Environment)
	}
	return bash.RunInteractive(p, c.setup.Environment, mode, c.terminal.loadHistory, c.terminal.readLine)
}

// HasOpaqueInput implements kernel.Owner.
func (c *channel) HasOpaqueInput() bool { return c.hasOpaqueInput }

func (c *channel) handleInput(input protocol.Message) {
	switch {
	case input.Kind == shell.KindClose:
		c.end()
	case c.forward != nil:
		c.forward.handleInput(input)
	case c.process == nil:
	case input.Kind == shell.KindEOF:
		c.hasInputEOF = true
	case input.Kind == shell.KindCloseOutput:
		c.isStdoutClosed = c.terminal == nil
	case input.Kind == shell.KindSFTP && input.Has(protocol.Continue): // sftp-server ignores its type.
	case input.Kind == shell.KindSFTP && c.sftp != nil:
		c.session.system.Commit()
		c.session.queueOutput(shell.NewSFTPReply(c.number, c.sftp.Respond(input.Data)))
	case input.Kind == shell.KindData && c.terminal != nil:
		if input.Has(protocol.Translated) {
			c.terminal.replaceLine(input.Command)
		}
		c.terminal.receiveKeys(string(input.Data))
	case input.Kind == shell.KindData && len(input.Data) > 0 && c.sftp == nil:
		c.stdin.Push(text.Borrow(input.Data))
		c.owesBoundary, c.hasOpaqueInput = input.ExpectsBoundary(), input.Has(protocol.Opaque)
	case input.Kind == shell.KindResize && c.terminal != nil:
		var size shell.Size
		if json.Unmarshal(input.Data, &size) == nil {
			c.terminal.resize(size)
		}
	case input.Kind == shell.KindSignal && shell.IsDeliveredSignal(string(input.Data)):
		c.session.system.EscalateUnless(c.terminal == nil) // an interactive shell handles signals
		c.session.system.SignalGroup(c.process.GroupID, string(input.Data))
	}
}

// reportBoundary ends the reply to a line of a script, once a process waits for the next.
func (c *channel) reportBoundary() {
	if c.owesBoundary && c.stdin.IsAwaited() {
		c.owesBoundary = false
		c.queueReplyEnd(protocol.Message{Channel: c.number, Flags: protocol.Script})
	}
}

// endIfFinished ends the channel when sshd would: once the program has exited
// and, without a terminal, no background process holds its output.
func (c *channel) endIfFinished() {
	p := c.process
	if p == nil || !p.HasExited || p.IsOpen(outputStream{c, shell.KindData}) || p.IsOpen(outputStream{c, shell.KindStderr}) {
		return
	}
	exit := protocol.Message{Channel: c.number, Kind: shell.KindExitStatus, Data: strconv.AppendInt(nil, int64(p.Status), 10)}
	if c.refusalStatus != 0 {
		exit.Data = []byte(strconv.Itoa(c.refusalStatus))
	} else if p.Signal != "" {
		exit.Kind, exit.Data = shell.KindExitSignal, []byte(p.Signal)
	}
	c.session.queueOutput(protocol.Message{Channel: c.number, Kind: shell.KindEOF})
	c.session.queueOutput(exit)
	c.end()
}

func (c *channel) end() {
	c.queueReplyEnd(protocol.Message{Channel: c.number, Kind: shell.KindClose, Flags: protocol.End})
	c.hasEnded = true
	delete(c.session.channels, c.number)
	if c.forward != nil {
		c.forward.close()
	}
	if c.terminal != nil {
		c.terminal.hangUp()
	}
}
