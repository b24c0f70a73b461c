package commit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// effectSize is that of a random value. Each commit adds one, which stands for a byte to the
// client or an input to a full machine, and takes effect when the commit is confirmed.
const effectSize = 8

// sessionModel is what the world outside the proxies has seen of a session.
type sessionModel struct {
	world   *world
	id      string
	effects []byte
	// owners has one element for each epoch.
	owners   []*ownerModel
	replicas []*replicaModel
	isClosed bool
	// maxPaddingSize bounds the bytes that follow each effect in the log and in its attachment, as in an upload.
	// remainingUploadSize bounds their sum.
	maxPaddingSize, remainingUploadSize int
	// effectTime is that of the latest effect.
	effectTime   time.Duration
	longestStall time.Duration
}

func (w *world) openSession(proxyName string) *sessionModel {
	session := &sessionModel{world: w, id: strconv.Itoa(len(w.sessions)), effectTime: w.now}
	w.sessions = append(w.sessions, session)
	session.startOwner(w.processes[proxyName], nil)
	return session
}

func (w *world) findSession(id string) *sessionModel {
	index, _ := strconv.Atoi(id) // openSession has formatted it.
	return w.sessions[index]
}

func (s *sessionModel) failTest(format string, arguments ...any) {
	s.world.t.Fatalf("at %v, session %s: %s", s.world.now, s.id, fmt.Sprintf(format, arguments...))
}

// checkReplicas requires what any takeover needs, so that a fault shows without one: at most one
// replica could be adopted now, and that has all effects.
func (s *sessionModel) checkReplicas() {
	adoptableCount := 0
	s.replicas = slices.DeleteFunc(s.replicas, func(r *replicaModel) bool { return r.isEnded })
	for _, r := range s.replicas {
		if term := r.receiver.term; term == nil || r.channel.findBallot(term.id) == nil {
			continue
		}
		for _, stored := range r.receiver.replicas {
			if stored.effects != r || len(stored.state) == 0 {
				continue
			}
			_, log, _ := bytes.Cut(stored.state[1:], []byte{0})
			if adoptableCount++; adoptableCount > 1 || s.isClosed || len(log) < len(s.effects) {
				s.failTest("adoptable replica %d has %d of %d bytes of effects (closed: %t)", adoptableCount, len(log), len(s.effects), s.isClosed)
			}
		}
	}
}

func (s *sessionModel) getOwner() *ownerModel { return s.owners[len(s.owners)-1] }

func (s *sessionModel) startOwner(p *process, log []byte) {
	o := &ownerModel{model: s, process: p, log: log, adoptedSize: -1, logSizes: []int{len(log)}}
	o.session = p.proxy.sender.Open(s.id, uint32(len(s.owners)), o)
	s.owners, p.proxy.owners = append(s.owners, o), append(p.proxy.owners, o)
	s.world.runOn(p, 0, o.runStep)
}

// ownerModel implements SessionEffects.
type ownerModel struct {
	model   *sessionModel
	process *process
	session *Session
	log     []byte
	// logSizes is indexed by the commit's number.
	logSizes []int
	// sentLogSize is the previous commit's LogEnd.
	sentLogSize int
	// adoptedSize is the size of log that the successor has, or -1.
	adoptedSize            int
	closeNumber            uint64
	lastStandby            *process
	isTransferring, isLost bool
	// isIrregular allows commits without state, and without log.
	isIrregular bool
	isIdle      bool
}

func buildState(log []byte, hasLog bool) []byte {
	state := append([]byte{byte(encodeBoolean(hasLog))}, bytes.Repeat([]byte("layout "), 5+len(log)/effectSize%7)...)
	return append(append(state, 0), log...)
}

var padding = make([]byte, 2<<20)

// getPaddedSize reads the size of the padding from the effect.
func getPaddedSize(effect []byte) int {
	return effectSize + int(binary.LittleEndian.Uint32(effect))
}

func padEffects(log []byte) (padded []byte) {
	for effect := range slices.Chunk(log, effectSize) {
		padded = append(append(padded, effect...), padding[effectSize:getPaddedSize(effect)]...)
	}
	return padded
}

// listAttachments returns the last three effects.
func listAttachments(log []byte) (attachments []Attachment) {
	for offset := max(len(log)-3*effectSize, 0); offset < len(log); offset += effectSize {
		attachments = append(attachments, Attachment{ID: uint64(offset), Data: padEffects(log[offset : offset+effectSize])})
	}
	return attachments
}

func (o *ownerModel) runStep() {
	w := o.model.world
	if o.isLost || o.model.isClosed {
		return
	}
	if c := o.session.replica.channel; c != nil {
		o.lastStandby = c.effects.(*connectionModel).acks.from
	}
	w.runOn(o.process, time.Duration(w.random.Int64N(int64(60*time.Millisecond))), o.runStep)
	if o.isIdle || o.isTransferring || o.closeNumber > 0 || o.session.number > o.session.confirmedNumber+3 {
		return
	}
	paddingSize := w.random.IntN(min(o.model.maxPaddingSize, o.model.remainingUploadSize) + 1)
	o.model.remainingUploadSize -= paddingSize
	o.log = binary.LittleEndian.AppendUint64(o.log, w.random.Uint64()<<32|uint64(paddingSize))
	o.logSizes = append(o.logSizes, len(o.log))
	commit := Commit{State: buildState(o.log, true), Attachments: listAttachments(o.log), Log: padEffects(o.log[o.sentLogSize:]), LogStart: int64(o.sentLogSize), LogEnd: int64(len(o.log))}
	switch choice := w.random.IntN(30); {
	case !o.isIrregular:
	case choice == 0:
		commit.State = nil
	case choice == 1:
		commit = Commit{State: buildState(o.log, false), Attachments: commit.Attachments}
	case choice == 2:
		commit.Log, commit.LogStart = nil, commit.LogEnd
	case choice < 10:
		commit.State, commit.IsLogOptional = buildState(o.log, false), true
		commit.Log, commit.LogStart = nil, commit.LogEnd
	}
	o.sentLogSize = int(commit.LogEnd)
	o.session.Commit(commit)
}

func (o *ownerModel) closeSession() {
	if o.closeNumber == 0 && !o.isLost {
		o.closeNumber, o.logSizes = o.session.number+1, append(o.logSizes, len(o.log))
		o.session.Close()
	}
}

func (o *ownerModel) transferSession() {
	if !o.isTransferring {
		o.isTransferring = o.session.Transfer() == nil
	}
}

func (o *ownerModel) HandleConfirmed(number uint64) {
	s, confirmed := o.model, o.log[:o.logSizes[number]]
	if o.isLost || o.adoptedSize >= 0 && (len(confirmed) > o.adoptedSize || number == o.closeNumber) {
		s.failTest("commit %d of the former owner %s is confirmed", number, o.process.name)
	}
	if !bytes.HasPrefix(confirmed, s.effects) && !bytes.HasPrefix(s.effects, confirmed) {
		s.failTest("%s gives an effect a second value", o.process.name)
	}
	if s.isClosed = s.isClosed || number == o.closeNumber; len(confirmed) > len(s.effects) {
		s.effects = confirmed
		s.longestStall, s.effectTime = max(s.longestStall, s.world.now-s.effectTime), s.world.now
	}
	s.checkReplicas()
}

func (o *ownerModel) HandleLoss() {
	// A standby that dies after it has won a ballot cannot say whether it has adopted the session.
	if o.isLost = true; o.adoptedSize < 0 && !o.lastStandby.isDead {
		o.model.failTest("%s drops it without a successor", o.process.name)
	}
}

func (o *ownerModel) HandleTransferFailure() { o.isTransferring = false }

func (o *ownerModel) ReadLog(request LogRequest) {
	w := o.model.world
	w.runOn(o.process, w.drawLatency(), func() {
		end, lastEnd := request.Start, min(request.End, request.Start+int64(1+w.random.IntN(200))*effectSize)
		for size := 0; end < lastEnd && size < 256<<10; end += effectSize {
			size += getPaddedSize(o.log[end:])
		}
		o.session.HandleLog(request, padEffects(o.log[request.Start:end]), end)
	})
}

// replicaModel implements ReplicaEffects.
type replicaModel struct {
	receiverModel
	session *sessionModel
	log     []byte
	isEnded bool
}

func (r *replicaModel) requireOpen() {
	if r.isEnded {
		r.session.failTest("a replica is used after its end")
	}
}

func (r *replicaModel) AppendLog(data []byte) {
	r.requireOpen()
	for ; len(data) > 0; data = data[getPaddedSize(data):] {
		r.log = append(r.log, data[:effectSize]...)
	}
}

func (r *replicaModel) Prepare(offer uint64, _ Adoption) {
	r.requireOpen()
	r.world.runOn(r.acks.from, 5*r.world.drawLatency(), func() { r.receiver.AnswerOffer(offer, r.world.random.IntN(10) > 0) })
}

func (r *replicaModel) Cancel() { r.requireOpen() }

func (r *replicaModel) Discard() {
	r.requireOpen()
	r.isEnded = true
}

func (r *replicaModel) Adopt(adoption Adoption, finish func()) {
	r.Discard()
	r.world.runOn(r.acks.from, 10*r.world.drawLatency(), finish)
	s := r.session
	_, log, _ := bytes.Cut(adoption.State[1:], []byte{0})
	hasLog := adoption.State[0] == 1
	switch {
	case int(adoption.Epoch) != len(s.owners):
		s.failTest("the adoption has epoch %d, expected %d", adoption.Epoch, len(s.owners))
	case s.isClosed:
		s.failTest("it is adopted after its close")
	case !bytes.HasPrefix(log, s.effects):
		s.failTest("the adopted state has %d bytes of effects, expected %d, so an input would run twice", len(log), len(s.effects))
	case !bytes.Equal(adoption.State, buildState(log, hasLog)) || !bytes.HasPrefix(s.getOwner().log, log):
		s.failTest("the adopted state is no commit's")
	case hasLog && !bytes.Equal(r.log, log) || !bytes.HasPrefix(log, r.log):
		s.failTest("the adopted log differs from the owner's")
	}
	expected := listAttachments(log)
	if len(adoption.Attachments) != len(expected) || slices.ContainsFunc(expected, func(a Attachment) bool { return !bytes.Equal(adoption.Attachments[a.ID], a.Data) }) {
		s.failTest("the %d adopted attachments differ from the %d of its commit", len(adoption.Attachments), len(expected))
	}
	s.getOwner().adoptedSize = len(log)
	if !adoption.IsTransfer {
		r.acks.from.proxy.sender.StartGrace()
	}
	s.startOwner(r.acks.from, slices.Clone(log))
}
