package agent

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"

	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/spool"
)

// reportReceiver acknowledges one host's reports once their events are stored. It stores the
// latest ID in the same transaction, so that no event is lost or repeated after a crash.
type reportReceiver struct {
	// spool is as in Options.
	spool    *spool.Spool
	key      string
	latestID atomic.Uint64
	isAckDue atomic.Bool
	ackMutex sync.Mutex
}

func newReportReceiver(events *spool.Spool, hostName string) *reportReceiver {
	r := &reportReceiver{spool: events, key: "report/" + hostName}
	if events != nil {
		id, _ := strconv.ParseUint(events.GetValue(r.key), 10, 64) // A new host has none.
		r.latestID.Store(id)
	}
	return r
}

func (r *reportReceiver) receiveReport(payload []byte, handle func(link.Frame) error) error {
	report, err := link.DecodeReport(payload)
	if err != nil {
		return err
	}
	// An invalid report ends the incarnation, and must not end the next one too.
	defer r.latestID.Store(report.ID)
	if r.spool == nil {
		return handle(report.Frame)
	}
	r.spool.RunAtomically(func() {
		err = handle(report.Frame)
		r.spool.SetValue(r.key, strconv.FormatUint(report.ID, 10))
	})
	return err
}

// acknowledgeReports does not block.
func (r *reportReceiver) acknowledgeReports(getClient func() *link.Client) {
	if r.isAckDue.Swap(true) {
		return
	}
	go func() {
		r.ackMutex.Lock()
		defer r.ackMutex.Unlock()
		r.isAckDue.Store(false)
		// In this order, an incarnation's first acknowledgement covers all of the earlier ones' reports.
		client := getClient()
		id := r.latestID.Load()
		if client != nil && (r.spool == nil || r.spool.WaitStored(context.Background()) == nil) {
			client.Send(link.FrameReportAck, id)
		}
	}()
}
