package shell

import (
	"strings"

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

// Refuse implements kernel.Owner with the failure of bash at the process limit,
// or that of sftp-server for a system call that lacks resources.
func (c *channel) Refuse() {
	s := c.session
	clear(s.output[s.checkpoint.messageCount:])
	s.output, s.outputSize = s.output[:s.checkpoint.messageCount], s.checkpoint.size
	if len(s.output) > 0 {
		s.output[len(s.output)-1] = s.checkpoint.lastMessage
	}
	defer c.AddReplyFlags(protocol.Unsupported)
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
