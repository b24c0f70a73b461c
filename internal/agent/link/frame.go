// Package link carries decoy sessions from a proxy to an agent, and from an
// agent to a decoy host.
//
// A client keeps one control connection to a server, with heartbeats in both
// directions. The lifetime of that connection is an incarnation. When it ends,
// both sides close all of its connections, and the server refuses new ones.
//
// Every connection starts with hello and welcome, and is a sequence of frames in
// little-endian order:
//
//	payload length u32 | type u8 | payload
//
// A decoy session (a leg) is: open; refuse, or accept followed by messages and
// one end in each direction. Closing it without end reports a failure.
//
// Legs are channels on two shared connections, the lanes, so that a leg needs no
// handshake and one system call serves many. There, a payload starts with:
//
//	channel id u64 | sequence number u32
//
// Each channel has a window in each direction. Only a leg that may be detached
// has a connection to itself.
package link

import (
	"encoding/json"
	"fmt"
)

// Version is the version of the link protocol and of the message encoding.
const Version = 2

// FrameType identifies the payload of a frame. Never renumber one.
type FrameType uint8

const (
	frameHello     FrameType = iota + 1 // JSON hello
	frameWelcome                        // JSON hello
	frameHeartbeat                      // empty
	frameOpen                           // JSON OpenRequest
	frameAccept                         // empty
	frameRefuse                         // the reason, as text
	frameMessage                        // protocol.AppendMessage
	frameClaim                          // empty
	frameRetain                         // empty
	frameEnd                            // empty

	// FrameStatus carries a JSON Status from an agent to a proxy.
	FrameStatus
	// FrameRelease carries the JSON id of a slot that a decoy host must destroy.
	FrameRelease
	// FrameEgress carries a JSON event.Egress from a decoy host to its agent.
	FrameEgress

	frameDetach           // JSON detachRequest
	frameDetachmentSignal // JSON detachmentSignal

	frameCredit // the cost of the frames that were read, as u32; not numbered
	frameReset  // empty
)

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
	if err := json.Unmarshal(f.Payload, value); err != nil {
		return fmt.Errorf("link frame of type %d: %w", f.Type, err)
	}
	return nil
}

func newTypeError(frameType FrameType) error {
	return fmt.Errorf("unexpected link frame type %d", frameType)
}

type hello struct {
	Version int `json:"version"`
	// Incarnation is a secret that the server chooses. It is empty in the
	// hello of a control connection.
	Incarnation string `json:"incarnation,omitempty"`
	// Lane is the index of a shared connection.
	Lane *int `json:"lane,omitempty"`
}

func encodeHello(greeting hello) []byte {
	greeting.Version = Version
	payload, _ := json.Marshal(greeting) // cannot fail for this type
	return payload
}

func readHello(connection *stream, expected FrameType) (hello, error) {
	var greeting hello
	frame, err := connection.readFrame()
	if err != nil {
		return greeting, err
	}
	if err := frame.Decode(expected, &greeting); err != nil {
		return greeting, err
	}
	if greeting.Version != Version {
		return greeting, fmt.Errorf("peer has link version %d, expected %d", greeting.Version, Version)
	}
	return greeting, nil
}
