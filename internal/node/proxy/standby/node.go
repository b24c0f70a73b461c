package standby

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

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

	// mutex guards sender, its sessions and channels, and the fields below.
	mutex    sync.Mutex
	sender   *commit.Sender
	sessions map[*Session]struct{}
	peers    []Peer
	links    map[Peer]*peerLink
	// callbacks run at the next unlockAndNotify.
	callbacks []func()
	// isCommitting is set in Session.Commit, whose caller sends the batch of dueOutbound itself.
	isCommitting bool
	dueOutbound  *outbound
}

// NewNode returns a node without peers, which runs until ctx ends.
func NewNode(ctx context.Context, options Options) *Node {
	n := &Node{ctx: ctx, options: options, arbiters: arbiter.NewClient(ctx, options.DialArbiter), sessions: map[*Session]struct{}{}, links: map[Peer]*peerLink{}}
	n.restoreTokens = make(chan struct{}, min(max(runtime.NumCPU()-1, 2), 8))
	n.sender = commit.NewSender(rand.Uint64(), func(name string, request commit.Message) { n.arbiters.Ask(name, request, n.handleReply) })
	go func() {
		for ticks := time.Tick(commit.TickInterval); ctx.Err() == nil; <-ticks {
			n.mutex.Lock()
			n.sender.Tick()
			n.maintainLinksLocked()
			n.unlockAndNotify()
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

// unlockAndSend ends a commit. It sends a small batch without waiting, which saves the wakeup of a goroutine.
func (n *Node) unlockAndSend() {
	o := n.dueOutbound
	if n.isCommitting, n.dueOutbound = false, nil; o == nil {
		n.mutex.Unlock()
		return
	}
	if o.channel.GetBatchSize() > inlineBatchSize || !o.writeMutex.TryLock() {
		n.mutex.Unlock()
		o.wakeWriter()
		return
	}
	defer o.writeMutex.Unlock()
	isIdle := len(o.unsent) == 0
	if isIdle {
		o.takeBatchLocked()
	}
	n.mutex.Unlock()
	if !isIdle || !o.trySendBatch() {
		o.wakeWriter()
	}
}

func (n *Node) startGrace() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sender.StartGrace()
}
