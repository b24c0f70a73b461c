package splice

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"decoysplice/internal/dataplane/rawtcp"
)

var (
	// ErrBusy reports data in flight. A later attempt may succeed.
	ErrBusy = errors.New("the connection is not quiescent")
	// ErrIncompatible reports TCP options that the splice cannot preserve.
	ErrIncompatible = errors.New("the connections have incompatible TCP options")
)

// Log is the capture log of a spliced session.
type Log interface {
	// AppendInput and AppendOutput copy the next bytes from and to the attacker.
	// Like EndInput and GetBarrier, they do not block.
	AppendInput(data []byte)
	AppendOutput(data []byte)
	// AppendSegment copies input that arrived out of order, and does not block.
	AppendSegment(segment rawtcp.Segment)
	// EndInput reports the attacker's FIN. It may be called repeatedly.
	EndInput()
	// GetBarrier identifies all input and output so far, for WaitDurable.
	GetBarrier() uint64
	WaitDurable(ctx context.Context, barrier uint64) error
	// WaitCapacity blocks while the session may not append more.
	WaitCapacity(ctx context.Context) error
}

// Join takes over attackerConn and decoyConn, which nothing else may read.
//
// It isolates attackerConn and then calls prepareDecoy, which must leave
// decoyConn idle. After an error, attackerConn works as before. Otherwise the
// caller must call Forward, and close both connections afterwards.
func (s *Splicer) Join(attackerConn, decoyConn *net.TCPConn, log Log, prepareDecoy func() error) (*Splice, error) {
	attacker, attackerErr := s.newEndpoint(attackerConn)
	decoy, decoyErr := s.newEndpoint(decoyConn)
	if err := errors.Join(attackerErr, decoyErr); err != nil {
		return nil, err
	}
	if !isCompatible(attacker.parameters, decoy.parameters) {
		return nil, fmt.Errorf("%w: %+v and %+v", ErrIncompatible, attacker.parameters, decoy.parameters)
	}
	if err := attacker.checkQuiescence(); err != nil {
		return nil, err
	}
	err := attacker.divertPackets(attackerMark)
	if err == nil {
		err = prepareDecoy()
	}
	if err != nil {
		defer attacker.unregisterTuples()
		return nil, errors.Join(err, attacker.cancelDiversion(int(s.attackerRoute.Mark)))
	}

	joined := &Splice{log: log}
	diversionErr := decoy.divertPackets(decoyMark)
	decoyHeader, decoyErr := decoy.freezeSocket()
	joined.startTime = time.Now()
	joined.activity.DataTime = joined.startTime
	attackerHeader, attackerErr := attacker.freezeSocket()
	joined.attacker, joined.decoy = newPeer(attacker, s.attackerSender, attackerHeader), newPeer(decoy, s.decoySender, decoyHeader)
	joined.setupErr = errors.Join(diversionErr, decoyErr, attackerErr)
	return joined, nil
}

func isCompatible(attacker, decoy rawtcp.Parameters) bool {
	// Smaller segments would multiply the number of system calls.
	const minPayloadSize = 512
	return attacker.HasSACK == decoy.HasSACK && (decoy.HasTimestamps || !attacker.HasTimestamps) && !attacker.HasECN &&
		min(attacker.MaxPayloadSize, decoy.MaxPayloadSize) >= minPayloadSize
}
