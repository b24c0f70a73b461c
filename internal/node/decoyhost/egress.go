package decoyhost

import (
	"encoding/json"
	"os"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/egress"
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

// queueEvent attributes attempt. While the agent does not read, it is only counted.
func (h *Host) queueEvent(decoyName string, attempt event.Egress) {
	h.eventLimiter.Report(h.attributeEvent(decoyName, attempt))
}

func (h *Host) attributeEvent(decoyName string, attempt event.Egress) event.Egress {
	attempt.Decoy = decoyName
	if latest, ok := h.latestSessions.Load(attempt.SessionID); ok {
		attempt.SessionID = latest.(string)
	}
	attempt.Replay = h.replays.IsReplay(attempt)
	return attempt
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
	replay     *egress.ReplayLeg
	markLatest func()
}

func (a *agentHandler) attributeEgress(conn protocol.Conn, request link.OpenRequest) protocol.Conn {
	sessionID := request.Binding.SessionID
	return attributedConn{Conn: conn, replay: a.host.replays.OpenLeg(request.Decoy, sessionID), markLatest: func() {
		if slot := a.findSlot(request.SlotID); slot != nil {
			// Only a slot that has had a second session has an entry.
			latest, _ := a.host.latestSessions.Load(slot.firstSessionID)
			a.host.latestSessions.CompareAndSwap(slot.firstSessionID, latest, sessionID)
		}
	}}
}

func (c attributedConn) Write(inputs ...protocol.Message) error {
	c.replay.ObserveInputs(inputs)
	if egress.HasCommand(inputs) {
		c.markLatest()
	}
	return c.Conn.Write(inputs...)
}

func (c attributedConn) Close() error {
	c.replay.Close()
	return c.Conn.Close()
}

func encodeEvent(attempt event.Egress) link.Frame {
	payload, _ := json.Marshal(attempt) // It cannot fail for this type.
	return link.Frame{Type: link.FrameEgress, Payload: payload}
}
