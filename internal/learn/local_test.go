package learn

import (
	"context"
	"errors"
	"testing"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// hangingMachine is its own slots, of which the first hangCount never open a session.
type hangingMachine struct{ hangCount, closeCount int }

func (m *hangingMachine) Acquire(context.Context, protocol.Binding) (decoy.Slot, error) {
	return m, nil
}

func (m *hangingMachine) Open(ctx context.Context, _ protocol.Binding) (protocol.Conn, error) {
	if m.closeCount < m.hangCount {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return variantConn{}, nil
}

func (m *hangingMachine) Close() error {
	m.closeCount++
	return nil
}

func TestHungSlotIsReplacedOrReported(t *testing.T) {
	for hangCount, expected := range map[int]error{1: nil, 3: context.DeadlineExceeded} {
		machine := &hangingMachine{hangCount: hangCount}
		_, err := newSlotOpener(t.Context(), machine, 10*time.Millisecond)(protocol.Binding{})
		if !errors.Is(err, expected) || machine.closeCount != hangCount {
			t.Errorf("%d hung slots give error %v and %d closed slots, expected error %v", hangCount, err, machine.closeCount, expected)
		}
	}
}
