// Package standby replicates each session of a proxy to another proxy, which continues the session
// if its owner fails. It does the I/O of package commit. The state of a session is opaque here.
//
// The owner calls Session.Commit, and withholds every effect of that state (ACK, output,
// FIN, input to a full machine) until the commit is confirmed. A confirmed commit is either
// on the standby, or no standby can adopt the session. A former owner gets no confirmation.
package standby

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/commit"
	"decoysplice/internal/dataplane/steer"
)

var (
	// ErrLost means that another proxy owns the session.
	ErrLost = errors.New("another proxy has taken the session over")
	// ErrNoStandby leaves a session with its owner.
	ErrNoStandby = commit.ErrNoStandby
	// ErrRefused does so after an offer.
	ErrRefused = errors.New("the standby has not adopted the session")
)

type (
	// Commit is the state of a session at one instant.
	Commit = commit.Commit
	// Attachment is a large, immutable part of a Commit.
	Attachment = commit.Attachment
)

// Owner is a session on its current proxy. Its methods are called without any lock.
type Owner interface {
	// ReadLog returns about 256 KiB at most of the log in [start, end), and the offset after that.
	ReadLog(start, end int64) (data []byte, next int64, err error)
	// HandleLoss must drop the session without a packet, since another proxy has taken it over.
	HandleLoss()
	// HandleStandbyChange must lead to a commit, since Session.NeedsState has changed.
	HandleStandbyChange()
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
	// Attachments is keyed by Attachment.ID. It must not be modified.
	Attachments map[uint64][]byte
	// Epoch exceeds that of every former owner. The new one passes it to Node.Open.
	Epoch       uint32
	FormerOwner string
	// Hello is that of the former owner's Options.
	Hello []byte
	// Mark is the latest result of its Options.GetMark that has arrived.
	Mark  uint64
	Cause Cause
}

// Replica is a session on its standby. Calls are sequential, and Discard or Restored.Start is the last.
type Replica interface {
	// AppendLog gets each Commit.Log or result of ReadLog, in order. It must not retain data.
	AppendLog(data []byte)
	// Restore has no effect outside the process. The replica stays valid after an error or
	// Restored.Discard, since in a drain either leaves the session with its owner.
	Restore(Adoption) (Restored, error)
	Discard()
}

// Restored is a frozen session.
type Restored interface {
	GetFlow() steer.Flow
	// Start follows the claim of its flow.
	Start()
	Discard()
}

// Options configures a Node.
type Options struct {
	// Hello is sent once on each connection to a standby.
	Hello []byte
	// GetMark returns a number that travels with each batch and heartbeat.
	GetMark func() uint64
	// NewReplica is called for a session's first commit that reaches this proxy.
	NewReplica func(sessionID string) Replica
	// GetAvailability returns what the proxy accepts now.
	GetAvailability func() commit.Availability
	// RouteFlow returns once the switches send the flow of claim to this proxy, or have not answered.
	RouteFlow func(claim steer.Claim)
	// DialPeer connects to Node.ServePeer on another proxy. ctx applies only to the call.
	DialPeer func(ctx context.Context, address netip.AddrPort) (net.Conn, error)
	// DialPayloads does so for Node.ServePayloads.
	DialPayloads func(ctx context.Context, address netip.AddrPort) (net.Conn, error)
	DialArbiter  arbiter.DialFunc
}

// Peer is a proxy that can be a standby.
type Peer struct {
	Name    string
	Address netip.AddrPort
	// IsLocal marks one on the owner's machine, which is used only if no other is.
	IsLocal bool
}

// Settings may change at any time. Both lists are in the order of preference.
type Settings struct {
	Peers    []Peer
	Arbiters []commit.Candidate
	Timeouts commit.Timeouts
	// DisableTakeover replicates only the sessions that are about to be transferred.
	DisableTakeover bool
}
