package proxy

import (
	"cmp"
	"context"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/proxy/pool"
	"decoysplice/internal/proxy/transcript"
)

const (
	// scriptTimeout bounds the wait for a last line, which may never have finished.
	scriptTimeout = 5 * time.Second
	// pendingReplyLimit exceeds the open exchanges of a session.
	pendingReplyLimit = 2048
)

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
	comparison := &copyComparison{protocolName: r.binding.Protocol, channels: map[uint32]*copiedChannel{}}
	go r.readReplyEnds(ctx, lease, comparison, replyEnds)
	err = r.scanTranscript(endOffset, func(offset int64, entry transcript.Entry) error {
		message, stopOffset := entry.Message, stopOffsets[entry.Message.Channel]
		if stopOffset > 0 && offset >= stopOffset {
			return nil
		}
		comparison.addEntry(entry, time.Since(r.binding.StartTime)-entry.Time)
		switch {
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
	if err == nil {
		err = finishScripts(lease, openScripts, replyEnds)
	}
	if err != nil {
		return err
	}
	return comparison.compareChannels(r.policy.NewVerifier())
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

func (r *relay) readReplyEnds(ctx context.Context, lease *pool.Lease, comparison *copyComparison, replyEnds chan<- error) {
	defer close(replyEnds)
	for ctx.Err() == nil {
		output, err := lease.Read()
		comparison.addActual(output)
		if err != nil || r.endsReply(output) {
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
