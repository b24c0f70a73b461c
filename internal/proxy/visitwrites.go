package proxy

import (
	"cmp"
	"context"
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/proxy/pool"
	"decoysplice/internal/proxy/transcript"
)

const (
	// copyLegNumber is above the number of any leg of the state machine.
	copyLegNumber = 1 << 20
	// scriptTimeout bounds the wait for a last line, which may never have finished.
	scriptTimeout = 5 * time.Second
	// pendingReplyLimit exceeds the open exchanges of a session.
	pendingReplyLimit = 2048
)

// copyWrites gives the visit a slot with the writes of a cheap session that no
// follower has reproduced. It repeats the first endOffset bytes of the transcript
// without verification, so this slot never answers the session itself.
func (r *relay) copyWrites(endOffset int64) {
	defer r.recoverPanic()
	defer r.visit.member.Release()
	ctx, cancel := context.WithTimeout(context.Background(), r.settings.deployment.Sessions.LeaseGracePeriod+scriptTimeout)
	defer cancel()
	request := pool.Request{Tier: protocol.Full, Binding: r.binding, Speculative: true, HasWrites: true, EncodeHostKeys: r.encodeHostKeys}
	retry, err := backoff.Backoff{Minimum: 50 * time.Millisecond, Maximum: 2 * time.Second}, pool.ErrUnavailable
	for r.server.decoys.HasCandidates(request) && ctx.Err() == nil {
		request.Binding.Leg = copyLegNumber + int(r.visit.copyCount.Add(1))
		err = r.copyToNewSlot(ctx, request, endOffset)
		if err == nil {
			return
		}
		sleep.For(ctx, retry.RecordFailure())
	}
	r.Record(event.Refusal{Request: "visit", Detail: "the session's writes were not saved: " + err.Error()})
}

func (r *relay) copyToNewSlot(ctx context.Context, request pool.Request, endOffset int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lease, err := r.server.decoys.Open(ctx, request)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { lease.Close() })
	lease.Claim(func() {})
	if err := r.repeatInputs(ctx, lease, endOffset); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.publishSlotLocked(lease, request.Binding.Leg)
	return nil
}

// findStopOffsets returns the offset of each channel's first command that failed
// for want of a full machine. That command must have no effect.
func (r *relay) findStopOffsets(endOffset int64) (map[uint32]int64, error) {
	submitOffsets, stopOffsets := map[uint32]int64{}, map[uint32]int64{}
	return stopOffsets, r.scanTranscript(endOffset, func(offset int64, entry transcript.Entry) error {
		switch channel := entry.Message.Channel; {
		case stopOffsets[channel] > 0:
		case entry.Message.Has(protocol.Submit):
			submitOffsets[channel] = offset
		case entry.Message.IsRefusal():
			stopOffsets[channel] = submitOffsets[channel]
		}
		return nil
	})
}

// repeatInputs sends each input once the replies before it have ended.
func (r *relay) repeatInputs(ctx context.Context, lease *pool.Lease, endOffset int64) error {
	stopOffsets, err := r.findStopOffsets(endOffset)
	if err != nil {
		return err
	}
	replyEnds, openScripts := make(chan error, pendingReplyLimit), map[uint32]bool{}
	go r.readReplyEnds(ctx, lease, replyEnds)
	err = r.scanTranscript(endOffset, func(offset int64, entry transcript.Entry) error {
		switch message, stopOffset := entry.Message, stopOffsets[entry.Message.Channel]; {
		case stopOffset > 0 && offset >= stopOffset:
		case entry.Direction == protocol.Input:
			if r.binding.Protocol == "ssh" && message.Has(protocol.Submit) && message.Has(protocol.Continue) {
				openScripts[message.Channel] = true
			}
			message.Flags &^= protocol.Script
			return lease.Write(message)
		case r.endsReply(message):
			delete(openScripts, message.Channel)
			return cmp.Or(<-replyEnds, ctx.Err())
		}
		return nil
	})
	if err != nil {
		return err
	}
	return finishScripts(lease, openScripts, replyEnds)
}

// finishScripts ends the stdin of shells, whose lines have no reply end of their own.
func finishScripts(lease *pool.Lease, channels map[uint32]bool, replyEnds <-chan error) (err error) {
	const endsPerChannel = 2 // the EOF and the close
	for channel := range channels {
		err = cmp.Or(err, lease.Write(protocol.Message{Channel: channel, Kind: shell.KindEOF, Flags: protocol.Continue}))
	}
	timeout := time.After(scriptTimeout)
	for range endsPerChannel * len(channels) {
		select {
		case readErr := <-replyEnds:
			err = cmp.Or(err, readErr)
		case <-timeout:
			return err
		}
	}
	return err
}

// endsReply includes the EOF of an SSH channel, to which a client reacts with a close.
func (r *relay) endsReply(output protocol.Message) bool {
	isScriptBoundary := output.Has(protocol.Script) && output.Channel != 0
	return output.Has(protocol.End) && !isScriptBoundary || r.binding.Protocol == "ssh" && output.Kind == shell.KindEOF
}

func (r *relay) readReplyEnds(ctx context.Context, lease *pool.Lease, replyEnds chan<- error) {
	defer close(replyEnds)
	for ctx.Err() == nil {
		if output, err := lease.Read(); err != nil || r.endsReply(output) {
			select {
			case replyEnds <- err:
			case <-ctx.Done():
			}
		}
	}
}

// scanTranscript calls handle without the relay's mutex.
func (r *relay) scanTranscript(endOffset int64, handle func(offset int64, entry transcript.Entry) error) error {
	for offset := int64(0); offset < endOffset; {
		r.mutex.Lock()
		entry, nextOffset, err := r.transcript.Read(offset)
		entry.Message.Data = slices.Clone(entry.Message.Data) // It may be recycled.
		r.mutex.Unlock()
		if err == nil {
			err = handle(offset, entry)
		}
		if err != nil {
			return err
		}
		offset = nextOffset
	}
	return nil
}

// waitForCopies follows the last step of the machine, which may still hold the mutex.
func (r *relay) waitForCopies() {
	r.step(func(time.Duration) {})
	r.visit.copiers.Wait()
}
