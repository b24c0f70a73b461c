package proxy

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/node/proxy/standby"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
	"decoysplice/internal/session"
	"decoysplice/internal/session/transcript"
	"decoysplice/internal/visit"
)

const (
	// stateVersion must change if a build cannot continue the sessions of an earlier one although it decodes
	// them: a field or a constant has another meaning, or a new field is wrong while it is zero.
	stateVersion = 1
	// replicatedTranscriptLimit keeps uploads to a full machine from crossing the network once more.
	replicatedTranscriptLimit = 1 << 20
	// commitLogLimit bounds the transcript in one commit. The standby asks for a longer part.
	commitLogLimit = 8 << 20
)

var errUnkeptOutput = errors.New("the attacker has not acknowledged the handshake")

// checkpoint is all that another proxy needs, besides the transcript, to continue
// a session. The parts that change least come first.
type checkpoint struct {
	// origin is encoded only once.
	origin        []byte `snapshot:",immutable"`
	switchAddress netip.Addr
	// conversation is encoded apart, since its externals exist only once the other fields are restored.
	conversation   []byte
	transcriptSize int64
	log            writer.Position
	socket         gate.State
}

// origin is the part of a checkpoint that is constant once the session has entered its visit.
type origin struct {
	binding   protocol.Binding
	returnTTL time.Duration
	identity  visit.Identity
}

// conversation is the state above the socket.
type conversation struct {
	attacker  protocol.Conn
	giveaways rules.Filter
	ruleState rules.SessionState
	plaintext wire.UnmatchedBuffer
	visitSlot visit.Slot
	// isSlotPending is that of visitState.
	isSlotPending bool
	hasInputEnded bool
	// promotionEpoch is that of the machine's latest promotion, until its record is durable.
	promotionEpoch uint32
	legs           []savedLeg
	machine        *session.Machine
}

var stateRoots = []any{&checkpoint{}, &origin{}, &conversation{}}

// stateFormat tells a standby how to read a build's checkpoints.
type stateFormat struct {
	Version int             `json:"version"`
	Schema  snapshot.Schema `json:"schema"`
}

func encodeStateFormat() []byte {
	encoded, _ := json.Marshal(stateFormat{stateVersion, snapshot.DeriveSchema(stateRoots...)}) // It is plain data.
	return encoded
}

// stateFormats maps each result of encodeStateFormat that a proxy has sent to its snapshot.Schema.
var stateFormats sync.Map

func decodeStateFormat(encoded []byte) (snapshot.Schema, error) {
	if known, found := stateFormats.Load(string(encoded)); found {
		return known.(snapshot.Schema), nil
	}
	var format stateFormat
	if err := json.Unmarshal(encoded, &format); err != nil {
		return nil, fmt.Errorf("read the owner's state format: %w", err)
	}
	if format.Version != stateVersion {
		return nil, fmt.Errorf("the owner's session state has version %d, expected %d", format.Version, stateVersion)
	}
	stateFormats.Store(string(encoded), format.Schema)
	return format.Schema, nil
}

// checkpointEncoder is what one session's checkpoints share.
type checkpointEncoder struct {
	externals []*snapshot.Externals
	origin    []byte
	// switchAddress is found at the first checkpoint, if there are several switches.
	switchAddress netip.Addr
	// logEnd is that of the latest commit.
	logEnd int64
	// previousIDs has the attachments of the latest checkpoint, and ids those of the one being encoded.
	previousIDs, ids map[attachmentKey]uint64
	attachments      []standby.Attachment
	lastID           uint64
}

// attachmentKey keeps the garbage collector from reusing its memory for other bytes, and takeRecyclableLocked the adapter.
type attachmentKey struct {
	first  *byte
	length int
}

// Attach implements snapshot.Attachments.
func (e *checkpointEncoder) Attach(data []byte) uint64 {
	key := attachmentKey{unsafe.SliceData(data), len(data)}
	if id, found := e.ids[key]; found {
		return id
	}
	id, found := e.previousIDs[key]
	if !found {
		e.lastID++
		id = e.lastID
	}
	if e.ids == nil {
		e.ids = map[attachmentKey]uint64{}
	}
	e.ids[key], e.attachments = id, append(e.attachments, standby.Attachment{ID: id, Data: data})
	return id
}

// takeAttachments completes a checkpoint.
func (e *checkpointEncoder) takeAttachments() (attachments []standby.Attachment) {
	clear(e.previousIDs)
	e.previousIDs, e.ids, attachments, e.attachments = e.ids, e.previousIDs, e.attachments, nil
	return attachments
}

func (e *checkpointEncoder) FindAttachment(uint64) []byte { return nil }

// receivedAttachments implements snapshot.Attachments for an adoption.
type receivedAttachments map[uint64][]byte

func (receivedAttachments) Attach([]byte) uint64 { return 0 }

// FindAttachment returns a copy, since an adapter may reuse the memory of an input.
func (a receivedAttachments) FindAttachment(id uint64) []byte { return append([]byte(nil), a[id]...) }

// checkpointBuffers lets an idle session hold no buffer.
type checkpointBuffers struct{ conversation, state, log []byte }

var checkpointBufferPool = sync.Pool{New: func() any { return &checkpointBuffers{} }}

func (c *pendingCommit) releaseBuffers() {
	if c.buffers != nil {
		checkpointBufferPool.Put(c.buffers)
	}
	c.Commit, c.buffers = standby.Commit{}, nil
}

func (r *relay) listExternals() []*snapshot.Externals {
	e := &r.commits.encoder
	if e.externals == nil {
		externals := protocol.NameExternals(&r.socket, r.connection)
		externals.Add("adapter", r.adapter)
		externals.Add("effects", (*effects)(r))
		externals.Add("policy", r.policy)
		externals.Add("transcript", r.transcript)
		e.externals = []*snapshot.Externals{externals, r.settings.catalogExternals}
	}
	return e.externals
}

// discardAcknowledgedOutput reports whether the socket's queue has all bytes that the attacker may lack.
// It assumes so if that keeps fewer than minSize.
func (r *relay) discardAcknowledgedOutput(minSize int) (isComplete bool) {
	size, writtenOffset := r.socket.queue.getRetainedSize()
	if size == 0 || size < minSize {
		return true
	}
	// A write that follows getRetainedSize only makes the result smaller.
	count, err := r.socket.CountUnacknowledged()
	return err == nil && r.socket.queue.discardAcknowledged(writtenOffset-min(uint64(count), writtenOffset))
}

// buildCheckpointLocked fills in next. The session must be at rest.
func (r *relay) buildCheckpointLocked(next *pendingCommit) (err error) {
	e := &r.commits.encoder
	if r.commits.hasCheckpoint || r.owner.epoch > 0 {
		r.discardAcknowledgedOutput(minDiscardedSize)
	} else if !r.discardAcknowledgedOutput(0) {
		return errUnkeptOutput
	}
	next.buffers = checkpointBufferPool.Get().(*checkpointBuffers)
	e.attachments = nil
	if err = r.encodeCheckpointLocked(next); err == nil {
		err = r.encodeTranscriptLocked(next)
	}
	if err != nil {
		clear(e.ids)
		next.releaseBuffers()
		return err
	}
	next.Attachments, next.requiredVersion = e.takeAttachments(), r.visit.appendedVersion
	return nil
}

func (r *relay) encodeCheckpointLocked(next *pendingCommit) error {
	e, buffers := &r.commits.encoder, next.buffers
	codec := snapshot.Codec{Externals: r.listExternals(), Attachments: e}
	chunks, firstOffset, endOffset := r.socket.queue.listChunks()
	legs, err := r.saveLegsLocked()
	if e.origin == nil && err == nil {
		e.origin, err = snapshot.Encode(&origin{r.binding, r.settings.deployment.ReturnTTL, r.visit.identity})
	}
	if err != nil {
		return err
	}
	r.machine.OmitLegs(func(id session.LegID) bool { return !r.isSavedLocked(id) }, func() {
		buffers.conversation, err = codec.Append(buffers.conversation[:0], &conversation{
			attacker: r.attacker, giveaways: r.policy.giveaways, plaintext: r.plaintext.unmatched, visitSlot: r.visit.slot,
			isSlotPending: r.visit.isSlotPending, promotionEpoch: r.promotionEpoch, legs: legs, machine: r.machine,
			hasInputEnded: r.hasInputEnded.Load(), ruleState: r.ruleSession.CopyState(),
		})
	})
	if err != nil {
		return err
	}
	state := &checkpoint{
		origin: e.origin, switchAddress: r.findSwitchLocked(),
		conversation: buffers.conversation, transcriptSize: r.transcript.Size(),
	}
	copyErr := r.socket.CopyState(chunks, firstOffset, func(socket gate.State) {
		if next.point = r.socket.queue.getEnd(); next.point.offset != endOffset {
			err = snapshot.ErrBusy // The adapter has written outside of Read and Write.
			return
		}
		state.socket, state.log = socket, r.socket.log.GetPosition()
		buffers.state, err = codec.Append(buffers.state[:0], state)
	})
	next.State, next.requiredSequence = buffers.state, state.log.RequiredSequence
	return errors.Join(copyErr, err)
}

// encodeTranscriptLocked omits a transcript that is useless, or that costs more than a failover of a slot is worth.
func (r *relay) encodeTranscriptLocked(next *pendingCommit) (err error) {
	e, size := &r.commits.encoder, r.transcript.Size()
	switch next.IsLogOptional = size > replicatedTranscriptLimit && r.machine.GetTier() == protocol.Full; {
	case r.machine.IsPinned(), next.IsLogOptional && !r.commits.transfer.needsTranscript(size):
	case size-e.logEnd > commitLogLimit:
		next.LogStart, next.LogEnd = size, size
	default:
		next.LogStart = e.logEnd
		next.buffers.log, next.LogEnd, err = r.transcript.EncodeEntries(next.buffers.log[:0], e.logEnd, size)
		next.Log = next.buffers.log
	}
	if err == nil {
		e.logEnd = next.LogEnd
	}
	return err
}

// findSwitchLocked returns the zero value if any switch will do.
func (r *relay) findSwitchLocked() netip.Addr {
	e, switches := &r.commits.encoder, r.settings.deployment.Switches
	if len(switches) > 1 && !e.switchAddress.IsValid() {
		node, _ := steer.FindSwitch(switches, r.getFlow()) // The next checkpoint tries again.
		e.switchAddress = node.Address.Addr()
	}
	return e.switchAddress
}

// recycleEntryLocked is given an entry that the log and the transcript have copied.
func (r *relay) recycleEntryLocked(entry transcript.Entry) {
	if _, ok := r.attacker.(protocol.Recycler); ok && entry.Direction == protocol.Input && len(entry.Message.Data) >= snapshot.MinAttachmentSize {
		r.commits.spilled = append(r.commits.spilled, entry.Message)
	}
}

// takeRecyclableLocked gives next the spilled inputs that no leg retains and that the latest checkpoint does not
// attach. A new standby gets those attachments from this memory, and the next checkpoint identifies them by its address.
func (r *relay) takeRecyclableLocked(next *pendingCommit) {
	k := &r.commits
	if len(k.spilled) == 0 {
		return
	}
	isRetained := map[*byte]bool{}
	for key := range k.encoder.previousIDs {
		isRetained[key.first] = true
	}
	for _, l := range r.legs {
		for _, input := range l.retained {
			isRetained[unsafe.SliceData(input.Data)] = true
		}
	}
	k.spilled = slices.DeleteFunc(k.spilled, func(input protocol.Message) bool {
		if isRetained[unsafe.SliceData(input.Data)] {
			return false
		}
		next.recyclable = append(next.recyclable, input)
		return true
	})
}

// recycleInputsLocked follows the release of the commit's inputs.
func (r *relay) recycleInputsLocked(inputs []protocol.Message) {
	for _, input := range inputs {
		if r.unwrittenInputSize == 0 {
			r.attacker.(protocol.Recycler).Recycle(input)
		}
	}
}
