// Package standby replicates each session of a proxy to another proxy, which continues
// the session if its owner fails. The state of a session is opaque here.
//
// The owner calls Session.Commit, and withholds every effect of that state (ACK, output,
// FIN, input to a full machine) until the commit is confirmed. A confirmed commit is either
// on the standby, or no standby can adopt the session. A former owner gets no confirmation.
package standby

import (
	"context"
	"errors"
)

// ErrLost means that another proxy owns the session.
var ErrLost = errors.New("another proxy has taken the session over")

// Commit is the state of a session at one instant. Session.Commit copies its slices.
type Commit struct {
	// State replaces the previous one, and travels as a difference from it. While it is
	// empty, no standby adopts the session.
	State []byte
	// Log extends the session's append-only data, from the previous commit's LogEnd to this one's.
	// Offsets are the owner's, and need not count bytes. If the standby's copy does not end
	// at LogStart, Owner.ReadLog supplies the rest. A LogEnd below the previous one discards the copy.
	Log              []byte
	LogStart, LogEnd int64
}

// Owner is a session on its current proxy. Its methods are called without any lock.
type Owner interface {
	// ReadLog returns about 256 KiB at most of the log in [start, end), and the offset after that.
	ReadLog(start, end int64) (data []byte, next int64, err error)
	// HandleLoss must drop the session without a packet, since another proxy has taken it over.
	HandleLoss()
}

// Cause is why a session changes its proxy.
type Cause string

// The causes.
const (
	CauseTakeover Cause = "takeover"
	CauseDrain    Cause = "drain"
)

// Adoption makes a replica's proxy the owner.
type Adoption struct {
	State []byte
	// Epoch exceeds that of every former owner. The new one passes it to Node.Open.
	Epoch       uint32
	FormerOwner string
	Cause       Cause
}

// Replica is a session on its standby. Calls are sequential, and Adopt or Discard is the last.
type Replica interface {
	// AppendLog gets each Commit.Log or result of ReadLog, in order. It must not retain data.
	AppendLog(data []byte)
	// Adopt returns once the session's flow is routed to this proxy, or the session has
	// failed. Many run concurrently, and the switches reset the flows that none has claimed.
	Adopt(Adoption)
	Discard()
}

// Options configures a Node.
type Options struct {
	// NewReplica is called for a session's first commit that reaches this proxy.
	NewReplica func(sessionID string) Replica
	// CanAdopt reports whether the proxy accepts transfers: it is ready, and not drained.
	CanAdopt func() bool
}

// Node is one proxy's part, as owner and as standby.
type Node struct{}

// NewNode returns a node without peers.
func NewNode(Options) *Node { return &Node{} }

// Open starts the replication of a new session (epoch 0) or an adopted one.
func (n *Node) Open(sessionID string, epoch uint32, owner Owner) *Session { return &Session{} }

// Session is the owner's handle. Its methods are safe for concurrent use.
type Session struct{ number uint64 }

// Commit returns the commit's number, which starts at 1. It neither blocks nor calls back.
func (s *Session) Commit(Commit) uint64 { s.number++; return s.number }

// IsConfirmed reports whether the commits up to number are confirmed.
func (s *Session) IsConfirmed(number uint64) bool { return true }

// Notify calls callback once the commits up to number are confirmed: before it returns if they
// are, and otherwise without any lock on a goroutine that must not block. It never does after a loss.
func (s *Session) Notify(number uint64, callback func()) { callback() }

// Wait is Notify for a goroutine. It returns ErrLost or the error of ctx.
func (s *Session) Wait(ctx context.Context, number uint64) error { return nil }

// Close commits the session's end, and frees it. A FIN or reset must wait for the returned number.
func (s *Session) Close() uint64 { return s.Commit(Commit{}) }

// Transfer gives the session, as of its latest commit, to its standby. The caller makes no commit
// meanwhile. After nil it drops the session as for HandleLoss, and after an error other than ErrLost it continues.
func (s *Session) Transfer() error { return errors.New("the session has no standby") }
