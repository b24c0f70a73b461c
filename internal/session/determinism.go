package session

import (
	"cmp"
	"maps"

	"decoysplice/internal/protocol"
)

// determinismScan is the result for the transcript before offset.
type determinismScan struct {
	offset int64
	order  writeOrder
	// command is the latest that an output has named.
	command                   string
	hasShownTime, isUncertain bool
}

// scanDeterminism also reports whether the open transaction has shown its time. It judges each answered input once.
func (lf *legFailures) scanDeterminism() (isDeterministic, hasShownTime bool) {
	if lf.answeredScan.order == nil {
		lf.answeredScan.order = writeOrder{}
	}
	lf.extendScan(&lf.answeredScan, lf.repliedOffset)
	whole := lf.answeredScan
	whole.order = whole.order.clone()
	lf.extendScan(&whole, lf.options.Transcript.Size())
	return !whole.isUncertain, whole.hasShownTime
}

func (lf *legFailures) extendScan(scan *determinismScan, endOffset int64) {
	scan.isUncertain = scan.isUncertain || !lf.scanTranscript(scan.offset, endOffset, func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		scan.order.trackExchanges(direction, message)
		if direction == protocol.Output {
			scan.hasShownTime = lf.semantics.TrackTransactionTime(scan.hasShownTime, message)
			if lf.isChannelEnd(message) {
				delete(scan.order, message.Channel)
			}
			scan.command = cmp.Or(message.Command, scan.command)
			return !lf.semantics.IsInterruption(message) || lf.isReadOnlyCommand(scan.command)
		}
		// An input that no reply has followed need not have run yet, but a script's line needs no reply.
		isAnswered := offset < lf.repliedOffset
		isOrdered := !isAnswered && !message.Has(protocol.Continue) || lf.semantics.IsReadOnly(message) || scan.order.addWrite(message.Channel, lf.semantics.ListPaths(message))
		return isOrdered && (!isAnswered || lf.semantics.IsDeterministic(message))
	})
	scan.offset = endOffset
}

func (o writeOrder) clone() writeOrder {
	cloned := make(writeOrder, len(o))
	for number, c := range o {
		cloned[number] = &channelWrites{
			openCount: c.openCount, isWriting: c.isWriting, names: maps.Clone(c.names), ancestors: maps.Clone(c.ancestors), conflicts: maps.Clone(c.conflicts),
		}
	}
	return cloned
}
