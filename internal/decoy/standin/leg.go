package standin

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Preparer is a connection that acquires its resources at an input. That time is
// a cost of the handoff, and so is left out of the decoy's service time.
type Preparer interface {
	PrepareWrite(inputs []protocol.Message) error
}

// leg is a wrapped decoy connection.
type leg struct {
	conn         protocol.Conn
	codec        protocol.Codec
	protocolName string
	isFullShell  bool
	journal      *journal.Writer
	scheduler    *hrtimer.Scheduler
	number       uint64
	injections   []*compiledInjection
	closed       chan struct{}
	closeOnce    sync.Once

	mutex  sync.Mutex
	random *rand.Rand
	// channels holds the open exchanges, oldest first. The backpressure of conn
	// bounds their number.
	channels map[uint32][]*exchange
	// uploadChecksums is keyed by channel. It is nil unless the protocol is SSH.
	uploadChecksums map[uint32]uint32
}

type exchange struct {
	journal.Exchange
	isGreeting bool
	replySize  int
	// replacements holds the drawn injections whose Find has not matched yet.
	replacements []*compiledInjection
}

// heldCommand is an input of a Write that waits for its injected delay.
type heldCommand struct {
	index   int
	dueTime time.Time
}

// Write delays a reply by holding its command back, so that the delay adds to
// the decoy's own service time instead of overlapping it.
func (l *leg) Write(inputs ...protocol.Message) error {
	if preparer, ok := l.conn.(Preparer); ok {
		if err := preparer.PrepareWrite(inputs); err != nil {
			return err
		}
	}
	writtenCount := 0
	var held []heldCommand
	releaseCommands := func() error {
		for ; len(held) > 0; held = held[1:] {
			if index := held[0].index; index > writtenCount {
				if err := l.conn.Write(inputs[writtenCount:index]...); err != nil {
					return err
				}
				writtenCount = index
			}
			if err := l.sleepUntil(held[0].dueTime); err != nil {
				return err
			}
		}
		return nil
	}
	for index, input := range inputs {
		if len(held) > 0 && (!l.isConcurrent(input) || !l.isConcurrent(inputs[index-1])) {
			if err := releaseCommands(); err != nil {
				return err
			}
		}
		if delay := l.recordInput(input); delay != 0 {
			held = append(held, heldCommand{l.findCommandStart(inputs[:index+1]), time.Now().Add(delay)})
		}
	}
	if err := releaseCommands(); err != nil {
		return err
	}
	return l.conn.Write(inputs[writtenCount:]...)
}

// findCommandStart returns the index from which the last of inputs is held. A replayed line of a
// full machine's terminal is held with its text.
func (l *leg) findCommandStart(inputs []protocol.Message) int {
	index := len(inputs) - 1
	if l.isFullShell && index > 0 && inputs[index].Has(protocol.Emulated) {
		if keys := inputs[index-1]; keys.Has(protocol.Interactive) && !keys.Has(protocol.Submit) && keys.Channel == inputs[index].Channel {
			return index - 1
		}
	}
	return index
}

// isConcurrent reports whether input belongs to a replayed exec channel of a full machine. Such
// channels that arrive together run at once, and so their delays overlap too.
func (l *leg) isConcurrent(input protocol.Message) bool {
	return l.isFullShell && input.Has(protocol.Emulated) && (input.Kind == shell.KindSetup || input.Kind == shell.KindExec || input.Kind == shell.KindEOF)
}

func (l *leg) sleepUntil(dueTime time.Time) error {
	if time.Until(dueTime) <= 0 {
		return nil
	}
	expired := make(chan struct{})
	timer := l.scheduler.NewTimer(func() { close(expired) })
	timer.Reset(dueTime)
	select {
	case <-expired:
		return nil
	case <-l.closed:
		timer.Stop()
		return net.ErrClosed
	}
}

// recordInput adds input to its exchange and returns the delay drawn for it.
func (l *leg) recordInput(input protocol.Message) time.Duration {
	if input.Has(protocol.OutOfBand) || input.Kind == protocol.KindCloseWrite || input.IsStateMessage() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	open, uploadChecksum := l.channels[input.Channel], l.updateUploadChecksum(input)
	canJoin := len(open) > 0 && !open[len(open)-1].isGreeting
	if input.Has(protocol.Continue) && !canJoin {
		return 0
	}
	if !canJoin || !input.Has(protocol.Continue|protocol.Interactive) {
		open = append(open, &exchange{Exchange: journal.Exchange{Channel: input.Channel}})
		l.channels[input.Channel] = open
	}
	current := open[len(open)-1]
	current.InputSize, current.UploadChecksum = current.InputSize+len(input.Data), cmp.Or(uploadChecksum, current.UploadChecksum)
	// Input that trails a command, such as the end of stdin, queues behind the
	// injected delay and must not restart the service time.
	if !current.IsCommand {
		current.InputTime = time.Now().UnixNano()
	}
	if !input.Has(protocol.Submit) {
		return 0
	}
	if current.IsCommand && input.Has(protocol.Continue) {
		current.LineInputTime, current.LineOutputTime = time.Now().UnixNano(), 0
	}
	current.IsCommand, current.Command = true, input.Command
	return l.drawInjections(current)
}

// updateUploadChecksum returns 0 unless input is an SFTP write that is journaled.
func (l *leg) updateUploadChecksum(input protocol.Message) uint32 {
	switch {
	case l.uploadChecksums == nil || l.journal == nil:
	case input.Kind == shell.KindClose:
		delete(l.uploadChecksums, input.Channel)
	case input.Kind == shell.KindSFTP:
		if operation := shell.ParseSFTPOperation(input.Data); operation.Action == shell.SFTPWrite {
			l.uploadChecksums[input.Channel] = crc32.Update(l.uploadChecksums[input.Channel], crc32.IEEETable, operation.Data)
			return l.uploadChecksums[input.Channel]
		}
	}
	return 0
}

func (l *leg) drawInjections(command *exchange) (delay time.Duration) {
	command.replacements = nil
	for _, injection := range l.injections {
		if (injection.Share != nil && l.random.Float64() >= *injection.Share) || !injection.match.MatchString(command.Command) {
			continue
		}
		delay += time.Duration(injection.DelayMS.Draw(l.random) * float64(time.Millisecond))
		if injection.find != nil {
			command.replacements = append(command.replacements, injection)
		}
	}
	command.InjectedDelay += delay
	return delay
}

func (l *leg) Read() (protocol.Message, error) {
	output, err := l.conn.Read()
	if err != nil || output.IsStateMessage() {
		return output, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	open := l.channels[output.Channel]
	if len(open) == 0 {
		return output, nil
	}
	oldest := open[0]
	if isSSH := l.uploadChecksums != nil; isSSH && output.Kind == shell.KindExitStatus {
		oldest.ExitStatus = string(output.Data)
	}
	if len(oldest.Columns) < journal.MaxReplySize {
		oldest.Columns += describeColumns(l.protocolName, output)
	}
	if output.Kind != protocol.KindNone && !output.Has(protocol.Opaque) {
		output = oldest.recordOutput(l.codec, output)
	}
	if !output.Has(protocol.End) {
		return output, nil
	}
	if l.channels[output.Channel] = open[1:]; len(open) == 1 {
		delete(l.channels, output.Channel)
	}
	oldest.ServiceTime = max(time.Since(time.Unix(0, oldest.InputTime)), time.Nanosecond)
	l.appendExchange(oldest)
	return output, nil
}

// recordOutput applies the pending replacements to output and records its text.
func (e *exchange) recordOutput(codec protocol.Codec, output protocol.Message) protocol.Message {
	pendingCount := len(e.replacements)
	rewritten := codec.Rewrite(protocol.Output, output, func(value protocol.Value) []byte {
		if value.Name != protocol.ValueText {
			return value.Data
		}
		e.replacements = slices.DeleteFunc(e.replacements, func(injection *compiledInjection) (found bool) {
			value.Data, found = injection.replaceFirst(value.Data)
			return found
		})
		e.appendText(output, value.Data)
		return value.Data
	})
	if len(e.replacements) < pendingCount {
		output.Fields = relocateFields(output, rewritten.Data)
		output.Data = rewritten.Data
	}
	return output
}

func (e *exchange) appendText(output protocol.Message, text []byte) {
	if e.LineInputTime != 0 && len(text) > 0 {
		e.LineOutputTime = time.Now().UnixNano()
	}
	if e.replySize >= journal.MaxReplySize {
		return
	}
	text = text[:min(len(text), journal.MaxReplySize-e.replySize)]
	e.replySize += max(len(text), 1)
	kind := uint8(output.Kind)
	if output.Has(protocol.Stream) {
		if index := slices.IndexFunc(e.Reply, func(value journal.Text) bool { return value.Kind == kind }); index >= 0 {
			e.Reply[index].Data = append(e.Reply[index].Data, text...)
			return
		}
	}
	e.Reply = append(e.Reply, journal.Text{Kind: kind, Data: bytes.Clone(text)})
}

func (l *leg) Close() error {
	l.closeOnce.Do(func() {
		close(l.closed)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, open := range l.channels {
			for _, unanswered := range open {
				l.appendExchange(unanswered)
			}
		}
		clear(l.channels)
		l.appendEntry(journal.Entry{CloseTime: time.Now().UnixNano()})
	})
	return l.conn.Close()
}

// appendExchange journals finished, which must not be modified afterwards.
func (l *leg) appendExchange(finished *exchange) {
	if !finished.isGreeting {
		l.appendEntry(journal.Entry{Exchange: &finished.Exchange})
	}
}

func (l *leg) appendEntry(entry journal.Entry) {
	if l.journal != nil {
		entry.Leg = l.number
		l.journal.Append(entry)
	}
}
