package history

import (
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/bench/workload"
)

// Flow is the address pair of an attacker's TCP connection. Together with the
// connect time, it joins client, decoy and capture records.
type Flow struct {
	Source netip.AddrPort
	Target netip.AddrPort
}

// LateStartLimit is how long after the scheduled start of an escalating session a
// connection may open, for a sampled run to keep its server records.
const LateStartLimit = 30 * time.Second

// Session is what one scripted attacker sent and received.
type Session struct {
	ID     string
	Script string
	Stream workload.Stream
	// StartLag is how long after its scheduled time the session started.
	StartLag time.Duration
	// Escalates reports whether the session's plan has an escalate step.
	// EscalateTime is when it was sent, or was due if the session ended earlier.
	Escalates    bool
	EscalateTime time.Duration
	// Connections has at least one element, and more if the script names other
	// connections or an SQL server closed one after a rejected login.
	Connections []*Connection
	// Failure is nil unless the attacker left because of what it observed.
	Failure *Failure
	Volume  workload.Volume
}

// IsSelected reports whether the server records of s are evidence in the run of manifest.
func (s *Session) IsSelected(manifest *Manifest) bool {
	return s.Stream == workload.Escalating || manifest.IsSampled(s.Connections[len(s.Connections)-1].Flow)
}

// Failure is the observation that ended a session.
type Failure struct {
	Cause  string
	Detail string
	// ConnectionIndex is that of the failed connection in Session.Connections.
	ConnectionIndex int
	// Timeout is the script's. With CauseTimeout, the client has waited that long.
	Timeout time.Duration
}

// The values of Failure.Cause.
const (
	CauseRefused = "refused"
	CauseReset   = "reset"
	CauseTimeout = "timeout"
	CauseLogin   = "login"
	CauseExpect  = "expect"
	// CauseProtocol is output that no coherent server sends, such as a malformed
	// frame or a wrong echo.
	CauseProtocol = "protocol"
	// CauseGenerator is a failure of the generator itself, which invalidates the run.
	CauseGenerator = "generator"
)

const (
	// HangTimeout is the shortest wait on a healthy cluster that counts as a hang.
	HangTimeout = 10 * time.Second
	// GreetingHangTimeout replaces it before a connection's first output: an overloaded
	// proxy promises to refuse that connection after 10 s, which the refusal cannot precede.
	GreetingHangTimeout = 15 * time.Second
)

// Connection is one TCP connection of a session.
type Connection struct {
	// Name is the workload.Step.Connection of its steps.
	Name      string
	Flow      Flow
	OpenTime  time.Duration
	CloseTime time.Duration
	// RoundTrip is the kernel's measurement of the TCP handshake. It is zero if
	// the connection was never established.
	RoundTrip time.Duration
	// TCPTraits describes the options of the server's SYN-ACK.
	TCPTraits string
	Banner    string
	HostKey   string
	// AcknowledgedSize is the number of sent bytes that TCP acknowledged.
	AcknowledgedSize int64
	Exchanges        []Exchange
}

// IsAdmitted reports whether the server has greeted c, or has answered an input.
func (c *Connection) IsAdmitted() bool {
	return c.Banner != "" || slices.ContainsFunc(c.Exchanges, func(e Exchange) bool { return e.Kind != KindConnect && e.IsAnswered() })
}

// ExchangeKind classifies exchanges.
type ExchangeKind string

// The exchange kinds.
const (
	KindConnect   ExchangeKind = "connect"
	KindLogin     ExchangeKind = "login"
	KindCommand   ExchangeKind = "command"
	KindKeystroke ExchangeKind = "keystroke"
	KindTransfer  ExchangeKind = "transfer"
	// KindSetup supports another exchange: a key exchange, the start or end of a
	// channel, or SMTP's DATA. It is checked but is not scored or counted as load.
	KindSetup ExchangeKind = "setup"
)

// The commands of the two exchanges of an SMTP data step.
const (
	StartOfMail = "DATA"
	EndOfMail   = "."
)

// Exchange is one input with its reply.
type Exchange struct {
	Kind ExchangeKind
	// StepIndex is the step's index in workload.Script.FlatSteps.
	StepIndex int
	// Command is set if a decoy journals the exchange as a command.
	Command string
	// Output is the reply as received: stdout and then stderr, terminal output
	// after the echo including the prompt, reply lines, the non-empty cells and
	// messages of an SQL result separated by LF, or a PDU in hexadecimal.
	Output string
	// ExitStatus is that of an SSH command, in decimal.
	ExitStatus string
	// Columns describes those of an SQL result, as a decoy's journal does.
	Columns string
	// PayloadSize and PayloadChecksum (CRC-32, IEEE) describe a completed upload.
	PayloadSize     int64
	PayloadChecksum uint32
	// IsUnexpected reports that the step's expect pattern did not match.
	IsUnexpected bool
	// SendTime is when the last input byte was written.
	SendTime time.Duration
	// FirstByteLatency and Latency run from SendTime to the first and the last
	// reply byte. Latency is zero if the reply did not complete.
	FirstByteLatency time.Duration
	Latency          time.Duration
	// WireSize and WireChecksum (CRC-32, IEEE) cover all bytes written to the
	// connection up to the end of this input.
	WireSize     int64
	WireChecksum uint32
}

// IsAnswered reports whether the reply completed.
func (e *Exchange) IsAnswered() bool { return e.Latency > 0 }
