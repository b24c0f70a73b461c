package integration

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
)

func (s *session) readInputs(t *testing.T, log *reader.Reader) (inputs []protocol.Message, err error) {
	filter := record.Filter{Sessions: []record.SessionID{s.id}, Types: []record.Type{record.Input}}
	err = log.Read(t.Context(), filter, func(entry reader.Entry) error {
		input, err := entry.DecodeMessage()
		inputs = append(inputs, input)
		return err
	})
	return inputs, err
}

func TestInputsReadBackForAnySplitOfTheWireBytes(t *testing.T) {
	for _, readAhead := range []int{0, record.MaxReadAhead - 64<<10, 3 * record.MaxReadAhead} {
		t.Run(fmt.Sprint("read-ahead ", readAhead), func(t *testing.T) { checkInputsReadBack(t, readAhead) })
	}
}

func checkInputsReadBack(t *testing.T, readAhead int) {
	cluster := startCluster(t, noRepair, "a", "b")
	s, source := openSession(cluster.NewWriter("proxy")), rand.NewChaCha8([32]byte{})
	random, wireBytes := rand.New(source), make([]byte, 22<<20)
	_, _ = source.Read(wireBytes[:20<<20]) // The rest is zeros, which match at many offsets.
	var expected []protocol.Message
	for logOffset, readOffset, parseOffset := 0, 0, 0; parseOffset < len(wireBytes); {
		end := min(parseOffset+1+random.IntN(1<<random.IntN(21)), len(wireBytes))
		for readOffset < end {
			chunk := wireBytes[readOffset:min(readOffset+1+random.IntN(64<<10), len(wireBytes))]
			readOffset += len(chunk)
			logged := wireBytes[logOffset:min(readOffset+readAhead, len(wireBytes))]
			logOffset += len(logged)
			s.AppendWire(logged)
			s.ReportRead(chunk)
		}
		input := protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Continue, Data: wireBytes[parseOffset:end]}
		if random.IntN(20) == 0 {
			input.Data = append([]byte("rewritten"), input.Data[:len(input.Data)/2]...)
		}
		s.lastSequence, expected = s.AppendMessage(protocol.Input, input), append(expected, input)
		parseOffset = end + random.IntN(2)*5 // An adapter may drop framing.
	}
	s.requireDurable(t, s.lastSequence)
	if actual, err := s.readInputs(t, cluster.NewReader()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%d inputs with error %v differ from the %d that were appended", len(actual), err, len(expected))
	}
}

func TestWrongReferenceIsReported(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	s := openSession(cluster.NewWriter("proxy"))
	s.appendRecord(chunkSize)
	s.requireDurable(t, s.AppendLocatedInput(protocol.Message{Data: buildPayload(s.id, 1, chunkSize/2)}, 1))
	if inputs, err := s.readInputs(t, cluster.NewReader()); len(inputs) > 0 || !errors.Is(err, reader.ErrIncomplete) {
		t.Errorf("read %d inputs with error %v, expected none and %v", len(inputs), err, reader.ErrIncomplete)
	}
}

func TestInputOfAnOldSessionIsReadableWithoutItsStart(t *testing.T) {
	cluster, id := startCluster(t, noRepair, "a", "b"), record.GetFirstSessionID(time.Now().Add(-record.MaxReferenceAge))
	stream, data := cluster.NewWriter("proxy").OpenStream(id), make([]byte, chunkSize)
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendLocatedInput(protocol.Message{Data: data}, 1<<20)))
	if inputs, err := (&session{id: id}).readInputs(t, cluster.NewReader()); err != nil || len(inputs) != 1 || len(inputs[0].Data) != len(data) {
		t.Errorf("read %d inputs with error %v, expected one of %d bytes", len(inputs), err, len(data))
	}
}
