// Package link carries decoy sessions from a proxy to an agent, and from an
// agent to a decoy host.
//
// An incarnation is what a client and a server know of each other. It has one
// connection at a time, and outlives it by a grace period. A connection is two
// sockets, the lanes, so that an upload never queues ahead of a keystroke. Each
// lane starts with hello and welcome. Its frames are, in little-endian order:
//
//	length u32 | type u8 | header (not in the handshake) | payload
//
// A leg is one decoy session. Its two ends are channels, which number their
// frames and keep each until the peer has read it. A frame can therefore take
// any path and be sent again, and it still takes effect once and in order:
//
//   - An agent routes a leg to a bundled host without keeping frames (route.go).
//   - On the agent's machine, a proxy's messages bypass it (shortcut.go).
//   - After a lost connection, both ends repeat their unread frames (client.go).
//   - Another client resumes a leg with a higher epoch, which fences the
//     previous owner (takeover.go).
package link

import (
	"encoding/binary"
	"fmt"

	jsonv1 "github.com/go-json-experiment/json/v1"
)

// Version is the version of the link protocol, of the message encoding, and of the types in the requests and views of package visit.
const Version = 6

// FrameType identifies the payload of a frame.
type FrameType uint8

// Frames without a header. Every version keeps the first two numbers.
const (
	frameHello       FrameType = iota + 1 // JSON hello
	frameWelcome                          // JSON hello
	frameDetach                           // JSON detachRequest
	frameDetachReply                      // JSON bool
)

// Frames that have no sequence number, because repeating one is harmless.
const (
	framePing FrameType = iota + 16
	framePong
	frameAcknowledge
	// frameResume asks the peer to repeat its unread frames.
	frameResume
	// frameResumedAll ends the legs that were not resumed on this connection.
	frameResumedAll
	// frameTakeOver is frameResume for a new epoch, and the reply to it.
	frameTakeOver
	// frameLease requests or confirms the leaseFlags in its one byte.
	frameLease
	// frameClose is a client's last frame of a leg, and frameReset a server's.
	// The latter has the reason as text. Before frameAccept it is a refusal.
	frameClose
	frameReset
)

// Frames that have a sequence number.
const (
	frameOpen    FrameType = iota + 32 // JSON OpenRequest
	frameAccept                        // encodeAccept
	frameMessage                       // protocol.AppendMessage
	frameEnd

	// The others belong to the control channel.
	frameDetachmentSignal // JSON detachmentSignal
	// FrameStatus carries a JSON Status from an agent to a proxy.
	FrameStatus
	// FrameRelease carries the JSON id of a slot that a decoy host must destroy.
	// A whole machine sends it back after the last FrameActivity of that slot.
	FrameRelease
	// FrameEgress carries a JSON event.Egress from a decoy host to its agent.
	FrameEgress
	// FrameUtilization carries the JSON Utilization of a decoy host to its agent.
	FrameUtilization
	// FrameActivity carries an event.Activity from a decoy host to its agent, encoded as in the capture log.
	FrameActivity
	// FrameRetainedSlots carries a JSON array of RetainedSlot from a decoy host to a new incarnation of its agent.
	// Another one follows an array of RetainedSlotBatchSize.
	FrameRetainedSlots
	// FrameSuspend carries the JSON id of an idle slot that a decoy host is to move to its disk,
	// until a session returns to it. The host sends it back if the slot stays in memory.
	FrameSuspend
	// FrameReport carries a Report from a decoy host to its agent.
	FrameReport
	// FrameReportAck carries the JSON ID of the latest Report that an agent has stored.
	// A host sends it to a new incarnation to ask for one.
	FrameReportAck
	// FrameReturnTTL carries the agent's return_ttl, as a JSON time.Duration, to a decoy host.
	FrameReturnTTL
	// FrameForceSuspend is FrameSuspend for a slot that must yield, even if its programs end.
	FrameForceSuspend
	// FrameGeneration carries a JSON RetainedSlot whose Generation has risen, to an agent that has sent FrameReturnTTL.
	FrameGeneration
	// FrameArchiveJob carries a JSON ArchiveJob from an agent to a proxy, which has sent it a null one to ask for jobs.
	FrameArchiveJob
	// FrameDecoys carries the JSON RunningDecoys of a decoy host to a new incarnation of its agent.
	FrameDecoys
)

// Flags in the type byte of a frame on a lane.
const (
	// deferredFlag tells that nobody waits for the frame or for its reply.
	deferredFlag FrameType = 0x80
	// claimedFlag repeats a claim, which then precedes the frame on any path.
	claimedFlag FrameType = 0x40
)

func (t FrameType) isSequenced() bool { return t >= frameOpen }

// MaxActivitySize bounds the payload of FrameActivity.
const MaxActivitySize = maxPayloadSize - channelHeaderSize - reportHeaderSize

// RawPayload is a value that Control sends as it is, and not as JSON.
type RawPayload []byte

// Frame is one unit of the link protocol.
type Frame struct {
	Type    FrameType
	Payload []byte
}

// Decode stores the JSON payload in value, if the frame has the expected type.
func (f Frame) Decode(expected FrameType, value any) error {
	if f.Type != expected {
		return newTypeError(f.Type)
	}
	if err := jsonv1.Unmarshal(f.Payload, value); err != nil {
		return fmt.Errorf("link frame of type %d: %w", f.Type, err)
	}
	return nil
}

func newTypeError(frameType FrameType) error {
	return fmt.Errorf("unexpected link frame type %d", frameType)
}

// controlID is the channel id of an incarnation's control channel.
const controlID = 0

// channelHeader starts each frame on a lane.
type channelHeader struct {
	// id is random, and equal on all hops of a routed leg.
	id       uint64
	epoch    uint32
	sequence uint32
	// readCount counts the peer's frames that the sender has read. It opens the
	// peer's window.
	readCount uint32
	// releasedCount counts those that no later owner will ask for either.
	releasedCount uint32
}

const channelHeaderSize = 24

func (h channelHeader) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, h.id)
	for _, field := range [...]uint32{h.epoch, h.sequence, h.readCount, h.releasedCount} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func decodeChannelHeader(encoded []byte) channelHeader {
	order := binary.LittleEndian
	return channelHeader{
		id: order.Uint64(encoded), epoch: order.Uint32(encoded[8:]), sequence: order.Uint32(encoded[12:]),
		readCount: order.Uint32(encoded[16:]), releasedCount: order.Uint32(encoded[20:]),
	}
}

// isBefore compares sequence numbers, which wrap around.
func isBefore(first, second uint32) bool { return int32(first-second) < 0 }

// laneFrame is a frame on a lane. The Payload of a received one is valid only
// until its handler returns.
type laneFrame struct {
	Frame
	channelHeader
	laneIndex             int
	isDeferred, isClaimed bool
}

// leaseFlags are the requests of Leg.Claim and Leg.Retain. None is ever withdrawn.
type leaseFlags uint8

const (
	leaseClaimed leaseFlags = 1 << iota
	leaseRetained
	leaseRecorded
)

func (f laneFrame) getLeaseFlags() leaseFlags {
	if len(f.Payload) != 1 {
		return 0
	}
	return leaseFlags(f.Payload[0])
}
