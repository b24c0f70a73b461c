package session

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

const testStallTimeout = 50 * time.Second

// copiedExchange is a command with its reply on the emulator and in the slot.
type copiedExchange struct {
	command, emulated, actual string
	flags                     protocol.Flags
	duration                  time.Duration
}

func (x copiedExchange) buildReply(text string) (reply []protocol.Message) {
	for piece := range slices.Chunk([]byte(text), 32<<10) {
		reply = append(reply, protocol.Message{Kind: protocol.FirstKind, Flags: x.flags, Data: piece})
	}
	return append(reply, protocol.EndMarker(0))
}

// runTestCopy returns the inputs that the slot gets. It does not answer an exchange whose actual is empty.
func runTestCopy(t *testing.T, exchanges ...copiedExchange) (sent []string, err error) {
	t.Helper()
	h := newHarness(t, Options{})
	for _, x := range exchanges {
		h.sendOnChannel(0, x.command, protocol.Submit)
		h.advanceClock(x.duration)
		for _, output := range x.buildReply(x.emulated) {
			h.machine.HandleOutput(h.now, 0, output)
			h.advanceClock(time.Second)
			h.machine.HandleDelivered(h.machine.undeliveredSize)
		}
	}
	replay, err := h.machine.NewCopy(h.now, "slot", testStallTimeout)
	if err != nil {
		return nil, err
	}
	for outputs := []protocol.Message{protocol.EndMarker(0)}; ; {
		inputs, deadline, err := replay.Advance(h.now)
		if err != nil || deadline == Never {
			return sent, err
		}
		replay.HandleSent(inputs)
		switch {
		case len(inputs) > 0:
			x := exchanges[len(sent)]
			sent, h.now = append(sent, string(inputs[0].Data)), h.now+x.duration
			if x.actual != "" {
				outputs = x.buildReply(x.actual)
			}
		case len(outputs) > 0:
			replay.HandleOutput(h.now, popMessage(&outputs))
		default:
			h.now = deadline
		}
	}
}

func TestCopyHasTheSessionsStateOrFails(t *testing.T) {
	write := copiedExchange{command: "write", emulated: "ok", actual: "ok", flags: protocol.Persistent}
	difference := copiedExchange{command: "read", emulated: "1", actual: "2", flags: protocol.Stream}
	storeClock := copiedExchange{command: "write clock", emulated: "ok", actual: "ok", flags: protocol.Persistent}
	longText := string(bytes.Repeat([]byte("x"), 3*followerQueueLimit))
	for name, test := range map[string]struct {
		exchanges   []copiedExchange
		expected    []string
		expectedErr error
	}{
		"other text":                 {exchanges: []copiedExchange{write, difference, write}, expected: []string{"write", "read", "write"}},
		"other long text":            {exchanges: []copiedExchange{{"read", "1" + longText, "2" + longText, protocol.Stream, 0}, write}, expected: []string{"read", "write"}},
		"slow command":               {exchanges: []copiedExchange{{"sleep", "ok", "ok", 0, time.Hour}, write}, expected: []string{"sleep", "write"}},
		"refusal":                    {exchanges: []copiedExchange{{"substitutable", "no", "no", protocol.Unsupported, 0}, write}, expected: []string{"substitute", "write"}},
		"other text after a refusal": {exchanges: []copiedExchange{{"substitutable", "a, no", "no", protocol.Unsupported, 0}, difference}, expected: []string{"substitute", "read"}},
		"no substitute":              {exchanges: []copiedExchange{{"unknown", "no", "ok", protocol.Unsupported, 0}, write}, expectedErr: ErrIrreproducible},
		"failed write":               {exchanges: []copiedExchange{{"write", "ok", "disk full", protocol.Persistent, 0}}, expectedErr: ErrIrreproducible},
		"stored clock":               {exchanges: []copiedExchange{storeClock, difference}, expectedErr: ErrIrreproducible},
		"stored typed field":         {exchanges: []copiedExchange{storeClock, {"read", "clock 1", "clock 2", protocol.Stream, 0}}, expectedErr: ErrIrreproducible},
		"current clock":              {exchanges: []copiedExchange{storeClock, {"date", "clock 1", "clock 2", protocol.Stream, 0}}, expected: []string{"write clock", "date"}},
		"hung slot":                  {exchanges: []copiedExchange{{"write", "ok", "", protocol.Persistent, 0}}, expectedErr: ErrCopyStalled},
	} {
		sent, err := runTestCopy(t, test.exchanges...)
		if !errors.Is(err, test.expectedErr) || err == nil && !slices.Equal(sent, test.expected) {
			t.Errorf("%s: the copy sent %q with the error %v, expected %q and %v", name, sent, err, test.expected, test.expectedErr)
		}
	}
}

func TestPinnedTranscriptIsNeverCopied(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.HandleTranscriptLoss()
	if _, err := h.machine.NewCopy(h.now, "slot", testStallTimeout); !errors.Is(err, ErrIrreproducible) {
		t.Errorf("NewCopy returned %v, expected ErrIrreproducible", err)
	}
}

func TestCopyIgnoresTheStatusOfACommandWhoseOutputWasClosed(t *testing.T) {
	const closeOutputKind = protocol.FirstKind + 1
	h := newHarness(t, Options{})
	h.channelKinds.CloseOutput = closeOutputKind
	buildExit := func(status string) protocol.Message {
		return protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Persistent | protocol.End, Data: []byte(status)}
	}
	h.sendOnChannel(1, "write", protocol.Submit)
	h.machine.HandleInput(protocol.Message{Channel: 1, Kind: closeOutputKind, Flags: protocol.Continue})
	h.advanceClock(0)
	h.machine.HandleOutput(h.now, 0, buildExit("PIPE"))
	h.advanceClock(time.Second)
	replay, err := h.machine.NewCopy(h.now, "slot", testStallTimeout)
	var deadline time.Duration
	for _, output := range []protocol.Message{protocol.EndMarker(0), buildExit("0")} {
		if err != nil {
			break
		}
		var inputs []protocol.Message
		replay.HandleOutput(h.now, output)
		inputs, deadline, err = replay.Advance(h.now)
		replay.HandleSent(inputs)
	}
	if err != nil || deadline != Never {
		t.Errorf("the copy has the deadline %s and the error %v, expected it to finish", deadline, err)
	}
}

func TestFinalCopyEndsAtAMissedPrompt(t *testing.T) {
	const idleTime = time.Hour
	for name, test := range map[string]struct {
		isFinalAttempt, isResponsive bool
		minimumDuration              time.Duration
		expectedErr                  error
	}{
		"earlier attempt": {false, true, testStallTimeout, ErrCopyStalled},
		"paused host":     {true, false, testStallTimeout, ErrCopyStalled},
		"missed prompt":   {true, true, idleTime + testStallTimeout, ErrIrreproducible},
	} {
		h := newHarness(t, Options{})
		for range 2 {
			h.sendOnChannel(1, "write", protocol.Interactive|protocol.Submit)
			h.printOnChannel(0, 1, "# ", protocol.End)
			h.advanceClock(time.Second)
			h.advanceClock(idleTime)
		}
		replay, err := h.machine.NewCopy(h.now, "slot", testStallTimeout)
		if err != nil {
			t.Fatal(err)
		}
		if test.isFinalAttempt {
			replay.MarkFinalAttempt()
		}
		replay.HandleOutput(h.now, protocol.Message{Flags: protocol.End | protocol.Emulated})
		startTime, hasPrompted := h.now, false
		for deadline := h.now; err == nil && deadline != Never; {
			var inputs []protocol.Message
			h.now = deadline
			inputs, deadline, err = replay.Advance(h.now)
			replay.HandleSent(inputs)
			for _, input := range inputs {
				if deadline = h.now; input.Kind == protocol.KindBarrier && test.isResponsive {
					replay.HandleOutput(h.now, input)
				} else if !hasPrompted {
					hasPrompted = true
					replay.HandleOutput(h.now, protocol.EndMarker(1))
				}
			}
		}
		if duration := h.now - startTime; !errors.Is(err, test.expectedErr) || duration < test.minimumDuration {
			t.Errorf("%s: the copy ended after %s with %v, expected at least %s and %v", name, duration, err, test.minimumDuration, test.expectedErr)
		}
	}
}

func TestCopyKeepsTheDelayOfTypeAheadAfterOutput(t *testing.T) {
	const originalDelay, slotLatency = 100 * time.Millisecond, 300 * time.Millisecond
	for keys, expected := range map[string]time.Duration{"id": originalDelay + shortMargin/2, "\x03": originalDelay + shortMargin/2} {
		h := newHarness(t, Options{})
		h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Submit})
		text := protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Stream, Data: []byte("42\r\n")}
		h.machine.appendEntry(protocol.Output, text)
		h.now += originalDelay
		h.machine.now = h.now
		h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Continue, Data: []byte(keys)})
		replay, err := h.machine.NewCopy(h.now, "slot", testStallTimeout)
		if err != nil {
			t.Fatal(err)
		}
		replay.HandleOutput(h.now, protocol.EndMarker(0))
		inputs, _, _ := replay.Advance(h.now)
		replay.HandleSent(inputs)
		textTime := h.now + slotLatency
		replay.HandleOutput(textTime, text)
		if inputs, deadline, err := replay.Advance(textTime); err != nil || len(inputs) > 0 || deadline-textTime != expected {
			t.Errorf("%q is due %s after the output, expected %s (%d inputs, error %v)", keys, deadline-textTime, expected, len(inputs), err)
		}
		if inputs, _, _ = replay.Advance(textTime + expected); len(inputs) != 1 {
			t.Errorf("the slot got %d inputs for %q, expected 1", len(inputs), keys)
		}
	}
}
