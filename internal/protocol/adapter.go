package protocol

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol/event"
)

// Conn is a message connection. On the attacker's side Read returns input and
// Write takes output; on a decoy's side it is the reverse. One goroutine may
// call Read while another calls Write. Close unblocks both.
type Conn interface {
	// Read returns io.EOF after the peer has closed or half-closed.
	Read() (Message, error)
	// Write sends messages in order and flushes them. It blocks for
	// backpressure and does not retain the messages slice itself.
	Write(messages ...Message) error
	Close() error
}

// EndError is the result of a Read or Write by which an attacker-facing Conn ends its session
// in the regular way. The output that was written before it still reaches the attacker.
type EndError string

func (e EndError) Error() string { return string(e) }

// InputLocator is an attacker-facing Conn whose encrypted wire bytes the capture
// log can decode to a data stream, so that an upload is stored once.
type InputLocator interface {
	// LocateInput returns the offset of input.Data in that stream. input must be
	// the result of the latest Read.
	LocateInput(input Message) (offset uint64, ok bool)
}

// Recycler is a Conn that can reuse the memory of its inputs, so that an upload
// causes no garbage collection.
type Recycler interface {
	// Recycle reports that nothing will read the Data of input again. It does not block.
	Recycle(input Message)
}

// FlowController is implemented by an attacker-facing Conn whose protocol has
// receive windows. The proxy keeps calling Read on it under backpressure, so
// that window updates are processed.
type FlowController interface {
	// Consume reports that the primary has taken input, whose window may now
	// be granted again. It is called once per input, concurrently with Read and
	// Write, and must not block.
	Consume(input Message)
	// HasBacklog reports whether written output of channel waits for the attacker's
	// window. The caller must then stop that channel's output. It does not block.
	HasBacklog(channel uint32) bool
}

// Adapter implements one protocol. It is safe for concurrent use.
type Adapter interface {
	Codec
	// Accept terminates the attacker's handshake, encryption and login on
	// conn, and returns when the session needs a decoy. It returns an error if
	// the attacker leaves or is refused before that. The caller closes conn.
	Accept(ctx context.Context, conn net.Conn, host Host) (Conn, Login, error)
	// Connect speaks the client side of the protocol on conn, which reaches a
	// real server or a third-party decoy, and logs in with credentials. The
	// result owns conn.
	Connect(ctx context.Context, conn net.Conn, server Server) (Conn, error)
}

// Refuser is implemented by an adapter whose real server says something when
// it has too many connections.
type Refuser interface {
	// Refuse answers conn as that server does. The caller closes conn.
	Refuse(conn net.Conn, host Host) error
}

// TimeoutNotifier is implemented by an adapter whose real server says something
// before it closes an idle connection.
type TimeoutNotifier interface {
	BuildTimeoutNotice(binding Binding) Message
}

// Server describes the peer of Adapter.Connect.
type Server struct {
	Binding  Binding
	User     string
	Password string
	// HasAttackerAccount is true if User is the attacker's own account, which only the attacker can have locked.
	HasAttackerAccount bool
	// PrivateKey is a PEM-encoded SSH key. It is optional.
	PrivateKey []byte
	// EnsureAccount, if not nil, creates an account of the persona before a change of the user, and returns its Password.
	EnsureAccount func(ctx context.Context, user string) (password string, err error)
	// Dial opens another connection to the same server, for a query cancel.
	Dial func(ctx context.Context) (net.Conn, error)
}

// Codec exposes the values inside messages to verification, translation and
// giveaway rules. It is stateless: Message.Kind must determine the layout.
type Codec interface {
	// Rewrite calls replace on each value of message, in order, and returns a
	// message that holds the results, with its length fields repaired. It does
	// not modify message. A binary integer is presented as decimal text, and a
	// replacement that is not a number encodes as zero. A malformed message
	// has no values.
	Rewrite(direction Direction, message Message, replace func(Value) []byte) Message
}

// Value is one part of a message that can be volatile or hold an identifier.
type Value struct {
	// Name is ValueText or a protocol-specific name, such as "statement_id".
	Name string
	Data []byte
}

// ValueText names the values that a user reads or types: command lines, shell
// output, reply lines and result columns.
const ValueText = "text"

// ValueContent names a piece of a transferred file or of terminal echo. It is
// read-only: a Codec ignores its replacement.
const ValueContent = "content"

// Host is the proxy as an attacker-facing adapter sees it, for one connection.
// The net.Conn given to Accept logs what is read, and its Write waits until
// that and all recorded events are durable.
type Host interface {
	Persona() *persona.Persona
	// Identity is the identity of the public address that was contacted.
	Identity() *persona.Identity
	// Record appends details to the session's capture log.
	Record(details event.Event)
	// Pace blocks until the full machine would have completed phase, had it
	// begun at start.
	Pace(phase persona.Phase, start time.Time)
	// Inject submits an OutOfBand input from any goroutine.
	Inject(input Message)
}

// Replica is a Host that shares its public addresses with other proxies.
type Replica interface {
	// GetProxyIndex returns the index of this proxy, and the number of proxies.
	GetProxyIndex() (index, count int)
}

// VisitHost is a Host that may give all connections of one source the same server.
type VisitHost interface {
	SharesServer() bool
}

// Login is the outcome of the attacker's handshake.
type Login struct {
	User     string `json:"user,omitempty"`
	Database string `json:"database,omitempty"`
	// Parameters holds what a decoy needs to reproduce the handshake, such as
	// PostgreSQL start-up parameters or MySQL capability flags.
	Parameters map[string]string `json:"parameters,omitempty"`
	// Password is set if a database's client has logged in with one of the persona's.
	Password string `json:"password,omitempty"`
	// PasswordDigest logs in to a MySQL account whose password the visit has set.
	PasswordDigest []byte `json:"password_digest,omitempty"`
}

// Binding is everything that a decoy learns about a session. All decoys of a
// session get the same binding, so that they produce equal values at the source.
type Binding struct {
	SessionID string `json:"session_id"`
	// Leg numbers the session's decoy connections, from 0.
	Leg int `json:"leg,omitempty"`
	// Protocol is the name of the protocol that decoys speak, such as "ssh".
	Protocol string `json:"protocol"`
	// Frontend is the name of the attacker's protocol, if that is another: see Descriptor.DecoyProtocol.
	Frontend string         `json:"frontend,omitempty"`
	Persona  string         `json:"persona"`
	Source   netip.AddrPort `json:"source"`
	Target   netip.AddrPort `json:"target"`
	Hostname string         `json:"hostname"`
	BootTime time.Time      `json:"boot_time"`
	// StartTime is when the attacker connected.
	StartTime time.Time `json:"start_time"`
	Login     Login     `json:"login"`
	// Seed is random for each session.
	Seed uint64 `json:"seed"`
	// IsReplacement is set if the session already had a full machine as its primary.
	IsReplacement bool `json:"replacement,omitempty"`
	// NeedsEarlierWrites is set if another connection of the visit has written on this third-party decoy.
	NeedsEarlierWrites bool `json:"needs_earlier_writes,omitempty"`
	// GrantsCredits is set if the reader of the connection answers NewCredit. Otherwise a decoy requests none.
	GrantsCredits bool `json:"grants_credits,omitempty"`
	// HidesFrontend is set if a decoy may be entered through its own server of Protocol. All then show such a connection.
	HidesFrontend bool `json:"hides_frontend,omitempty"`
	// HasExternalMachines is set if the session may be handed off to a machine that ignores Seed.
	HasExternalMachines bool `json:"has_external_machines,omitempty"`
	// OmitsPayloads is set if no visit stores the session's deltas, which then need no Delta.Payload.
	OmitsPayloads bool `json:"omits_payloads,omitempty"`
	// Proxy is set only for the owners of the session's visit.
	Proxy string `json:"proxy,omitempty"`
	// Listeners has the ports of Target if those have several protocols, and the session's decoys can show them.
	Listeners []Listener `json:"listeners,omitempty"`
	// VisitProtocol is set if Protocol shares its visit with other protocols of Target. It is equal for all of them.
	VisitProtocol string `json:"visit_protocol,omitempty"`
	// IsVaried gives the address the hardware and the users that package hostmodel derives.
	IsVaried bool `json:"varied,omitempty"`
	// Role is set only with IsVaried, and only for a decoy.
	Role *persona.Role `json:"role,omitempty"`
	// Kernel is set for SSH and with Listeners, if the persona has one.
	Kernel *Kernel `json:"kernel,omitempty"`
	// HostKeys is set only for a whole machine.
	HostKeys *HostKeys `json:"host_keys,omitempty"`
	// Passwords has those of the databases only for a full machine whose programs can connect to them.
	// For the shell of a user other than root, it has those of root and of the login.
	Passwords Passwords `json:"passwords,omitempty"`
}

// Passwords has the first password of each of a persona's accounts, by protocol and user.
type Passwords map[string]map[string]string

// GetAttackerProtocol returns the name of the adapter that faces the attacker.
func (b Binding) GetAttackerProtocol() string { return cmp.Or(b.Frontend, b.Protocol) }

// HostKeys holds the private SSH host keys of one public address, as PKCS #8.
type HostKeys [][]byte
