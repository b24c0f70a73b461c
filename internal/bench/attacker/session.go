package attacker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// maxReplySize is the limit on the length of one reply.
const maxReplySize = 1 << 20

// errRunEnded stops a session without a failure.
var errRunEnded = errors.New("the run has ended")

// refusalPattern matches what sshd, Postfix and MariaDB send in place of a greeting when they have too many connections.
var refusalPattern = regexp.MustCompile(`^Exceeded MaxStartups$|^421 |Too many connections$`)

// flagError is an error whose history.Failure cause is known.
type flagError struct {
	cause string
	error
}

func newFlagError(cause, format string, arguments ...any) error {
	return flagError{cause: cause, error: fmt.Errorf(format, arguments...)}
}

// client speaks one protocol on one connection. It performs every exchange
// inside session.runExchange.
type client interface {
	// readGreeting returns the banner, or "" if the client speaks first.
	readGreeting() (string, error)
	// runAction performs a step and returns its reply text. command is the
	// step's command or upload path, with variables inserted.
	runAction(ctx context.Context, action workload.Action, command string) (string, error)
	// close ends the session as an ordinary client would.
	close()
}

// session is one named connection of a visit. It reconnects after a rejected SQL login.
type session struct {
	*visit
	name, protocol string
	service        history.Service
	step           *workload.Step

	connection *history.Connection
	wire       *wire
	client     client
	// isCloseExpected is true once the protocol allows the server to close.
	isCloseExpected bool
}

func (s *session) recordFailure(err error) {
	s.record.Failure = &history.Failure{Cause: s.classifyError(err), Detail: err.Error(), Timeout: s.plan.Timeout}
	s.record.Failure.ConnectionIndex = slices.Index(s.record.Connections, s.connection)
}

func (s *session) classifyError(err error) string {
	if flag, ok := errors.AsType[flagError](err); ok {
		return flag.cause
	}
	switch failure := s.wire.getFailure(); {
	case errors.Is(failure, os.ErrDeadlineExceeded):
		return history.CauseTimeout
	case failure != nil:
		return history.CauseReset
	case errors.Is(err, io.EOF) && s.wire.checkOpen() == nil: // the server closed an SSH channel
		return history.CauseReset
	default:
		return history.CauseProtocol
	}
}

func (s *session) openConnection() error {
	// A connection that fails keeps this random port, so that sampling by flow stays uniform.
	flow := history.Flow{Source: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(rand.Uint32())), Target: s.service.Address}
	s.connection = &history.Connection{Name: s.name, Flow: flow, OpenTime: s.generator.getOffset()}
	s.record.Connections = append(s.record.Connections, s.connection)
	var err error
	s.wire, err = dialWire(s.source, s.service.Address, s.plan.Timeout)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.EADDRNOTAVAIL) {
		return flagError{cause: history.CauseGenerator, error: err}
	} else if err != nil {
		return flagError{cause: history.CauseRefused, error: err}
	}
	info := s.wire.getInfo()
	s.connection.Flow.Source = s.wire.LocalAddr().(*net.TCPAddr).AddrPort()
	s.connection.RoundTrip = time.Duration(max(info.Rtt, 1)) * time.Microsecond
	s.connection.TCPTraits = describeTraits(info)
	s.isCloseExpected = false
	switch s.protocol {
	case workload.SSH:
		s.client = &sshClient{session: s}
	case workload.Telnet:
		s.client = newTelnetClient(s)
	case workload.SMTP:
		s.client = newSMTPClient(s)
	case workload.Postgres:
		s.client = &sqlClient{session: s, sqlDriver: &postgresDriver{wire: s.wire}}
	case workload.MySQL:
		s.client = &sqlClient{session: s, sqlDriver: &mysqlDriver{wire: s.wire}}
	case workload.Modbus:
		s.client = &modbusClient{session: s}
	}
	_, err = s.runExchange(history.KindConnect, "", func() (_ string, err error) {
		banner, err := s.client.readGreeting()
		if refusalPattern.MatchString(banner) {
			return "", newFlagError(history.CauseRefused, "the server's greeting is %.100q", banner)
		}
		s.connection.Banner = banner
		return "", err
	})
	return err
}

// checkEstablished detects a close or reset that arrived while the session was idle.
func (s *session) checkEstablished() error {
	if state := s.wire.getInfo().State; !s.isCloseExpected && (state != unix.BPF_TCP_ESTABLISHED || s.wire.checkOpen() != nil) {
		return newFlagError(history.CauseReset, "the server closed an idle connection (TCP state %d)", state)
	}
	return nil
}

func (s *session) closeConnection() {
	s.connection.CloseTime = s.generator.getOffset()
	if s.wire == nil {
		return
	}
	s.extendDeadline()
	s.client.close()
	s.wire.Close()
	const synSize = 1
	s.connection.AcknowledgedSize = int64(s.wire.getInfo().Bytes_acked) - synSize
}

func (s *session) runAction(ctx context.Context, action workload.Action) error {
	step := action.Step
	s.step = step
	if s.isCloseExpected {
		s.closeConnection()
		if err := s.openConnection(); err != nil {
			return err
		}
	}
	s.variables[workload.VariableIndex] = strconv.Itoa(action.LoopIndex)
	template := step.GetCommand()
	if step.Upload != nil {
		template = step.Upload.Path
	}
	command := workload.ExpandVariables(template, func(name string) string { return s.variables[name] })
	reply, err := s.client.runAction(ctx, action, command)
	if err != nil || step.Expect == "" {
		return err
	}
	return s.matchExpect(command, strings.TrimSuffix(strings.ReplaceAll(reply, "\r\n", "\n"), "\n"))
}

// matchExpect checks reply against the step's pattern and stores its captures.
func (s *session) matchExpect(command, reply string) error {
	pattern, err := s.compileExpect()
	if err != nil {
		return flagError{cause: history.CauseGenerator, error: err}
	}
	names := pattern.SubexpNames()
	if groups := pattern.FindStringSubmatch(reply); groups != nil {
		for index, name := range names {
			if name != "" {
				s.variables[name] = groups[index]
			}
		}
		return nil
	}
	s.connection.Exchanges[len(s.connection.Exchanges)-1].IsUnexpected = true
	// The reply to a risky step may be an exempt fallback. Only the checker can
	// tell, so the session continues unless a later step needs a capture.
	if s.step.Risky && slices.Max(names) == "" {
		return nil
	}
	return newFlagError(history.CauseExpect, "reply %.200q to %.100q does not match %q", reply, command, pattern)
}

func (s *session) compileExpect() (*regexp.Regexp, error) {
	if pattern, ok := s.generator.expectPatterns.Load(s.step); ok {
		return pattern.(*regexp.Regexp), nil
	}
	source := workload.ExpandVariables(s.step.Expect, func(name string) string { return regexp.QuoteMeta(s.variables[name]) })
	pattern, err := workload.CompilePattern(source)
	if err == nil && source == s.step.Expect {
		s.generator.expectPatterns.Store(s.step, pattern)
	}
	return pattern, err
}

// extendDeadline gives the server one timeout from now.
func (s *session) extendDeadline() {
	_ = s.wire.SetDeadline(time.Now().Add(s.plan.Timeout)) // On a closed socket the next I/O fails.
}

// runExchange calls perform, which sends an input and returns its output, under
// the script's timeout and records the exchange.
func (s *session) runExchange(kind history.ExchangeKind, command string, perform func() (string, error)) (string, error) {
	isTrigger := kind == history.KindCommand && s.step.Escalate
	if isTrigger {
		s.record.Escalates, s.record.EscalateTime = true, s.generator.getOffset()
		s.generator.ReportEscalation(s.connection.Flow, true)
		defer s.generator.ReportEscalation(s.connection.Flow, false)
	}
	s.extendDeadline()
	s.wire.beginExchange()
	output, err := perform()
	inputEnd, firstByteTime := s.wire.getObservations()
	endTime := time.Now()
	_ = s.wire.SetDeadline(time.Time{}) // On a closed socket the next I/O fails.

	exchange := history.Exchange{
		Kind:         kind,
		StepIndex:    s.step.Index,
		Command:      command,
		Output:       output,
		SendTime:     inputEnd.time.Sub(s.generator.startTime),
		WireSize:     inputEnd.size,
		WireChecksum: inputEnd.checksum,
	}
	if err == nil {
		exchange.Latency = max(endTime.Sub(inputEnd.time), time.Nanosecond)
		exchange.FirstByteLatency = cmp.Or(firstByteTime, endTime).Sub(inputEnd.time)
	} else {
		err = fmt.Errorf("%s %.100q: %w", kind, command, err)
	}
	s.connection.Exchanges = append(s.connection.Exchanges, exchange)
	if kind != history.KindSetup && s.generator.Workload.GetWindow().Contains(exchange.SendTime) {
		s.countExchange(kind, isTrigger)
	}
	return output, err
}

func (s *session) countExchange(kind history.ExchangeKind, isTrigger bool) {
	volume := &s.record.Volume
	volume.ExchangeCount++
	switch kind {
	case history.KindConnect:
		volume.ConnectionCount++
	case history.KindCommand:
		volume.CommandCount++
	case history.KindTransfer:
		volume.TransferCount++
	}
	if isTrigger {
		volume.EscalationCount++
	}
}

// choosePassword returns the password of the current login step.
func (s *session) choosePassword() string {
	if s.step.Login == workload.LoginValid {
		return s.service.Password
	}
	return "invalid-" + s.plan.ID
}

// checkLogin compares the outcome of a login with the current step.
func (s *session) checkLogin(isAccepted bool) error {
	if isAccepted != (s.step.Login == workload.LoginValid) {
		return newFlagError(history.CauseLogin, "%s login of user %s: accepted is %t", s.step.Login, s.service.User, isAccepted)
	}
	return nil
}
