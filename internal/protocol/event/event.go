// Package event defines the structured events of the capture log. An event is
// stored as its name and its JSON encoding, so names and keys never change.
// Strings may hold attackers' text with any bytes, which package exactjson preserves.
package event

import (
	"net/netip"
	"time"
)

// Event is a structured record of the capture log.
type Event interface {
	// EventName returns the stored name of the event's type.
	EventName() string
}

// Connect is the first record of a session.
type Connect struct {
	Protocol string `json:"protocol"`
	// DecoyProtocol is the protocol of the session's messages, if that is another.
	DecoyProtocol string `json:"decoy_protocol,omitempty"`
	// VisitProtocol names the visit that the protocols of the target address share, if they do.
	VisitProtocol string         `json:"visit_protocol,omitempty"`
	Persona       string         `json:"persona"`
	Proxy         string         `json:"proxy"`
	Source        netip.AddrPort `json:"source"`
	Target        netip.AddrPort `json:"target"`
}

// Close is the last record of a session whose proxy survived.
type Close struct {
	Reason string `json:"reason"`
}

// IsLate reports whether a lost proxy has logged c at its return, and so after the session's end.
// Earlier releases wrote the reason with a space.
func (c Close) IsLate() bool { return c.Reason == "proxy_lost" || c.Reason == "proxy lost" }

// Client describes the attacker's software: version line, HASSH, parameters.
type Client struct {
	Properties map[string]string `json:"properties"`
	// HasClientNames is set if the client has chosen the names of Properties.
	HasClientNames bool `json:"client_names,omitempty"`
}

// GetProxyProperty returns the value of a property that the proxy has named, such as a fingerprint.
func (c Client) GetProxyProperty(name string) string {
	if c.HasClientNames {
		return ""
	}
	return c.Properties[name]
}

// Secret holds key material that decrypts the session's wire records.
type Secret struct {
	// Format is "tls-keylog" or "ssh-keys".
	Format string `json:"format"`
	Data   []byte `json:"data"`
}

// Login is one authentication attempt.
type Login struct {
	Method string `json:"method"`
	// User is the name as it was sent, before a server would shorten it.
	User string `json:"user"`
	// Credential is a password, a public key or a challenge with its response.
	Credential string `json:"credential,omitempty"`
	Success    bool   `json:"success"`
}

// Refusal is a request that the proxy refused: forwarding, or input past a limit.
type Refusal struct {
	Request string `json:"request"`
	Detail  string `json:"detail,omitempty"`
	// Originator is the HOST:PORT from which a client claims to forward a connection.
	Originator string `json:"originator,omitempty"`
}

// Attach names the first primary of a session, whose epoch is 0.
type Attach struct {
	Decoy string `json:"decoy"`
	Tier  string `json:"tier"`
	// Leg is the protocol.Binding.Leg of the connection to Decoy.
	Leg int `json:"leg,omitempty"`
}

// Restore records that the copy of an archive on Decoy has become the visit's slot.
type Restore struct {
	Decoy string `json:"decoy"`
	// Leg is the protocol.Binding.Leg under which the copy reports the programs of its boot.
	Leg int `json:"leg"`
}

// HandoffBegin records an escalation.
type HandoffBegin struct {
	Rule    string `json:"rule"`
	Command string `json:"command,omitempty"`
}

// HandoffReply follows the first reply after a handoff.
type HandoffReply struct {
	// Delay is the time for which the proxy has held the reply after the Commit, until it was durable and sent.
	Delay time.Duration `json:"delay_ns"`
}

// EventName implements Event.
func (HandoffReply) EventName() string { return "handoff_reply" }

// Limits by which the console and the metrics judge a handoff.
const (
	// MaxUnnoticedStall is the target for the time from a HandoffBegin to its Commit, plus HandoffReply.Delay.
	MaxUnnoticedStall = 20 * time.Millisecond
	// DepartureWindow is the time after the first outcome of a handoff in which the
	// end of the session may be the attacker's reaction to it.
	DepartureWindow = 2 * time.Second
)

// HandoffAbort records that an escalated session stays on its decoy. A later
// Commit supersedes an abort whose follower was only slow.
type HandoffAbort struct {
	Cause   string `json:"cause"`
	Decoy   string `json:"decoy,omitempty"`
	Command string `json:"command,omitempty"`
	Diff    string `json:"diff,omitempty"`
}

// Commit is a promotion: Decoy produced all output after this record.
type Commit struct {
	Epoch uint32 `json:"epoch"`
	Decoy string `json:"decoy"`
	Tier  string `json:"tier"`
	// Leg is the protocol.Binding.Leg of the connection to Decoy.
	Leg int `json:"leg,omitempty"`
	// Cause is CauseHandoff, CauseVote or CauseFailover.
	Cause string `json:"cause"`
	// VerifiedCount is the number of exchanges that Decoy was verified against.
	VerifiedCount int `json:"verified_count"`
	// ReplayedInputCount is the highest Cause.Input of the leg that an earlier primary has also received.
	ReplayedInputCount int `json:"replayed_input_count,omitempty"`
}

// Causes of a Commit.
const (
	CauseHandoff  = "handoff"
	CauseVote     = "vote"
	CauseFailover = "failover"
)

// Splice records the start of a packet splice. Later messages are unparsed.
type Splice struct{}

// Command is the Command of an input that the agent parsed after a Splice, or the
// line that a shell has run for an input with protocol.HasGuessedCommand.
type Command struct {
	Text string `json:"text"`
	// Guess is empty after a Splice.
	Guess GuessOutcome `json:"guess,omitempty"`
}

// GuessOutcome says whether a Command equals the text of its input.
type GuessOutcome string

// Values of GuessOutcome.
const (
	GuessKept      GuessOutcome = "kept"
	GuessCorrected GuessOutcome = "corrected"
)

// Plaintext holds bytes that the attacker sent inside TLS or at a Telnet login, and that are in no
// input, such as a login or an unfinished line.
type Plaintext struct {
	Data []byte `json:"data"`
}

// Divergence records a follower that was dropped because its reply differed.
type Divergence struct {
	Decoy   string `json:"decoy"`
	Command string `json:"command,omitempty"`
	Diff    string `json:"diff"`
}

// Vote records the outcome of a multicast exchange.
type Vote struct {
	Command string `json:"command"`
	Winner  string `json:"winner"`
	// Fallback is true if no clean reply arrived by the deadline.
	Fallback bool     `json:"fallback"`
	Ballots  []Ballot `json:"ballots"`
}

// Ballot is the state of one decoy's reply when a vote was decided.
type Ballot struct {
	Decoy string `json:"decoy"`
	// Verdict is "clean", "giveaway" or "late".
	Verdict string `json:"verdict"`
	// Rule names the giveaway rule that matched.
	Rule string `json:"rule,omitempty"`
	// IsReadInTime reports whether the proxy had read the end of a late ballot's reply by the
	// deadline. It is nil for other verdicts.
	IsReadInTime *bool `json:"read_in_time,omitempty"`
	// Reply is the text of a losing reply.
	Reply string `json:"reply,omitempty"`
}

// Egress is a decoy's attempt to reach another host.
type Egress struct {
	// SessionID is empty if the attempt could not be attributed to a session.
	SessionID string `json:"session_id,omitempty"`
	Decoy     string `json:"decoy"`
	// Action is "blocked" or "sinkholed".
	Action      string `json:"action"`
	Protocol    string `json:"protocol"`
	Destination string `json:"destination"`
	// Detail is a URL, a DNS name or a mail envelope.
	Detail string `json:"detail,omitempty"`
	// SuppressedCount is the number of earlier attempts that the rate limit omitted.
	SuppressedCount int `json:"suppressed_count,omitempty"`
	// Cause names the latest command that the slot was sent.
	Cause Cause `json:"cause,omitzero"`
	// Replay is true if a protocol.Repeated input caused the attempt.
	Replay bool `json:"replay,omitempty"`
}
