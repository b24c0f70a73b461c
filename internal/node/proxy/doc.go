// Package proxy terminates attackers' connections and performs the effects of
// each session's state machine. It stores nothing, except as a witness of visits.
//
// server.serveConnection admits a connection, and connection.runSession has its
// adapter finish the handshake. Each exchange then passes these stages:
//
//  1. The session's goroutine reads through capturedConn, which logs the wire
//     bytes, and the adapter parses them (relay.readAttacker).
//  2. The message is appended to the log, which raises the write barrier, and is
//     reported to the machine without waiting for the sync (relay.submitLoggedInput).
//  3. The machine's effects write it to the primary's lease, queue it in that leg's outbox, or
//     withhold it until a commit (relay.sendInputLocked). Followers get it from the transcript.
//  4. A worker reads the decoy's output and reports it (relay.readLeg).
//  5. The machine releases the output after its vote, hold, commit and paced time.
//     It is logged, and queued in the attacker's outbox (effects.Deliver).
//  6. The outbox's writer has the adapter encode it into the sendQueue, and makes a commit.
//  7. A worker writes it to the socket once the standby has confirmed that, and the
//     barrier is durable on two machines (relay.sendReleased).
//
// Each event of a session, timers included, is one step under relay.mutex. No
// step waits for the network, but events wait while a transfer's outcome is
// unknown (ownerInDoubt). The lock order is:
//
//  1. relay.mutex
//  2. An adapter's mutex (FlowController.Consume, a checkpoint), or a lease's
//  3. The mutex of the gate.Conn
//  4. The mutexes of the sendQueue, the standby.Node, the capture writer, the pool, pacing, the forecast and timers
//
// Callbacks of the log, of the standby and of leases step in a new goroutine.
//
// The visit*.go files share a machine among connections. commit.go, checkpoint.go and legstate.go
// keep a session's standby current, and transfer.go and adoption.go move the session there.
package proxy
