package decoy

import (
	"errors"
	"fmt"

	"decoysplice/internal/protocol"
)

// State is the part of a decoy that deltas describe. An error closes its connection.
type State interface {
	// ApplyDelta makes the change of another connection.
	ApplyDelta(delta protocol.Delta) error
	// ExpectDelta records a change that the earlier inputs have made on the delivering emulator.
	ExpectDelta(operations []byte) error
	// DescribeDifference returns "" if the state is the result of the applied and the expected deltas.
	DescribeDifference() (string, error)
}

// QuotaState is a State that reports deltas.
type QuotaState interface {
	SetQuota(remainingBytes uint64)
}

var errNoDeltas = errors.New("the protocol has no deltas")

// NoState is the State of a protocol whose emulator confirms no write that another connection can read.
type NoState struct{}

// ApplyDelta implements State.
func (NoState) ApplyDelta(protocol.Delta) error { return errNoDeltas }

// ExpectDelta implements State.
func (NoState) ExpectDelta([]byte) error { return errNoDeltas }

// DescribeDifference implements State.
func (NoState) DescribeDifference() (string, error) { return "", nil }

// ForeignFiles is the State of a database's emulator, whose replies depend on no file that a shell's emulator can write.
type ForeignFiles struct{ NoState }

// ApplyDelta implements State.
func (ForeignFiles) ApplyDelta(protocol.Delta) error { return nil }

// HandleStateMessage passes input, for which IsStateMessage holds, to state. It returns the verdict of a state check.
func HandleStateMessage(state State, input protocol.Message) (outputs []protocol.Message, err error) {
	switch input.Kind {
	case protocol.KindStateCheck:
		difference, err := state.DescribeDifference()
		if err != nil {
			return nil, fmt.Errorf("check the state: %w", err)
		}
		return []protocol.Message{protocol.NewStateVerdict(difference)}, nil
	case protocol.KindQuota:
		if limited, ok := state.(QuotaState); ok {
			limited.SetQuota(protocol.GetQuota(input))
		}
		return nil, nil
	}
	delta, err := protocol.DecodeOperations(input.Data)
	switch {
	case err != nil:
	case input.IsExpectedDelta():
		err = state.ExpectDelta(delta.Operations)
	default:
		err = state.ApplyDelta(delta)
	}
	if err != nil {
		return nil, fmt.Errorf("take a delta: %w", err)
	}
	return nil, nil
}

// StateConn is the result of AddState.
type StateConn struct {
	*MergedConn
	state State
}

// AddState wraps a connection to a server, which must get no state messages, and passes those to state.
func AddState(conn protocol.Conn, state State) protocol.Conn {
	return StateConn{NewMergedConn(conn), state}
}

func (c StateConn) Write(inputs ...protocol.Message) error {
	return c.WriteExcept(inputs, protocol.Message.IsStateMessage, func(input protocol.Message) error {
		outputs, err := HandleStateMessage(c.state, input)
		c.AddOutputs(outputs...)
		return err
	})
}
