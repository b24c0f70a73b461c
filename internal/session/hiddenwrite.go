package session

import (
	"encoding/binary"
	"slices"

	"decoysplice/internal/protocol"
)

// A third-party cheap decoy emits no deltas, so a write pins the visit to it. The visit's log then
// gets the transcripts of its connections instead. They store no data: they only let a later
// connection be handed off, if the connections did not overlap and every reply matches.

// excerptSizeLimit bounds the part of a transcript that one entry of the log has.
const excerptSizeLimit = protocol.MaxDataSize / 2

// hiddenWriteState is a session's part in a visit that is pinned.
type hiddenWriteState struct {
	// isSet is set by the first write, and isUnlogged once the log lacks one.
	isSet, isUnlogged bool
	// hasSentWrite is set before the first write has a reply.
	hasSentWrite bool
	// loggedOffset is the offset up to which the log has the transcript.
	loggedOffset int64
}

// ExcerptEntry is a message of an earlier connection.
type ExcerptEntry struct {
	Direction protocol.Direction
	Message   protocol.Message
}

// DecodeExcerpt returns the entries in the Payload of a delta that a session has appended for its hidden writes.
func DecodeExcerpt(payload []byte) (entries []ExcerptEntry, _ error) {
	for len(payload) > 0 {
		length, prefixSize := binary.Uvarint(payload[1:])
		if prefixSize <= 0 || length > uint64(len(payload)-1-prefixSize) {
			return nil, protocol.ErrMalformed
		}
		message, err := protocol.DecodeMessage(payload[1+prefixSize:][:length])
		if err != nil {
			return nil, err
		}
		entries, payload = append(entries, ExcerptEntry{protocol.Direction(payload[0]), message}), payload[1+prefixSize+int(length):]
	}
	return entries, nil
}

func appendExcerptEntry(excerpt []byte, direction protocol.Direction, message protocol.Message) []byte {
	return protocol.AppendMessage(binary.AppendUvarint(append(excerpt, byte(direction)), uint64(protocol.ComputeEncodedSize(message))), message)
}

// observeExcerpts replaces applyLogEntries for a visit whose log has transcripts. The caller replays those in each new slot.
func (vk *visitKeeper) observeExcerpts() {
	status := vk.visit.status
	if !status.HasHiddenWrites {
		return
	}
	if vk.pinCause == "" && (status.HasUnloggedWrites || vk.log.version < status.Version && vk.primary != nil && vk.primary.hasInput) {
		vk.pinSession("only its decoy has the writes of the visit's other connections")
	}
	if vk.log.version < status.Version {
		vk.log.version = status.Version
		vk.releaseFollowers((*leg).isFollower)
	}
}

// observeHiddenWrite is given each input of a cheap primary, and its exchange or nil.
func (vk *visitKeeper) observeHiddenWrite(x *exchange, input protocol.Message) {
	if !vk.options.Retention || !vk.pool.IsExternal(vk.primary.decoy) {
		return
	}
	h := &vk.visit.hidden
	if vk.semantics.IsReadOnly(input) && !vk.semantics.MayHideWrite(input, h.hasSentWrite || vk.visit.status.HasHiddenWrites) {
		return
	}
	if h.hasSentWrite = true; x != nil {
		x.hasHiddenWrite = true
	}
	if input.Kind == protocol.KindRaw || x == nil { // It has no reply whose end would confirm it.
		h.isSet, h.isUnlogged = true, true
	}
}

// admitHiddenWrite reports whether the visit is pinned to the primary, and the log can take the next output of x.
func (vk *visitKeeper) admitHiddenWrite(x *exchange, output protocol.Message) bool {
	v, h := &vk.visit, &vk.visit.hidden
	if x.confirmsHiddenWrite(output) {
		if v.isStale {
			vk.resolveStaleWrite()
			return false
		}
		size := uint64(vk.options.Transcript.Size()-h.loggedOffset) + uint64(protocol.ComputeEncodedSize(output)+len(x.command))
		hasDeltas := vk.log.accepted.count > 0 || vk.log.hasForeignDeltas
		h.isUnlogged = h.isUnlogged || vk.pinCause != "" || hasDeltas || size > min(excerptSizeLimit, v.status.RemainingSize)
		v.hasWritten, h.isSet = true, true
		if !h.isUnlogged && (!vk.acquireToken() || !vk.log.isCurrent(v.status.Version)) {
			return false
		}
	}
	return !h.isSet || v.isStale || vk.options.Visit.PinDecoy(vk.primary.decoy, !h.isUnlogged)
}

func (x *exchange) confirmsHiddenWrite(output protocol.Message) bool {
	return x.hasHiddenWrite && !x.isEcho(output) && x.vote == nil
}

// logHiddenWrite is given each delivered output, once the transcript has it.
func (vk *visitKeeper) logHiddenWrite(x *exchange, output protocol.Message) {
	h := &vk.visit.hidden
	if vk.tier == protocol.Full || !x.confirmsHiddenWrite(output) || h.isUnlogged {
		return
	}
	var excerpt []byte
	isComplete := vk.pinCause == "" && vk.scanTranscript(h.loggedOffset, vk.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		excerpt = appendExcerptEntry(excerpt, direction, message)
		return true
	})
	if !isComplete {
		vk.closer.markUnlogged()
		return
	}
	h.loggedOffset = vk.options.Transcript.Size()
	vk.log.version++
	vk.options.Visit.AppendExcerpt(vk.log.version, excerpt)
}

// logLastReads runs at the close. A read shows what a replay of the writes alone may not repeat, such as an expiry.
// Overlapping connections log none, since an entry between those of a writer would prevent its handoff.
func (cl *closer) logLastReads() {
	h, status := &cl.visit.hidden, cl.visit.status
	if !h.isSet && !status.HasHiddenWrites || h.isUnlogged || status.HasUnloggedWrites || status.IsSplit || cl.pinCause != "" ||
		cl.primary == nil || !cl.HoldsToken() || !cl.hasConfirmedToken() || cl.log.version < status.Version {
		return
	}
	// The excerpt ends with the last reply to a command at which no other reply is unfinished.
	var excerpt []byte
	length, hasCommand, unfinished := 0, false, map[uint32]bool{}
	cl.scanTranscript(h.loggedOffset, cl.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		if excerpt = appendExcerptEntry(excerpt, direction, message); uint64(len(excerpt)) > min(excerptSizeLimit, status.RemainingSize) {
			return false
		}
		switch {
		case direction == protocol.Input:
			hasCommand = hasCommand || message.Has(protocol.Submit)
		case !message.Has(protocol.End):
			unfinished[message.Channel] = true
		default:
			if delete(unfinished, message.Channel); hasCommand && len(unfinished) == 0 {
				length = len(excerpt)
			}
		}
		return true
	})
	if length > 0 {
		cl.log.version++
		cl.options.Visit.AppendExcerpt(cl.log.version, excerpt[:length])
	}
}

// abandonHiddenWrites runs at the close. A write without a reply may still have taken effect.
func (cl *closer) abandonHiddenWrites() {
	isUnlogged := cl.visit.hidden.isUnlogged || slices.ContainsFunc(cl.exchanges, func(x *exchange) bool { return x.hasHiddenWrite })
	if cl.tier == protocol.Cheap && cl.primary != nil && !cl.visit.isStale && isUnlogged {
		cl.markUnlogged()
	}
}

func (cl *closer) markUnlogged() {
	cl.visit.hidden.isSet, cl.visit.hidden.isUnlogged = true, true
	cl.options.Visit.PinDecoy(cl.primary.decoy, false)
}
