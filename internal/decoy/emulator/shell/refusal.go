package shell

import (
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// outputCheckpoint is a state of the unread output to which a refusal returns.
type outputCheckpoint struct {
	messageCount, size int
	// lastMessage is a copy, because later output extends the original.
	lastMessage protocol.Message
}

func (s *session) keepOutput() {
	s.checkpoint = outputCheckpoint{messageCount: len(s.output), size: s.outputSize}
	if len(s.output) > 0 {
		s.checkpoint.lastMessage = s.output[len(s.output)-1]
	}
}

// KeepOutput implements kernel.Owner.
func (c *channel) KeepOutput() { c.session.keepOutput() }

// GetCommand implements kernel.Owner.
func (c *channel) GetCommand() *kernel.Command { return &c.command }

// flagRefusal starts a new reply, since one message can describe only one refusal.
func (c *channel) flagRefusal(description string) {
	c.AddReplyFlags(protocol.Unsupported)
	s, reply := c.session, c.listUnreadReply()
	if index := slices.IndexFunc(reply, func(output protocol.Message) bool { return output.Channel == c.number }); index >= 0 {
		reply[index].Command, s.outputSize = description, s.outputSize+len(description)
		if t := c.terminal; t != nil && t.report.EndOffset > 0 && len(reply[index].Fields) < protocol.MaxFieldCount {
			protocol.SetRefusedKeyOffset(&reply[index], t.report.EndOffset)
		}
	}
	c.replyIndex = s.readCount + len(s.output)
}

// Refuse implements kernel.Owner with the failure of bash at the process limit,
// or that of sftp-server for a system call that lacks resources.
func (c *channel) Refuse(description string) {
	s := c.session
	clear(s.output[s.checkpoint.messageCount:])
	s.output, s.outputSize = s.output[:s.checkpoint.messageCount], s.checkpoint.size
	if len(s.output) > 0 {
		s.output[len(s.output)-1] = s.checkpoint.lastMessage
	}
	defer c.flagRefusal(description)
	if c.sftp != nil {
		s.queueOutput(shell.NewSFTPReply(c.number, c.sftp.FormatFailure()))
		return
	}
	c.isRefused = c.process.HasExited
	const retryCount, cause = 4, "Resource temporarily unavailable\n"
	prefix := c.shellName + ": fork: "
	message := text.New(strings.Repeat(prefix+"retry: "+cause, retryCount) + prefix + cause)
	if c.terminal != nil {
		c.queueStream(shell.KindData, 0, message.ReplaceAll("\n", "\r\n"))
	} else {
		c.queueStream(shell.KindStderr, 0, message)
	}
}
