// Package shell defines the messages of an SSH session channel, which the SSH
// adapter, the shell emulator and the sandbox all speak.
//
// The adapter itself confirms channel opens and pty, env, exec, shell and
// subsystem requests. A session channel reaches a decoy as
// a KindSetup input (Continue flag) followed by one of:
//
//   - KindExec (Submit), or KindShell without a terminal. The whole channel is
//     one exchange. Stdin is Continue input; for a program that is a shell it is
//     split into lines, each with Submit and Script, and otherwise it is Opaque.
//   - KindShell with a terminal. Its exchange ends at the first prompt. Keys are
//     Interactive input, and each prompt ends an exchange. The Enter key is a
//     message of its own, with Submit and the edited line as Command.
//   - KindSubsystem "sftp". Its exchange is ended at once by an EndMarker. Each
//     KindSFTP request is then an exchange with one KindSFTP reply.
//
// KindEOF, KindResize, KindSignal and KindClose inputs have the Continue flag.
// A decoy ends a channel with KindEOF, then KindExitStatus or KindExitSignal,
// then KindClose with End, also if no exchange is open. It answers a KindClose
// input on a live channel with KindClose and End, and ignores input for a
// channel that it has ended. The adapter does not report the attacker's close
// of a channel whose KindClose it has already written.
package shell

import (
	"encoding/json"
	"net"
	"slices"
	"strconv"

	"decoysplice/internal/protocol"
)

// Protocol is the protocol.Binding.Protocol of every session that has these messages, whichever adapter emits them.
const Protocol = "ssh"

// Message kinds, with the contents of Data.
const (
	// KindSetup carries a JSON Setup.
	KindSetup = protocol.FirstKind + iota
	// KindExec carries the command line.
	KindExec
	// KindShell is empty.
	KindShell
	// KindSubsystem carries the subsystem name.
	KindSubsystem
	// KindData carries stdin or stdout. It has the Stream flag.
	KindData
	// KindStderr carries stderr. It has the Stream flag.
	KindStderr
	// KindSFTP carries one SFTP packet, with its length prefix.
	KindSFTP
	// KindEOF is empty.
	KindEOF
	// KindResize carries a JSON Size.
	KindResize
	// KindSignal carries a signal name without the SIG prefix.
	KindSignal
	// KindExitStatus carries the exit status in decimal.
	KindExitStatus
	// KindExitSignal carries a signal name without the SIG prefix.
	KindExitSignal
	// KindClose is empty.
	KindClose
	// KindCloseOutput is empty. The client has stopped reading stdout (eow@openssh.com).
	KindCloseOutput
	// KindForward carries "HOST:PORT", to which the decoy connects in place of
	// starting a program. The whole channel is one exchange, and its data is Opaque.
	KindForward
	// KindForwardResult is the first output for KindForward. It is empty if the
	// connection succeeded, and otherwise carries sshd's text for the failure.
	KindForwardResult
	// KindHangUp is the kind of NewHangUp. It is never stored.
	KindHangUp
	// KindAccountQuery is the kind of NewAccountQuery and of its reply. It is never stored.
	KindAccountQuery
)

// NewHangUp returns the input that tells a bundled emulator that the attacker has disconnected. The emulator hangs up
// its terminals, lets its other programs finish without stdin and stdout, reports their deltas, and closes the connection.
func NewHangUp() protocol.Message {
	return protocol.Message{Kind: KindHangUp, Flags: protocol.Continue}
}

// NewAccountQuery returns the input that a bundled emulator answers with a JSON protocol.StoredAccount, after earlier deltas.
func NewAccountQuery(query protocol.AccountQuery) protocol.Message {
	data, _ := json.Marshal(query) // It has only strings, bytes and a Boolean.
	return protocol.Message{Kind: KindAccountQuery, Data: data}
}

// UnknownHostText is the KindForwardResult for a name that does not resolve.
const UnknownHostText = "Name or service not known"

// ParseForwardTarget reads the Data of KindForward. A malformed one has an empty host.
func ParseForwardTarget(data []byte) (host string, port uint16) {
	host, portText, _ := net.SplitHostPort(string(data))
	number, _ := strconv.ParseUint(portText, 10, 16)
	return host, uint16(number)
}

// OriginalCommandVariable is in Setup.Environment if the options of a key have replaced the command.
const OriginalCommandVariable = "SSH_ORIGINAL_COMMAND"

// Setup holds the requests that preceded the start of a channel's program.
type Setup struct {
	// Environment holds the accepted NAME=value pairs.
	Environment []string  `json:"environment,omitempty"`
	Terminal    *Terminal `json:"terminal,omitempty"`
}

// Terminal is a pty request.
type Terminal struct {
	Term string `json:"term"`
	Size Size   `json:"size"`
	// Modes is the encoding of RFC 4254, section 8.
	Modes []byte `json:"modes,omitempty"`
}

// Size is the size of a terminal in characters.
type Size struct {
	Columns uint32 `json:"columns"`
	Rows    uint32 `json:"rows"`
}

// StartsProgram reports whether an input of kind starts its channel's program.
func StartsProgram(kind protocol.Kind) bool {
	return kind == KindExec || kind == KindShell || kind == KindSubsystem || kind == KindForward
}

// IsDeliveredSignal reports whether sshd delivers the signal that a client names.
func IsDeliveredSignal(name string) bool {
	return slices.Contains([]string{"HUP", "INT", "KILL", "QUIT", "TERM", "USR1", "USR2"}, name)
}

// NewGreeting returns the greeting of a decoy that reports the boundaries of scripts.
func NewGreeting() protocol.Message { return protocol.Message{Flags: protocol.End | protocol.Script} }

// NewSandboxGreeting is NewGreeting for a decoy that also answers protocol.NewBarrier.
func NewSandboxGreeting() protocol.Message {
	return protocol.Message{Flags: NewGreeting().Flags | protocol.Emulated}
}
