package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/statedelta/script"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// pendingSizeLimit bounds the deltas, and the checks, that one session keeps in memory.
const pendingSizeLimit = 8 << 20

// writeTimeout bounds the wait for the expected writes of a running command, which are checked every writePollInterval.
const writeTimeout, writePollInterval = 5 * time.Second, 50 * time.Millisecond

var errNoRendering = errors.New("the delta is from before the persona had an external machine")

// externalState gives an external machine the changes of a visit. It forwards the protocol.Rendering of
// each delta on another connection, and never interprets the operations.
type externalState struct {
	*decoy.MergedConn
	backend *externalBackend
	request link.OpenRequest

	// pending holds consecutive deltas with the same Setup.
	pending     []renderedDelta
	pendingSize int
	// checks holds the Check of each expected delta, up to pendingSizeLimit.
	checks    [][]byte
	checkSize int
	timing    replayTiming
	// checkFiles is describeDifference.
	checkFiles func() (difference string, err error)
}

type renderedDelta struct {
	protocol.Rendering
	payload []byte
}

func (b *externalBackend) addState(session protocol.Conn, request link.OpenRequest) protocol.Conn {
	s := &externalState{MergedConn: decoy.NewMergedConn(session), backend: b, request: request}
	s.checkFiles = s.describeDifference
	return s
}

// Write defers deltas until another input, since each batch costs a connection.
func (s *externalState) Write(inputs ...protocol.Message) error {
	needsHandling := func(input protocol.Message) bool {
		return input.IsStateMessage() || len(s.pending) > 0 || s.request.Binding.Protocol == "ssh" && (input.Has(protocol.Submit) || isSignal(input))
	}
	return s.WriteExcept(inputs, needsHandling, s.handleInput)
}

func (s *externalState) Read() (protocol.Message, error) {
	output, err := s.MergedConn.Read()
	s.timing.observeOutput(output)
	return output, err
}

func (s *externalState) handleInput(input protocol.Message) error {
	if input.Kind == protocol.KindDelta {
		return s.addDelta(input)
	}
	if input.Kind == protocol.KindQuota {
		return nil
	}
	if err := s.applyPending(); err != nil {
		return err
	}
	if input.Kind != protocol.KindStateCheck {
		if s.timing.observeInput(input) {
			if err := s.waitForWrites(); err != nil {
				return err
			}
		}
		return s.Conn.Write(input)
	}
	difference, err := s.checkFiles()
	if err == nil {
		s.AddOutputs(protocol.NewStateVerdict(difference))
	}
	return err
}

// waitForWrites stands in for the barrier that an external machine lacks. After an error, the order of the writes is unknown.
func (s *externalState) waitForWrites() error {
	for deadline := time.Now().Add(writeTimeout); ; {
		difference, err := s.checkFiles()
		switch {
		case difference == "" || err != nil:
			return err
		case time.Now().After(deadline) || !sleep.For(s.GetContext(), writePollInterval):
			return fmt.Errorf("a running command has not made its writes within %s: %s", writeTimeout, difference)
		}
	}
}

func (s *externalState) addDelta(input protocol.Message) error {
	delta, err := protocol.DecodeDelta(input.Data)
	if err != nil {
		return err
	}
	rendering, _, err := protocol.CutRendering(delta.Operations)
	switch {
	case err != nil:
		return err
	case input.IsExpectedDelta():
		if rendering != nil && len(rendering.Check) > 0 {
			s.addCheck(rendering.Check)
			s.timing.observeExpectedWrite()
		}
		return nil
	case rendering == nil:
		return errNoRendering
	}
	if len(s.pending) > 0 && (s.pendingSize > pendingSizeLimit || !slices.EqualFunc(s.pending[0].Setup, rendering.Setup, bytes.Equal)) {
		err = s.applyPending()
	}
	s.addCheck(rendering.Check) // it may supersede that of an expected delta
	s.pending, s.pendingSize = append(s.pending, renderedDelta{*rendering, delta.Payload}), s.pendingSize+input.Size()
	return err
}

// addCheck drops the oldest checks, which no newer one depends on.
func (s *externalState) addCheck(check []byte) {
	const entrySize = 32
	s.checks, s.checkSize = append(s.checks, bytes.Clone(check)), s.checkSize+entrySize+len(check)
	for ; s.checkSize > pendingSizeLimit; s.checks = s.checks[1:] {
		s.checkSize -= entrySize + len(s.checks[0])
	}
}

func (s *externalState) applyPending() (err error) {
	pending := s.pending
	s.pending, s.pendingSize = nil, 0
	switch {
	case len(pending) == 0:
	case s.request.Binding.Protocol != "ssh":
		err = s.sendPackets(pending)
	default:
		var input [][]byte
		for _, delta := range pending {
			input = append(input, delta.Request, delta.payload)
		}
		_, err = s.runScript(string(bytes.Join(pending[0].Setup, nil)), input)
	}
	if err != nil {
		return fmt.Errorf("apply a delta on host %s: %w", s.backend.host.Name, err)
	}
	return nil
}

// describeDifference trusts the verified replies of a replay whose timing has no effect, since a
// check costs a login and several programs for each file.
func (s *externalState) describeDifference() (string, error) {
	if !s.timing.canChangeFiles() || !slices.ContainsFunc(s.checks, func(check []byte) bool { return len(check) > 0 }) {
		return "", nil
	}
	const differenceSizeLimit = 1000
	newestFirst := slices.Clone(s.checks)
	slices.Reverse(newestFirst)
	output, err := s.runScript(s.request.Binding.Login.User, newestFirst)
	return strings.ReplaceAll(strings.TrimSpace(output[:min(len(output), differenceSizeLimit)]), "\n", "; "), err
}

// openConnection connects as a returning connection of the visit does.
func (s *externalState) openConnection(binding protocol.Binding) (protocol.Conn, error) {
	ctx, cancel := context.WithTimeout(s.GetContext(), connectTimeout)
	defer cancel()
	binding.GrantsCredits = false
	return s.backend.prepareAndConnect(ctx, link.OpenRequest{Binding: binding, Returning: true})
}

func (s *externalState) sendPackets(deltas []renderedDelta) error {
	var inputs []protocol.Message
	addInput := func(packet []byte) {
		inputs = append(inputs, protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Submit, Data: packet})
	}
	for _, packet := range deltas[0].Setup {
		addInput(packet)
	}
	for _, delta := range deltas {
		addInput(delta.Request)
	}
	replies, err := decoy.RunProbe(s.GetContext(), s.openConnection, s.request.Binding, inputs...)
	if err != nil {
		return err
	}
	for index, reply := range replies[len(replies)-len(deltas):] {
		if delta := deltas[index]; !bytes.Equal(reply, delta.Reply) {
			return fmt.Errorf("the reply to %.64x is %.64x, expected %.64x", delta.Request, reply, delta.Reply)
		}
	}
	return nil
}

// runScript returns the output of script.Runner for input.
func (s *externalState) runScript(user string, input [][]byte) (string, error) {
	binding := s.request.Binding
	binding.Login = protocol.Login{User: user}
	client, err := probe.Open(s.GetContext(), s.openConnection, binding)
	if err != nil {
		return "", err
	}
	client.Start(shell.KindExec, "exec sh -c "+quoteWord(script.Runner))
	for _, data := range input {
		client.SendStdin(string(data))
	}
	return finishScript(client)
}
