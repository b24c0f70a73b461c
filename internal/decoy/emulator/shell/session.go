// Package shell is the cheap SSH decoy. It answers the messages of package
// protocol/shell from a persona and never touches the host.
package shell

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	channelCountLimit = 1024
	// outputSizeLimit is the unread output from which processes and Write block.
	outputSizeLimit = 1 << 20
	// batchSizeLimit is the size from which Read takes no further output at once.
	batchSizeLimit = 128 << 10
)

type emulator struct{ profile *profile.Profile }

// New returns the emulator of p.Services["ssh"], which Learn has filled.
func New(p *persona.Persona) (decoy.Emulator, error) {
	recorded, err := profile.Parse(p.Services["ssh"])
	if err != nil {
		return nil, fmt.Errorf("persona %q: %w", p.Name, err)
	}
	return emulator{recorded}, nil
}

// session is one SSH connection. It has no goroutine: its processes run inside
// Write, Read and timer callbacks, under mutex.
type session struct {
	mutex   sync.Mutex
	changed *sync.Cond
	system  *kernel.System
	plan    *shell.PIDPlan
	// channels holds those that have not ended.
	channels     map[uint32]*channel
	programCount int
	isHalfClosed bool
	// err is not nil once the session has ended.
	err error

	sinkhole decoy.Sinkhole
	// forwards holds the open ones, the oldest first.
	forwards            []*forward
	forwardRequestCount atomic.Int32

	output     []protocol.Message
	outputSize int
	// readCount is the number of messages that have left output.
	readCount  int
	checkpoint outputCheckpoint
	// hasVisibleOutput is set if the current call of advance has queued more than flags.
	hasVisibleOutput bool
	// deltaFlags has Unsupported if the current call of advance has flagged a reply so, and
	// Persistent from a write until its report.
	deltaFlags protocol.Flags

	stateOutputs    []stateOutput
	stateOutputSize int
	// remainingBytes is the quota of further deltas.
	remainingBytes int64
	// expectation is nil unless an expected delta has arrived since the last state check.
	expectation *statedelta.Expectation

	credits *shell.OutputCredits
	// withheld holds the messages that have left output and wait for a credit of their channel.
	withheld map[uint32]*messageQueue
	// ready holds those that Read takes next.
	ready messageQueue
	// batch holds those that Read has taken, and returns without the mutex.
	batch messageQueue
}

func (e emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	return e.OpenWithSinkhole(binding, decoy.Sinkhole{})
}

func (e emulator) OpenWithSinkhole(binding protocol.Binding, sinkhole decoy.Sinkhole) (protocol.Conn, error) {
	s := &session{sinkhole: sinkhole, plan: shell.NewPIDPlan(binding), channels: map[uint32]*channel{}, remainingBytes: math.MaxInt64}
	s.credits, s.withheld = shell.NewOutputCredits(binding), map[uint32]*messageQueue{}
	s.changed = sync.NewCond(&s.mutex)
	s.system = kernel.NewSystem(e.profile, binding, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.advance(nil)
	})
	// An open waits for its turn as a short command does, so that the proxy's admission measures that queue.
	var err error
	if s.system.Task.RunWork(func() { err = s.system.AddVariety() }); err != nil {
		s.system.Close()
		return nil, fmt.Errorf("add the files of the address's role: %w", err)
	}
	s.queueOutput(shell.NewGreeting())
	s.markImmediate(0, 0)
	return probedConn{shell.DeferEmulatorCloses(s), s, s.system.Task}, nil
}

// Write releases the mutex between inputs. Each waits for its turn on a busy host, and Read must not wait for them all.
func (s *session) Write(inputs ...protocol.Message) (err error) {
	for _, input := range inputs {
		err = s.writeInput(input)
	}
	return err
}

func (s *session) writeInput(input protocol.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if input.Kind == protocol.KindCredit {
		s.credits.AddCredit(input.Channel)
		s.changed.Broadcast()
		return s.err
	}
	if input.Kind == protocol.KindStateCheck {
		s.waitForSleeps()
	}
	if s.waitForCapacity(input); s.err == nil && isStateInput(input) {
		s.handleStateInput(input)
		return s.err
	}
	if c := s.channels[input.Channel]; s.err != nil || s.isHalfClosed && input.Kind != shell.KindHangUp || c != nil && c.deferInput(input) {
		return s.err
	}
	s.setReplayLag(input)
	outputCount := len(s.output)
	s.advance(&input)
	if !input.Has(protocol.Continue) {
		s.markImmediate(input.Channel, outputCount)
	}
	return s.err
}

// setReplayLag precedes input. It ends the background jobs that had ended when that first ran.
func (s *session) setReplayLag(input protocol.Message) {
	previousLag, lag := s.system.FileSystem.ReplayLag, time.Duration(0)
	if originalTime, isReplayed := protocol.GetOriginalTime(input); isReplayed {
		lag = time.Since(s.system.Binding.StartTime) - originalTime
	}
	if s.system.FileSystem.ReplayLag = lag; lag < previousLag && s.programCount > 0 {
		s.advance(nil)
	}
}

// markImmediate flags the Ends on a channel, from the unread output at startIndex on.
func (s *session) markImmediate(channelNumber uint32, startIndex int) {
	for index := startIndex; index < len(s.output); index++ {
		if output := &s.output[index]; output.Channel == channelNumber && output.Has(protocol.End) {
			output.Flags |= protocol.Immediate
		}
	}
}

func (s *session) Read() (protocol.Message, error) {
	if len(s.batch.messages) == 0 {
		if err := s.takeBatch(); err != nil {
			return protocol.Message{}, err
		}
	}
	return s.batch.popMessage(), nil
}

// takeBatch takes several messages, since the mutex may not be free again before the next input has had its turn.
func (s *session) takeBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil {
		switch hasSpace := s.ready.size < batchSizeLimit; {
		case hasSpace && (s.takeStateOutput() || s.releaseWithheldOutput()):
		case hasSpace && len(s.output) > 0:
			s.takeOutput()
		case len(s.ready.messages) > 0:
			s.batch, s.ready = s.ready, s.batch
			return nil
		case s.isHalfClosed && len(s.channels) == 0 && len(s.withheld) == 0:
			return io.EOF
		default:
			s.changed.Wait()
		}
	}
	return s.err
}

func (s *session) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = net.ErrClosed
	s.changed.Broadcast()
	defer s.recoverFromPanic()
	for len(s.forwards) > 0 {
		s.forwards[0].close()
	}
	s.system.Close()
	return nil
}

// recoverFromPanic confines a bug that an attacker's input reaches to one session.
func (s *session) recoverFromPanic() {
	if value := recover(); value != nil {
		s.err = fmt.Errorf("shell emulator panicked: %v", value)
		slog.Error("ending the session", "session", s.system.Binding.SessionID, "error", s.err)
	}
}

// advance handles input, which may be nil, and runs processes until all of them wait.
func (s *session) advance(input *protocol.Message) {
	if s.err != nil {
		return
	}
	defer s.changed.Broadcast()
	defer s.recoverFromPanic()
	s.keepOutput()
	s.hasVisibleOutput = false
	start := s.checkpoint
	if input != nil {
		s.handleInput(*input)
	}
	s.system.Task.RunWork(s.system.Run)
	for _, f := range slices.Clone(s.forwards) {
		f.advance()
	}
	for _, c := range s.channels {
		c.reportPause()
		c.reportBoundary()
		c.endIfFinished()
	}
	if s.hasVisibleOutput || s.system.FileSystem.GetPendingSize() >= streamedSize {
		s.system.Commit()
	}
	s.reportChanges(s.readCount + s.findFirstChange(start))
	s.checkpoint = outputCheckpoint{}
}

func (s *session) handleInput(input protocol.Message) {
	if s.sinkhole.ObserveInput != nil {
		s.sinkhole.ObserveInput(input)
	}
	startsProgram := shell.StartsProgram(input.Kind)
	if startsProgram || input.Has(protocol.Submit) {
		s.system.RaiseLastPID(s.plan.Advance())
	}
	s.system.ResetBudget()
	s.system.LogIn()
	switch c := s.channels[input.Channel]; {
	case input.Kind == protocol.KindCloseWrite:
		s.closeInput()
	case input.Kind == shell.KindHangUp:
		s.hangUp()
	case c != nil:
		c.replyIndex = s.readCount + len(s.output)
		s.system.SetOwner(c)
		if startsProgram {
			c.startProgram(input)
		} else {
			c.handleInput(input)
		}
	case input.Kind == shell.KindSetup && len(s.channels) >= channelCountLimit:
		s.err = fmt.Errorf("more than %d channels are open", channelCountLimit)
	case input.Kind == shell.KindSetup:
		c = &channel{session: s, number: input.Channel}
		_ = json.Unmarshal(input.Data, &c.setup) // a malformed request has no effect
		s.channels[input.Channel] = c
	}
}

func (s *session) closeInput() {
	s.isHalfClosed = true
	for number, c := range s.channels {
		if c.hasInputEOF = true; c.process == nil && c.forward == nil {
			delete(s.channels, number)
		}
	}
}

func (s *session) isOutputFull() bool { return s.outputSize+s.stateOutputSize >= outputSizeLimit }

func (s *session) queueOutput(message protocol.Message) {
	s.output, s.outputSize = append(s.output, message), s.outputSize+message.Size()
	s.hasVisibleOutput = s.hasVisibleOutput || message.Kind != protocol.KindNone
}
