package shell

import (
	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// messageSizeLimit is the size of an SSH channel packet.
const messageSizeLimit = 32 << 10

// outputStream is stdout or stderr of a channel without a terminal.
type outputStream struct {
	channel *channel
	kind    protocol.Kind
}

func (outputStream) Read(p *kernel.Process) (text.Text, error) {
	p.MarkUnsupported()
	return text.Text{}, nil
}

func (o outputStream) Write(p *kernel.Process, data text.Text) error {
	var flags protocol.Flags
	if p.GetName() == "scp" && data.Data[0] != '\x01' { // file contents, as opposed to an error
		flags = protocol.Opaque
	}
	o.channel.writeStream(p, o.kind, flags, data)
	return nil
}

// writeStream blocks p while the output of the session or of the channel is full.
func (c *channel) writeStream(p *kernel.Process, kind protocol.Kind, flags protocol.Flags, data text.Text) {
	p.WaitUntil(func() bool { return !c.session.isOutputFull() && !c.isOutputFull() || c.hasEnded })
	if c.hasEnded || c.isStdoutClosed && kind == shell.KindData {
		p.Kill("PIPE")
	} else if p.IsAlive() {
		c.queueStream(kind, flags, data)
	}
}

// queueStream extends the last unread message where it can.
func (c *channel) queueStream(kind protocol.Kind, flags protocol.Flags, data text.Text) {
	s := c.session
	if data.HasField(text.Fragment) || s.system.Binding.HasExternalMachines && data.HasField(text.PID) {
		c.AddReplyFlags(protocol.Unsupported | protocol.Approximate)
	}
	for data.Data != "" {
		piece := data.Slice(0, measureMessage(data))
		data = data.SliceFrom(piece.Len())
		if last := c.findLastOutput(); last != nil && last.Kind == protocol.KindNone && !last.Has(protocol.End) {
			last.Kind, last.Flags = kind, last.Flags|flags|protocol.Stream // it came from AddReplyFlags
		} else if last == nil || last.Kind != kind || last.Flags&(protocol.Opaque|protocol.End) != flags ||
			len(last.Data)+piece.Len() > messageSizeLimit || len(last.Fields)+len(piece.Fields) > protocol.MaxFieldCount {
			s.queueOutput(protocol.Message{Channel: c.number, Kind: kind, Flags: flags | protocol.Stream})
		}
		s.hasVisibleOutput = true
		last := c.findLastOutput()
		for _, field := range piece.Fields {
			field.Offset += len(last.Data)
			last.Fields = append(last.Fields, field)
		}
		last.Data, s.outputSize = append(last.Data, piece.Data...), s.outputSize+piece.Len()
	}
}

// measureMessage returns how much of data fits in one message without splitting a field.
func measureMessage(data text.Text) int {
	size := min(data.Len(), messageSizeLimit)
	for index, field := range data.Fields {
		if field.Offset > 0 && (index == protocol.MaxFieldCount || field.Offset+field.Length > size) {
			return min(size, field.Offset)
		}
	}
	return size
}

// listUnreadReply returns the unread output, of any channel, since this
// channel's latest input.
func (c *channel) listUnreadReply() []protocol.Message {
	return c.session.output[max(c.replyIndex-c.session.readCount, 0):]
}

func (c *channel) findLastOutput() *protocol.Message {
	if reply := c.listUnreadReply(); len(reply) > 0 && reply[len(reply)-1].Channel == c.number && !reply[len(reply)-1].Has(protocol.Script) {
		return &reply[len(reply)-1]
	}
	return nil
}

// AddReplyFlags sets flags on the first unread message of the current reply.
// Read cannot run before the processes wait, so that is normally its very first.
func (c *channel) AddReplyFlags(flags protocol.Flags) {
	if c.session.deltaFlags |= flags & (protocol.Persistent | protocol.Unsupported); c.hasEnded {
		return
	}
	reply := c.listUnreadReply()
	for index := range reply {
		if reply[index].Channel == c.number {
			isRefusal := reply[index].IsRefusal() || flags == protocol.Unsupported
			reply[index].Flags |= flags
			if isRefusal {
				reply[index].Flags &^= protocol.Approximate
			}
			return
		}
	}
	c.session.queueOutput(protocol.Message{Channel: c.number, Flags: flags})
}

func (c *channel) endExchange() {
	if last := c.findLastOutput(); last != nil && !last.Has(protocol.End) {
		last.Flags |= protocol.End
		c.session.system.FileSystem.ReportWrittenFiles(last)
	} else if !c.hasEnded {
		c.queueReplyEnd(protocol.EndMarker(c.number))
	}
}

func (c *channel) queueReplyEnd(output protocol.Message) {
	c.session.system.FileSystem.ReportWrittenFiles(&output)
	c.session.queueOutput(output)
}
