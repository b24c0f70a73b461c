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

// findFirstChange returns the index of the first unread output that is new or has changed since checkpoint.
func (s *session) findFirstChange(checkpoint outputCheckpoint) int {
	if index := checkpoint.messageCount - 1; index >= 0 {
		if last := s.output[index]; len(last.Data) != len(checkpoint.lastMessage.Data) || last.Flags != checkpoint.lastMessage.Flags {
			return index
		}
	}
	return checkpoint.messageCount
}

// KeepOutput implements kernel.Owner.
func (c *channel) KeepOutput() { c.session.keepOutput() }

// GetCommand implements kernel.Owner.
func (c *channel) GetCommand() *kernel.Command { return &c.command }

// flagRefusal starts a new reply, since one message can describe only one refusal.
func (c *channel) flagRefusal(description, failureText string) {
	c.AddReplyFlags(protocol.Unsupported)
	s, reply := c.session, c.listUnreadReply()
	if index := slices.IndexFunc(reply, func(output protocol.Message) bool { return output.Channel == c.number }); index >= 0 {
		reply[index].Command, s.outputSize = description, s.outputSize+len(description)
		if failureText != "" && len(reply[index].Fields) < protocol.MaxFieldCount-1 {
			protocol.SetFailureText(&reply[index], failureText)
		}
		if t := c.terminal; t != nil && t.report.EndOffset > 0 && len(reply[index].Fields) < protocol.MaxFieldCount {
			protocol.SetRefusedKeyOffset(&reply[index], t.report.EndOffset)
		}
	}
	c.replyIndex = s.readCount + len(s.output)
}

// Refuse implements kernel.Owner with failure,
// or with that of sftp-server for a system call that lacks resources.
func (c *channel) Refuse(description string, failure kernel.Failure) {
	s := c.session
	clear(s.output[s.checkpoint.messageCount:])
	s.output, s.outputSize = s.output[:s.checkpoint.messageCount], s.checkpoint.size
	if len(s.output) > 0 {
		s.output[len(s.output)-1] = s.checkpoint.lastMessage
	}
	defer c.flagRefusal(description, failure.Text)
	if c.sftp != nil {
		s.queueOutput(shell.NewSFTPReply(c.number, c.sftp.FormatFailure()))
		return
	}
	if c.process.HasExited {
		c.refusalStatus = failure.Status
	}
	const retryCount, cause = 4, "Resource temporarily unavailable\n"
	prefix := c.shellName + ": fork: "
	message := text.New(strings.Repeat(prefix+"retry: "+cause, retryCount) + prefix + cause)
	if failure.Text != "" {
		message = text.New(failure.Text + "\n")
	}
	if c.terminal != nil {
		c.queueStream(shell.KindData, 0, message.ReplaceAll("\n", "\r\n"))
	} else {
		c.queueStream(shell.KindStderr, 0, message)
	}
}
