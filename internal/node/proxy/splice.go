package proxy

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/splice"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/verify"
)

// The delay between attempts doubles while the attacker has not acknowledged
// the last reply.
const (
	minSpliceDelay = 2 * time.Millisecond
	maxSpliceDelay = 2 * time.Second
)

// resumableAdapter is implemented by an adapter whose messages are its wire bytes.
type resumableAdapter interface {
	// CanResumeAfter reports whether a new Accept can continue a plaintext
	// session in which lastOutput ended the last exchange.
	CanResumeAfter(lastOutput protocol.Message) bool
}

// spliceState is guarded by the relay's mutex.
type spliceState struct {
	// isEnabled is false while an attempt runs, and for good after a final result.
	isEnabled bool
	// inputSize is the data of all inputs. It equals the number of received bytes
	// only if the adapter has buffered, dropped and decrypted nothing.
	inputSize uint64
	// forwarder lets the session wait for the last segment and record of a splice.
	forwarder sync.WaitGroup
	// joined is set once the splice forwards. It needs no mutex.
	joined atomic.Pointer[splice.Splice]
}

// findSpliceLegLocked returns the primary's leg if the session can be spliced now.
func (r *relay) findSpliceLegLocked() *leg {
	id, verifier, found := r.machine.FindIdlePrimary()
	if !found || r.closeReason != "" || verifier.(*verify.Verifier).HasTranslation() || r.legs[id].changes.awaitsFirstChange() {
		return nil
	}
	if adapter, ok := r.adapter.(resumableAdapter); !ok || !adapter.CanResumeAfter(r.legs[id].lastOutput) {
		return nil
	}
	return r.legs[id]
}

func (r *relay) scheduleSpliceLocked(delay time.Duration) {
	if r.splice.isEnabled && r.findSpliceLegLocked() != nil {
		r.splice.isEnabled = false
		time.AfterFunc(delay, func() { r.runSplice(delay) })
	}
}

// runSplice makes one attempt, and after a success forwards until the session ends.
func (r *relay) runSplice(delay time.Duration) {
	defer r.recoverPanic()
	joined, detachment, err := r.joinConnections()
	switch {
	case err == nil:
		r.abort("packet splice: " + r.forwardPackets(joined, detachment).Error())
	case errors.Is(err, splice.ErrBusy), errors.Is(err, gate.ErrUnconsumed), errors.Is(err, link.ErrRefused):
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.splice.isEnabled = true; delay < maxSpliceDelay {
			r.scheduleSpliceLocked(2 * delay)
		}
	default:
		r.Record(event.Refusal{Request: "packet splice", Detail: err.Error()})
	}
}

func (r *relay) joinConnections() (joined *splice.Splice, detachment *link.Detachment, err error) {
	primary, inputSize, found := r.copySpliceState()
	if !found {
		return nil, nil, splice.ErrBusy
	}
	if r.socket.wireSize.Load() != inputSize { // Detach would fail, and the session keeps its checkpoint.
		return nil, nil, gate.ErrUnconsumed
	}
	setup, err := r.buildDetachSetup()
	if err != nil {
		return nil, nil, err
	}
	if err := r.excludeCheckpoints(); err != nil {
		return nil, nil, err
	}
	defer func() { r.endExclusion(err == nil) }()
	err = r.socket.Detach(inputSize, func(socket *net.TCPConn) (err error) {
		joined, err = r.server.splicer.Join(socket, primary.lease.GetTransport().(*net.TCPConn), spliceLog{&r.socket}, func() (err error) {
			detachment, err = primary.lease.Detach(primary.outputCount, setup, r.recordEncoded)
			return err
		})
		if err == nil {
			r.splice.forwarder.Add(1)
		}
		return err
	})
	return joined, detachment, err
}

// excludeCheckpoints returns once no standby can adopt the session.
func (r *relay) excludeCheckpoints() error {
	r.mutex.Lock()
	r.commits.isExcluded = true
	r.mutex.Unlock()
	return r.socket.WaitDurable()
}

func (r *relay) endExclusion(isSpliced bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.commits.isExcluded = false; isSpliced {
		r.endReplicationLocked()
	}
	r.commitIfDueLocked()
}

func (r *relay) copySpliceState() (primary *leg, inputSize uint64, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if l := r.findSpliceLegLocked(); l != nil {
		return &leg{lease: l.lease, outputCount: l.outputCount}, r.splice.inputSize, true
	}
	return nil, 0, false
}

// buildDetachSetup includes what SMTP needs for a later AUTH or STARTTLS.
func (r *relay) buildDetachSetup() (link.DetachSetup, error) {
	setup := link.DetachSetup{Hostname: r.identity.Hostname}
	if r.binding.Protocol != smtp.Name {
		return setup, nil
	}
	certificate, err := r.identity.GetCertificate(nil)
	if err != nil {
		return setup, err
	}
	setup.Accounts, setup.Certificates = r.profile.persona.Accounts, certificate.Certificate
	setup.PrivateKey, err = x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	return setup, err
}

func (r *relay) recordEncoded(encoded []byte) {
	if details, err := (record.Record{Payload: encoded}).DecodeEvent(); err == nil {
		r.Record(details)
	}
}

// forwardPackets ends the splice together with the lease that it depends on.
func (r *relay) forwardPackets(joined *splice.Splice, detachment *link.Detachment) error {
	defer r.splice.forwarder.Done()
	defer detachment.Close()
	ctx, cancel := context.WithCancelCause(r.socket.ctx)
	defer cancel(nil)
	go func() {
		err := detachment.WaitEnd(ctx)
		if err == nil {
			if r.sharesMachine() {
				r.visit.member.Leave() // No failover follows, so logins need not wait for the attacker's close.
			}
			select {
			case <-ctx.Done():
			case <-time.After(drainTimeout):
			}
			err = errors.New("decoy closed")
		}
		cancel(err)
	}()
	r.splice.joined.Store(joined)
	r.Record(event.Splice{})
	r.socket.log.StartFlush()
	r.startDetachment(detachment)
	return joined.Forward(ctx)
}

// spliceLog implements splice.Log. Messages are KindRaw, since the proxy no
// longer parses the session.
type spliceLog struct{ socket *capturedConn }

func (l spliceLog) AppendInput(data []byte) {
	l.socket.log.AppendMessage(protocol.Input, protocol.Message{Kind: protocol.KindRaw, Data: data})
	l.socket.AppendDetached(data, false)
}

func (l spliceLog) AppendSegment(segment rawtcp.Segment) { l.socket.AppendDetachedSegment(segment) }

func (l spliceLog) AppendOutput(data []byte) {
	l.socket.appendOutput(protocol.Message{Kind: protocol.KindRaw, Data: data})
}

func (l spliceLog) EndInput()          { l.socket.AppendDetached(nil, true) }
func (l spliceLog) GetBarrier() uint64 { return l.socket.barrier.Load() }

func (l spliceLog) WaitDurable(ctx context.Context, barrier uint64) error {
	return l.socket.log.WaitDurable(ctx, barrier)
}

func (l spliceLog) WaitCapacity(ctx context.Context) error {
	return l.socket.log.WaitOutputCapacity(ctx)
}
