package learn

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
)

// Check is the comparison of the cheap decoy with the full machine on one input.
type Check struct {
	Input string
	// IsFlagged is true if the emulator itself marks the input as unsupported.
	IsFlagged bool
	// Divergence is nil if the replies match.
	Divergence *verify.Divergence
}

// ServiceReport describes how well one protocol was learned.
type ServiceReport struct {
	Protocol string
	// VolatileKeys lists the keys of Persona.Services that differed between two runs.
	VolatileKeys []string
	Checks       []Check
}

// service is the state of learning one protocol.
type service struct {
	ServiceReport
	options  Options
	openFull Opener
	emulator emulators.Entry
	// newVerifier returns a verifier for one pair of sessions.
	newVerifier func() *verify.Verifier

	values    map[string]string
	latencies latencyTable
	// hostname and bootTime are set if the machine ignores those of a binding.
	hostname string
	bootTime time.Time
}

func (s *service) openSession(binding protocol.Binding) (protocol.Conn, error) {
	return s.openFull(s.completeBinding(binding))
}

func (s *service) createEmulator() (decoy.Emulator, error) {
	return s.emulator.New(&persona.Persona{Name: s.options.Name, Accounts: s.options.Accounts, Services: map[string]map[string]string{s.Protocol: s.values}})
}

// learnByReplay runs the protocol's probes twice. The first run configures the
// emulator, which must then reproduce the second.
func (s *service) learnByReplay(ctx context.Context) (err error) {
	if s.values, err = s.emulator.Learn(ctx, s.openSession); err != nil {
		return err
	}
	var mutex sync.Mutex
	var recordings []*recordingConn
	secondValues, err := s.emulator.Learn(ctx, func(binding protocol.Binding) (protocol.Conn, error) {
		binding = s.completeBinding(binding)
		conn, err := s.openFull(binding)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		recordings = append(recordings, &recordingConn{Conn: conn, binding: binding, current: exchange{sendTime: time.Now()}})
		return recordings[len(recordings)-1], nil
	})
	if err != nil {
		return err
	}
	s.VolatileKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(s.values)), func(key string) bool { return s.values[key] == secondValues[key] })
	emulator, err := s.createEmulator()
	if err != nil {
		return err
	}
	for _, recording := range recordings {
		s.latencies.addRecording(recording)
		if err := s.checkRecording(emulator, recording); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) checkRecording(emulator decoy.Emulator, recording *recordingConn) error {
	const timeout = 30 * time.Second
	conn, err := emulator.Open(recording.binding)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer time.AfterFunc(timeout, func() { conn.Close() }).Stop()
	verifier := s.newVerifier()
	for _, recorded := range recording.exchanges {
		// After an error the reply is incomplete, which the comparison reports.
		var reply []protocol.Message
		for err := conn.Write(recorded.inputs...); err == nil && (reply == nil || !reply[len(reply)-1].Has(protocol.End)); {
			var output protocol.Message
			output, err = conn.Read()
			reply = append(reply, output)
		}
		s.Checks = append(s.Checks, compareReplies(verifier, cmp.Or(recorded.command.Command, "(no command)"), reply, recorded.outputs, recorded.endTime))
	}
	return nil
}

// compareReplies compares two replies that were both produced after start.
func compareReplies(verifier *verify.Verifier, input string, cheap, full []protocol.Message, start time.Time) Check {
	return Check{
		Input:      input,
		IsFlagged:  slices.ContainsFunc(cheap, func(output protocol.Message) bool { return output.Has(protocol.Unsupported) }),
		Divergence: verifier.Compare(verify.Exchange{Command: input, Expected: cheap, Actual: full, LagUncertainty: time.Since(start)}),
	}
}
