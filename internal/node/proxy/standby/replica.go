package standby

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/cluster/commit"
	"decoysplice/internal/dataplane/steer"
)

var restoreWarnings = rate.Sometimes{First: 3, Interval: time.Second}

// replica implements commit.ReplicaEffects.
type replica struct {
	Replica
	inbound *inbound
	// prepared is set from Prepare until its end. It delivers nil after a failure.
	prepared chan Restored
}

func (r *replica) restoreSession(adoption commit.Adoption) Restored {
	cause := CauseTakeover
	if adoption.IsTransfer {
		cause = CauseDrain
	}
	restored, err := r.Restore(Adoption{
		State: adoption.State, Attachments: adoption.Attachments, Epoch: adoption.Epoch,
		FormerOwner: r.inbound.ownerName, Hello: r.inbound.hello, Mark: r.inbound.mark.Load(), Cause: cause,
	})
	if err != nil {
		restoreWarnings.Do(func() {
			slog.Warn("cannot restore a session of another proxy", "proxy", r.inbound.ownerName, "cause", cause, "error", err)
		})
		return nil
	}
	return restored
}

func (r *replica) Prepare(offer uint64, adoption commit.Adoption) {
	in, prepared := r.inbound, make(chan Restored, 1)
	r.prepared = prepared
	go func() {
		var restored Restored
		if in.node.options.GetAvailability() == commit.AcceptsTransfers {
			restored = r.restoreSession(adoption)
		}
		prepared <- restored
		in.callReceiver(func() { in.receiver.AnswerOffer(offer, restored != nil) })
	}()
}

func (r *replica) Cancel() {
	if restored := <-r.prepared; restored != nil {
		restored.Discard()
	}
	r.prepared = nil
}

func (r *replica) Adopt(adoption commit.Adoption, finish func()) {
	node := r.inbound.node
	isTakeover := !adoption.IsTransfer
	go func() {
		var restored Restored
		defer r.inbound.callReceiver(func() {
			if finish(); isTakeover {
				r.inbound.countTakeover(restored != nil)
			}
		})
		if r.prepared != nil {
			restored = <-r.prepared
		}
		if restored == nil {
			node.startGrace()
			adoption.IsTransfer = false
			node.restoreTokens <- struct{}{}
			restored = r.restoreSession(adoption)
			<-node.restoreTokens
		}
		if restored == nil {
			r.Discard()
			return
		}
		node.options.RouteFlow(steer.Claim{Flow: restored.GetFlow(), Epoch: adoption.Epoch})
		restored.Start()
	}()
}
