package decoyhost

import (
	"encoding/json"
	"os"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/egress"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// SlotNetwork is the full.Network of contained slots.
type SlotNetwork struct {
	// SinkholeDirectory is as in sinkhole.Options.
	SinkholeDirectory string
	// Record receives each slot's attempts.
	Record func(event.Egress)
}

// Attach implements full.Network.
func (n SlotNetwork) Attach(namespace *os.File) (full.Attachment, error) {
	slot, err := contain.AttachSlot(namespace, n.SinkholeDirectory, n.Record)
	if err != nil {
		return nil, err
	}
	return slot, nil
}

// slotKey identifies a slot by the connection that acquired it, as its network does.
type slotKey struct {
	sessionID string
	leg       int
}

// queueEvent attributes attempt, which names the slotKey of its slot. While the agent does not read, it is only counted.
func (h *Host) queueEvent(decoyName string, attempt event.Egress) {
	attempt.Decoy = decoyName
	if latest, found := h.latestLegs.Load(slotKey{attempt.SessionID, attempt.Cause.Leg}); found {
		attempt = latest.(*egress.Leg).AttributeAttempt(attempt)
	}
	h.eventLimiter.Report(attempt)
}

func (h *Host) offerEvent(attempt event.Egress) (isQueued bool) {
	attempt.Detail = exactjson.EncodeText(attempt.Detail)
	select {
	case h.events <- attempt:
		return true
	default:
		return false
	}
}

// attributedConn is a session on a full machine. The connections of a visit share a
// slot, whose egress belongs to the one that sent the latest command.
type attributedConn struct {
	protocol.Conn
	leg        *egress.Leg
	markLatest func()
}

func (a *agentHandler) attributeEgress(conn protocol.Conn, request link.OpenRequest) protocol.Conn {
	slot, leg, legs := a.findSlot(request.SlotID), egress.NewLeg(request.Binding), &a.host.latestLegs
	if slot == nil {
		return conn
	}
	legs.Store(slot.egressKey, leg)
	return attributedConn{Conn: conn, leg: leg, markLatest: func() {
		if latest, found := legs.Load(slot.egressKey); found { // A released slot has no entry.
			legs.CompareAndSwap(slot.egressKey, latest, leg)
		}
	}}
}

func (c attributedConn) Write(inputs ...protocol.Message) error {
	c.leg.ObserveInputs(inputs)
	if egress.HasCommand(inputs) {
		c.markLatest()
	}
	return c.Conn.Write(inputs...)
}

// openEmulator starts a session whose forwarded connections are reported like a slot's.
func (h *Host) openEmulator(decoyName string, emulator decoy.Emulator, binding protocol.Binding) (protocol.Conn, error) {
	forwarding, canForward := emulator.(decoy.ForwardingEmulator)
	if !canForward {
		return emulator.Open(binding)
	}
	leg := egress.NewLeg(binding)
	return forwarding.OpenWithSinkhole(binding, decoy.Sinkhole{
		Directory: h.sinkholeDirectory, ObserveInput: func(input protocol.Message) { leg.ObserveInputs([]protocol.Message{input}) },
		Report: func(protocolName, destination, detail string) {
			h.eventLimiter.Report(leg.AttributeAttempt(event.Egress{
				Decoy: decoyName, Action: egress.Sinkholed, Protocol: protocolName, Destination: destination, Detail: detail,
			}))
		},
	})
}

func encodeEvent(attempt event.Egress) link.Frame {
	payload, _ := json.Marshal(attempt) // It cannot fail for this type.
	return link.Frame{Type: link.FrameEgress, Payload: payload}
}
