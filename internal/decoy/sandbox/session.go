package sandbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"sync"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	// maxChannelCount exceeds any limit that the attacker-facing adapter applies.
	maxChannelCount = 1024
	// outputQueueLimit is the number of messages that wait for Read.
	outputQueueLimit = 8
)

// The search paths that Debian's sshd sets.
const (
	rootSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	userSearchPath = "/usr/local/bin:/usr/bin:/bin:/usr/games"
)

// session serves the channels of one SSH connection, as sshd does. The guest only
// starts their programs: input and output do not pass through it. It implements
// protocol.Conn.
type session struct {
	sandbox     *Sandbox
	binding     protocol.Binding
	account     control.Account
	environment []string
	outputs     chan protocol.Message
	credits     *shell.OutputCredits
	// The cause of ctx is the final result of Read.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// writeMutex guards the remaining fields.
	writeMutex   sync.Mutex
	plan         *shell.PIDPlan
	channels     map[uint32]*channel
	running      sync.WaitGroup
	isHalfClosed bool
	// hasRunProgram discards the login message, as the first program does in sshd.
	hasRunProgram bool
	// latestChannel has started its program last, at latestStartTime.
	latestChannel   *channel
	latestStartTime time.Time
}

// OpenShell logs in as binding.Login.User and returns a connection that speaks
// the messages of package shell. Prompts are not delimited.
func (s *Sandbox) OpenShell(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	account, err := s.EnsureAccount(ctx, binding.Login.User)
	if err != nil {
		return nil, err
	}
	s.interceptor.Bind(binding)
	opened := &session{
		sandbox:     s,
		binding:     binding,
		account:     account,
		environment: buildEnvironment(account),
		outputs:     make(chan protocol.Message, outputQueueLimit),
		credits:     shell.NewOutputCredits(binding),
		plan:        shell.NewPIDPlan(binding),
		channels:    map[uint32]*channel{},
	}
	opened.ctx, opened.cancel = context.WithCancelCause(s.ctx)
	s.lastSession.Store(opened)
	opened.send(shell.NewSandboxGreeting())
	return opened, nil
}

// EnsureAccount creates the account of a login unless it exists.
func (s *Sandbox) EnsureAccount(ctx context.Context, name string) (control.Account, error) {
	if name != "root" { // A new account is not a write of the visit.
		defer s.appliedDeltas.beginInterval()()
	}
	reply, err := s.call(ctx, &control.EnsureAccount{Name: name}, 0)
	account, initial := reply.Account, s.resolveAccount(name)
	if name == "root" {
		account = initial
		account.Shell = reply.Account.Shell
	}
	// The persona's logins get bash, as on the emulator, until the visit changes their shell.
	if account.Shell == initial.Shell {
		account.Shell = control.DefaultLoginShell
	}
	return account, err
}

// buildEnvironment returns the variables that every channel of account has.
func buildEnvironment(account control.Account) []string {
	searchPath := userSearchPath
	if account.UID == 0 {
		searchPath = rootSearchPath
	}
	return []string{
		"USER=" + account.Name,
		"LOGNAME=" + account.Name,
		"HOME=" + account.Home,
		"PATH=" + searchPath,
		"SHELL=" + account.Shell,
		"MOTD_SHOWN=pam",
		"XDG_SESSION_TYPE=tty",
		"XDG_SESSION_CLASS=user",
	}
}

func (s *session) Read() (protocol.Message, error) {
	select {
	case output := <-s.outputs:
		return output, nil
	case <-s.ctx.Done():
	}
	select {
	case output := <-s.outputs:
		return output, nil
	default:
		return protocol.Message{}, context.Cause(s.ctx)
	}
}

// GetOutputs implements shell.OutputQueue.
func (s *session) GetOutputs() (<-chan protocol.Message, <-chan struct{}) {
	return s.outputs, s.ctx.Done()
}

func (s *session) Write(inputs ...protocol.Message) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, input := range joinPlainWrites(inputs) {
		switch {
		case s.ctx.Err() != nil:
			return net.ErrClosed
		case input.Kind == protocol.KindCredit:
			s.credits.AddCredit(input.Channel)
		case input.Kind == protocol.KindBarrier:
			s.answerBarrier()
		case s.isHalfClosed:
		case input.Kind == protocol.KindCloseWrite:
			s.isHalfClosed = true
			s.closeAfterChannels()
		default:
			if err := s.handleInput(input); err != nil {
				s.cancel(fmt.Errorf("shell session failed: %s", err.Error())) // not wrapped, because io.EOF means an orderly close
				return err
			}
		}
	}
	return nil
}

// Close takes the programs' pipes or terminals. As under sshd, they are not killed.
func (s *session) Close() error {
	s.cancel(net.ErrClosed)
	return nil
}

// closeAfterChannels ends all input, and ends the output once the running
// programs have finished.
func (s *session) closeAfterChannels() {
	for _, channel := range s.channels {
		channel.handleInput(protocol.Message{Kind: shell.KindEOF})
	}
	go func() {
		s.running.Wait()
		s.cancel(io.EOF)
	}()
}

func (s *session) handleInput(input protocol.Message) error {
	if s.isConcurrentReplay(input) {
		s.sandbox.lateReplay.extendInterval()
	} else if err := s.sandbox.restoreFileTimes(input, s.binding.StartTime); err != nil {
		return err
	}
	s.sandbox.interceptor.InspectInput(input)
	current, exists := s.channels[input.Channel]
	isOpen := exists && current.ctx.Err() == nil
	startsProgram := shell.StartsProgram(input.Kind)
	if startsProgram && isOpen && current.process == nil {
		s.latestChannel, s.latestStartTime = current, time.Now()
		return current.start(input, s.plan.Advance())
	}
	if isPlainWrite(input) && !s.sandbox.control.hasPendingPosts() {
		s.plan.Advance()
	} else if startsProgram || input.Has(protocol.Submit) {
		// Only a process in the PID namespace can do this, and the input must follow it.
		if _, err := s.sandbox.call(s.sandbox.ctx, &control.RaiseLastPID{PID: s.plan.Advance()}, 0); err != nil {
			return err
		}
	}
	switch {
	case isOpen:
		current.handleInput(input)
	case !exists && input.Kind == shell.KindSetup:
		maps.DeleteFunc(s.channels, func(_ uint32, c *channel) bool { return c.ctx.Err() != nil })
		if len(s.channels) >= maxChannelCount {
			return fmt.Errorf("more than %d channels are open", maxChannelCount)
		}
		var setup shell.Setup
		_ = json.Unmarshal(input.Data, &setup) // a malformed request has no effect
		s.channels[input.Channel] = newChannel(s, input.Channel, setup)
	}
	return nil
}

// isConcurrentReplay reports whether input belongs to one of several exec channels that are replayed
// at once. They share an interval, whose files could not be scanned before their programs have exited.
func (s *session) isConcurrentReplay(input protocol.Message) bool {
	const maxGap = 20 * time.Millisecond
	isExec := input.Kind == shell.KindSetup || input.Kind == shell.KindExec || input.Kind == shell.KindEOF
	latest := s.latestChannel
	return isExec && input.Has(protocol.Emulated) && latest != nil && latest.terminal == nil && latest.ctx.Err() == nil && time.Since(s.latestStartTime) < maxGap
}

// send drops messages once the session has ended, and never leaves a gap.
func (s *session) send(messages ...protocol.Message) {
	s.sandbox.lateReplay.extendInterval()
	for _, message := range messages {
		if s.credits.ChargeOutput(message) {
			s.queueOutput(protocol.NewCredit(message.Channel))
		}
		s.queueOutput(message)
	}
}

func (s *session) queueOutput(message protocol.Message) {
	if s.ctx.Err() != nil {
		return
	}
	select {
	case s.outputs <- message:
	case <-s.ctx.Done():
	}
}
