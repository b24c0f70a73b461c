package host

import (
	"context"
	"os"

	"decoysplice/internal/dataplane/contain"
	"decoysplice/internal/event"
	"decoysplice/internal/link"
	"decoysplice/internal/machine"
)

// slotNetwork implements machine.Network for one full machine.
type slotNetwork struct {
	host      *Host
	decoyName string
}

func (n slotNetwork) Attach(namespace *os.File) (machine.Attachment, error) {
	slot, err := contain.AttachSlot(namespace, n.queueEvent)
	if err != nil {
		return nil, err
	}
	return slot, nil
}

// queueEvent drops the event if the agent has stopped reading.
func (n slotNetwork) queueEvent(attempt event.Egress) {
	attempt.Decoy = n.decoyName
	if latest, ok := n.host.latestSessions.Load(attempt.SessionID); ok {
		attempt.SessionID = latest.(string)
	}
	select {
	case n.host.events <- attempt:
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
