// Package commit decides which proxy owns a session. It has no socket, goroutine or clock,
// so a seeded simulation drives it too. Only PayloadStore is safe for concurrent use.
//
// A proxy's Sender replicates each session over one ordered channel to the Receiver of a
// standby. During a term of that channel, a commit is confirmed only by the standby's
// acknowledgement. A term can end in two ways, which exclude each other:
//
//   - The owner releases the standby, and confirms commits without it until the next term.
//   - The standby takes the sessions over, and acknowledges nothing more.
//
// Large records reach the standby on a second connection, ahead of the batch that applies them.
//
// A ballot among the term's arbiters selects one. Arbiters are contacted for nothing else but
// the transfer of a single session, which has a ballot of its own.
//
// Time passes in ticks, so a process that was itself paused does not blame its peers.
// Safety depends on no timeout.
package commit

import "time"

// TickInterval is the period of Sender.Tick and Receiver.Tick.
const TickInterval = 25 * time.Millisecond

const (
	heartbeatInterval = 2 * TickInterval
	// requestInterval is the period at which unanswered requests to arbiters are repeated.
	requestInterval = 4 * TickInterval
)

// Timeouts are the failure detectors' settings. Both grow with the typical delay of a channel.
type Timeouts struct {
	// Release is how long an owner waits for the next acknowledgement.
	Release time.Duration
	// Takeover is how long its standbys wait for a batch.
	Takeover time.Duration
}
