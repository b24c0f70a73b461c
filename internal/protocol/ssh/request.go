package ssh

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	keepaliveRequest = "keepalive@openssh.com"
	// maxEnvironmentCount is sshd's limit.
	maxEnvironmentCount = 129
	// maxSetupValueSize limits a variable, a terminal name and terminal modes, so
	// that a KindSetup message fits in protocol.MaxDataSize.
	maxSetupValueSize = 1024
)

func (c *serverConn) handleChannelRequest(fields *wire.Reader) error {
	localID, name, needsReply := fields.ReadUint32(), fields.ReadText(), fields.ReadBool()
	if err := fields.Err(); err != nil {
		return err
	}
	channel := c.findChannelByID(localID)
	if channel == nil {
		return c.sendDisconnect("server_input_channel_req: unknown channel %d", int32(localID))
	}
	if channel.IsCloseSent {
		return nil
	}
	isAccepted, err := c.applyRequest(channel, name, fields)
	switch {
	case err != nil || !needsReply:
	case isAccepted:
		c.sendPacket(c.startChannelPacket(wire.ChannelSuccess, channel))
	default:
		c.sendPacket(c.startChannelPacket(wire.ChannelFailure, channel))
	}
	return err
}

func (c *serverConn) applyRequest(channel *channel, name string, fields *wire.Reader) (isAccepted bool, err error) {
	if channel.Mode == modeForward {
		return false, nil
	}
	switch name {
	case "window-change":
		return true, c.resizeTerminal(channel, fields)
	case "signal":
		return c.deliverSignal(channel, fields), nil
	case "break": // A pty ignores it.
		fields.ReadUint32()
		return channel.Mode != modeUnstarted && channel.Setup.Terminal != nil, fields.CheckEnd()
	case "eow@openssh.com":
		if !channel.IsOutputClosed {
			c.queueControl(channel, shell.KindCloseOutput, nil)
		}
		channel.IsOutputClosed = true
		c.sendBacklogs()
		return false, fields.CheckEnd()
	case keepaliveRequest:
		return false, nil
	}
	if channel.Mode == modeUnstarted {
		switch name {
		case "pty-req":
			if !c.keyOptions.permitsFeature(featureTerminal) {
				break
			}
			return true, c.allocateTerminal(channel, fields)
		case "env":
			return c.setVariable(channel, fields)
		case "shell", "exec", "subsystem":
			return c.startProgram(channel, name, fields)
		case "auth-agent-req@openssh.com":
			isAccepted = c.keyOptions.permitsFeature(featureAgent) // but never used
		case "x11-req":
			if c.keyOptions.permitsFeature(featureX11) {
				c.sendDebug("No xauth program; cannot forward X11.")
			} else {
				c.sendDebug("X11 forwarding disabled by key options.")
			}
		}
	}
	c.recordRefusal(name, "")
	return isAccepted, nil
}

func readTerminalSize(fields *wire.Reader) shell.Size {
	size := shell.Size{Columns: fields.ReadUint32(), Rows: fields.ReadUint32()}
	fields.ReadFixed(8) // the size in pixels
	return size
}

func (c *serverConn) allocateTerminal(channel *channel, fields *wire.Reader) error {
	if channel.Setup.Terminal != nil {
		return c.sendDisconnect("Protocol error: you already have a pty.")
	}
	term, size, modes := fields.ReadText(), readTerminalSize(fields), fields.ReadBytes()
	channel.Setup.Terminal = &shell.Terminal{
		Term:  term[:min(len(term), maxSetupValueSize)],
		Size:  size,
		Modes: bytes.Clone(modes[:min(len(modes), maxSetupValueSize)]),
	}
	return fields.CheckEnd()
}

func (c *serverConn) resizeTerminal(channel *channel, fields *wire.Reader) error {
	size := readTerminalSize(fields)
	data, err := json.Marshal(size)
	if err := cmp.Or(fields.CheckEnd(), err); err != nil {
		return err
	}
	if terminal := channel.Setup.Terminal; terminal != nil {
		terminal.Size = size
		c.queueControl(channel, shell.KindResize, data)
	}
	return nil
}

func (c *serverConn) deliverSignal(channel *channel, fields *wire.Reader) bool {
	name := fields.ReadText()
	isAccepted := fields.CheckEnd() == nil && shell.IsDeliveredSignal(name) && channel.Mode != modeUnstarted && channel.Mode != modeSFTP
	if isAccepted {
		c.queueControl(channel, shell.KindSignal, []byte(name))
	}
	return isAccepted
}

// setVariable applies Debian's "AcceptEnv LANG LC_*".
func (c *serverConn) setVariable(channel *channel, fields *wire.Reader) (isAccepted bool, err error) {
	name := fields.ReadText()
	variable := name + "=" + fields.ReadText()
	isAccepted = (name == "LANG" || strings.HasPrefix(name, "LC_")) &&
		len(channel.Setup.Environment) < maxEnvironmentCount && len(variable) <= maxSetupValueSize
	if isAccepted {
		channel.Setup.Environment = append(channel.Setup.Environment, variable)
	} else {
		c.recordRefusal("env", variable)
	}
	return isAccepted, fields.CheckEnd()
}

func (c *serverConn) startProgram(channel *channel, requestName string, fields *wire.Reader) (isAccepted bool, err error) {
	var argument string
	if requestName != "shell" {
		argument = fields.ReadText()
	}
	if err := fields.CheckEnd(); err != nil {
		return false, err
	}
	c.recordSetup(channel.Setup)
	var start protocol.Message
	switch {
	case requestName == "shell":
		start = protocol.Message{Kind: shell.KindShell}
	case requestName == "exec":
		start = protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(argument), Command: argument}
	case argument == "sftp":
		start = protocol.Message{Kind: shell.KindSubsystem, Data: []byte(argument)}
	default:
		c.recordRefusal(requestName, argument)
		return false, nil
	}
	settings := channel.Setup
	if command := c.keyOptions.command; command != nil {
		start = forceCommand(*command, start, &settings)
	}
	setup, err := json.Marshal(&settings)
	if err != nil || len(setup) > protocol.MaxDataSize {
		return false, err
	}
	channel.Mode = selectStdinMode(start, channel.Setup.Terminal != nil)
	c.queueControl(channel, shell.KindSetup, setup)
	c.queueInput(channel, start)
	if channel.HasInputEOF {
		c.queueControl(channel, shell.KindEOF, nil)
	}
	c.grantWindow(channel, inputWindowSize)
	return true, nil
}

// forceCommand returns the input that runs command instead of requested.
func forceCommand(command string, requested protocol.Message, setup *shell.Setup) protocol.Message {
	const sftpServerPath = "/usr/lib/openssh/sftp-server"
	switch requested.Kind {
	case shell.KindExec:
		setup.Environment = append(setup.Environment, shell.OriginalCommandVariable+"="+requested.Command)
	case shell.KindSubsystem:
		setup.Environment = append(setup.Environment, shell.OriginalCommandVariable+"="+sftpServerPath)
	}
	if arguments, isInternal := strings.CutPrefix(command+" ", "internal-sftp "); isInternal {
		command = strings.TrimSpace(sftpServerPath + " " + arguments)
		if requested.Kind != shell.KindSubsystem {
			command = "echo This service allows sftp connections only.; exit 1"
		}
	}
	if command == sftpServerPath {
		return protocol.Message{Kind: shell.KindSubsystem, Data: []byte("sftp")}
	}
	return protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(command), Command: command}
}

func selectStdinMode(start protocol.Message, hasTerminal bool) stdinMode {
	switch {
	case start.Kind == shell.KindSubsystem:
		return modeSFTP
	case start.Kind == shell.KindExec && !shell.IsShellCommand(start.Command):
		return modeOpaque
	case !hasTerminal:
		return modeLines
	case start.Kind == shell.KindExec:
		return modeKeys
	default:
		return modeInteractive
	}
}

func (c *serverConn) recordSetup(setup shell.Setup) {
	details := event.ChannelSetup{Environment: setup.Environment}
	if setup.Terminal != nil {
		details.Terminal = &event.TerminalSize{Width: int(setup.Terminal.Size.Columns), Height: int(setup.Terminal.Size.Rows)}
	}
	if details.Terminal != nil || len(details.Environment) > 0 {
		c.host.Record(details)
	}
}
