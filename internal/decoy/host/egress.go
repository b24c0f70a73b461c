package host

import (
	"context"
	"os"

	"decoysplice/internal/agent/contain"
	"decoysplice/internal/agent/link"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/protocol/event"
)

// SlotNetwork is the full.Network that passes each slot's attempts to the
// function.
type SlotNetwork func(event.Egress)

// Attach implements full.Network.
func (record SlotNetwork) Attach(namespace *os.File) (full.Attachment, error) {
	slot, err := contain.AttachSlot(namespace, record)
	if err != nil {
		return nil, err
	}
	return slot, nil
}

// queueEvent drops the event if the agent has stopped reading.
func (h *Host) queueEvent(decoyName string, attempt event.Egress) {
	attempt.Decoy = decoyName
	if latest, ok := h.latestSessions.Load(attempt.SessionID); ok {
		attempt.SessionID = latest.(string)
	}
	select {
	case h.events <- attempt:
	default:
	}
}

func (h *Host) sendEvents(ctx context.Context, control *link.Control) {
	for {
		select {
		case attempt := <-h.events:
			control.Send(link.FrameEgress, attempt)
		case <-ctx.Done():
			return
		}
	}
}
