package standby

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/commit"
)

// Node is one proxy's part, as owner and as standby. It is safe for concurrent use.
type Node struct {
	ctx      context.Context
	options  Options
	arbiters *arbiter.Client
	// needsState is set if all sessions are replicated.
	needsState atomic.Bool
	// restoreTokens leaves CPU time to this proxy's own sessions during a takeover.
	restoreTokens chan struct{}
	// inbounds has each *inbound as a key.
	inbounds sync.Map
	// payloadStores maps the id of each payload connection to its *commit.PayloadStore.
	payloadStores sync.Map

	// mutex guards sender, its sessions and channels, and the fields below.
	mutex    sync.Mutex
	sender   *commit.Sender
	sessions map[*Session]struct{}
	peers    []Peer
	links    map[Peer]*peerLink
	// callbacks run at the next unlockAndNotify.
	callbacks []func()
	// isCommitting is set in Session.QueueCommit, which leaves its batch in dueOutbounds for SendCommits.
	isCommitting bool
	dueOutbounds []*outbound
}

// NewNode returns a node without peers, which runs until ctx ends.
func NewNode(ctx context.Context, options Options) *Node {
	n := &Node{ctx: ctx, options: options, arbiters: arbiter.NewClient(ctx, options.DialArbiter), sessions: map[*Session]struct{}{}, links: map[Peer]*peerLink{}}
	n.restoreTokens = make(chan struct{}, min(max(runtime.NumCPU()-1, 2), 8))
	n.sender = commit.NewSender(rand.Uint64(), func(name string, request commit.Message) { n.arbiters.Ask(name, request, n.handleReply) })
	go func() {
		warnings := rate.Sometimes{Interval: time.Minute}
		for ticks := time.Tick(commit.TickInterval); ctx.Err() == nil; <-ticks {
			n.SendCommits()
			n.mutex.Lock()
			n.sender.Tick()
			n.maintainLinksLocked()
			unprotectedCount := n.sender.CountUnprotected()
			if n.unlockAndNotify(); unprotectedCount > 0 {
				warnings.Do(func() {
					slog.Warn("sessions have no standby, and would end with this proxy", "session_count", unprotectedCount)
				})
			}
		}
	}()
	return n
}

// Configure replaces the settings.
func (n *Node) Configure(settings Settings) {
	n.mutex.Lock()
	defer n.unlockAndNotify()
	n.peers = settings.Peers
	n.sender.Configure(settings.Timeouts, settings.Arbiters)
	if needsState := !settings.DisableTakeover && len(settings.Peers) > 0; n.needsState.Swap(needsState) != needsState {
		for session := range n.sessions {
			go session.owner.HandleStandbyChange()
		}
	}
}

// CountProtected returns the number of sessions whose latest commit a standby could adopt now.
func (n *Node) CountProtected() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sender.CountProtected()
}

// CountUnprotected returns the number of sessions with a state that no standby has had for a second.
func (n *Node) CountUnprotected() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sender.CountUnprotected()
}

// HasAvailableStandby reports whether a connected proxy accepts sessions, as far as it has said.
func (n *Node) HasAvailableStandby() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sender.HasAvailableStandby()
}

func (n *Node) handleReply(arbiterName string, reply commit.Message) {
	n.mutex.Lock()
	defer n.unlockAndNotify()
	n.sender.HandleReply(arbiterName, reply)
}

func (n *Node) unlockAndNotify() {
	callbacks := n.callbacks
	n.callbacks = nil
	n.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// SendCommits sends the queued commits, in one batch for each standby. It does not block or call back.
func (n *Node) SendCommits() {
	n.mutex.Lock()
	for len(n.dueOutbounds) > 0 {
		last := len(n.dueOutbounds) - 1
		o := n.dueOutbounds[last]
		n.dueOutbounds = slices.Delete(n.dueOutbounds, last, last+1)
		o.unlockAndSend()
		n.mutex.Lock()
	}
	n.mutex.Unlock()
}

func (n *Node) startGrace() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sender.StartGrace()
}
