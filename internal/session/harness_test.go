package session

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/forecast"
	"decoysplice/internal/session/transcript"
)

const (
	testLatency     = 4 * time.Millisecond
	testVoteTimeout = 120 * time.Millisecond
)

// harness drives a Machine step by step and lists its effects as text. Its
// policy escalates on "trigger", votes on "risky" and rejects "giveaway".
type harness struct {
	determinismCheckCount int

	t                          *testing.T
	machine                    *Machine
	now                        time.Duration
	effects                    []string
	isRaw                      bool
	lead                       time.Duration
	hasTranslation, overloaded bool
	sentFlags                  protocol.Flags
	sentOriginalTime           time.Duration
	// allowances holds the forecast for some commands. The others permit no lag.
	allowances         map[string]forecast.Allowance
	needsReservation   bool
	ignoresUnsupported bool
	escalationCount    int
	roundTrip          time.Duration
	greetingFlags      protocol.Flags
	// excluded is the argument of the last OpenLeg.
	excluded          []string
	suspects          []string
	holdExtension     time.Duration
	visitStatus       VisitStatus
	lacksFreeSlot     bool
	unresponsiveDecoy string
	// isPinPending keeps the visit from admitting hidden writes.
	isPinPending   bool
	channelKinds   ChannelKinds
	isExternal     bool
	hasChangedTime bool
}

// newHarness returns a session whose primary, leg 0, has sent its greeting.
func newHarness(t *testing.T, options Options) *harness {
	t.Helper()
	h := &harness{t: t, greetingFlags: protocol.Script}
	options.Effects, options.Policy, options.Visit = h, h, h
	if options.Transcript == nil {
		options.Transcript = transcript.New(t.TempDir(), 1<<30)
	}
	if options.FollowerDebt == 0 {
		options.FollowerDebt = time.Hour
	}
	h.machine = New(options)
	h.expectEffects("open 0 cheap")
	h.openLeg(0)
	h.expectEffects("deliver hello")
	return h
}

func (h *harness) expectEffects(expected ...string) {
	h.t.Helper()
	h.machine.Advance(h.now)
	if !slices.Equal(expected, h.effects) {
		h.t.Fatalf("effects at %s (-expected +actual):\n%s", h.now, cmp.Diff(expected, h.effects))
	}
	h.effects = nil
}

// expectSentFlags checks what the machine added to the last command that it sent.
func (h *harness) expectSentFlags(expected protocol.Flags) {
	h.t.Helper()
	if actual := h.sentFlags &^ protocol.Submit; actual != expected {
		h.t.Fatalf("the last input has the flags %#x, expected %#x", actual, expected)
	}
}

// advanceClock runs every deadline within duration.
func (h *harness) advanceClock(duration time.Duration) {
	end := h.now + duration
	for deadline := h.machine.Advance(h.now); deadline <= end; deadline = h.machine.Advance(h.now) {
		h.now = deadline
	}
	h.now = end
}

func (h *harness) openLeg(id LegID) {
	h.machine.HandleLegOpened(id, fmt.Sprint("decoy", id))
	h.sendOutput(id, "hello", protocol.End|h.greetingFlags)
}

func (h *harness) acknowledgeClaim(id LegID) { h.machine.HandleLegClaimed(id) }

func (h *harness) submitCommand(command string) { h.sendInput(command, protocol.Submit) }

func (h *harness) sendInput(text string, flags protocol.Flags) {
	h.machine.HandleInput(protocol.Message{Kind: protocol.FirstKind, Flags: flags, Data: []byte(text), Command: text})
}

func (h *harness) sendReply(id LegID, text string) { h.sendOutput(id, text, protocol.End) }

func (h *harness) sendOutput(id LegID, text string, flags protocol.Flags) {
	h.machine.HandleOutput(h.now, id, protocol.Message{Kind: protocol.FirstKind, Flags: flags | protocol.Stream, Data: []byte(text)})
}

// runExchange has primary 0 answer an ordinary command.
func (h *harness) runExchange(command, reply string) {
	h.t.Helper()
	h.submitCommand(command)
	h.expectEffects("send 0 " + command)
	h.sendReply(0, reply)
	h.expectEffects("deliver " + reply)
}

func (h *harness) addEffect(format string, arguments ...any) {
	h.effects = append(h.effects, fmt.Sprintf(format, arguments...))
}

func (h *harness) OpenLeg(id LegID, tier protocol.Tier, _ bool, exclude []string) {
	h.excluded = exclude
	h.addEffect("open %d %s", id, tier)
}
func (h *harness) ClaimLeg(id LegID)  { h.addEffect("claim %d", id) }
func (h *harness) RetainLeg(id LegID) { h.addEffect("retain %d", id) }
func (h *harness) CloseLeg(id LegID)  { h.addEffect("close %d", id) }
func (h *harness) Send(id LegID, input protocol.Message) {
	h.sentFlags = input.Flags
	h.sentOriginalTime, _ = protocol.GetOriginalTime(input)
	if input.IsStateMessage() {
		input.Data = []byte(describeStateInput(input))
	}
	h.addEffect("send %d %.20s", id, input.Data)
}
func (h *harness) Deliver(output protocol.Message) { h.addEffect("deliver %.20s", output.Data) }
func (h *harness) Commit(commit event.Commit) {
	h.addEffect("commit %s %s", commit.Decoy, commit.Cause)
}
func (h *harness) Finish(_ CloseCause, reason string) { h.addEffect("finish %s", reason) }

func (h *harness) HasUnsentOutput() bool                                       { return false }
func (h *harness) HasBacklog(uint32) bool                                      { return false }
func (h *harness) Consume(protocol.Message)                                    {}
func (h *harness) ObserveLatency(LegID, protocol.Message, time.Duration, bool) {}

func (h *harness) Record(details event.Event) {
	if abort, ok := details.(event.HandoffAbort); ok {
		h.addEffect("abort %s%s", abort.Cause, abort.Diff)
	}
}

var testTrigger = &rules.Trigger{Rule: "test", HoldTimeout: rules.DefaultHoldTimeout}

func (h *harness) ClassifyCommand(command string) *rules.Trigger {
	if command == "trigger" {
		return testTrigger
	}
	return nil
}

func (h *harness) GetTypeAheadTrigger() *rules.Trigger { return testTrigger }

func (h *harness) IsRisky(command string) bool { return command == "risky" }

func (h *harness) InspectOutput(output protocol.Message) *rules.Trigger {
	if output.Has(protocol.Unsupported) && !h.ignoresUnsupported || string(output.Data) == "honeypot" {
		return testTrigger
	}
	return nil
}

func joinData(messages []protocol.Message) (text []byte) {
	for _, message := range messages {
		text = append(text, message.Data...)
	}
	return text
}

func (h *harness) JudgeReply(reply []protocol.Message) ([]byte, string) {
	text := joinData(reply)
	if strings.Contains(string(text), "giveaway") {
		return text, "test"
	}
	return text, ""
}

func (h *harness) DrawLatency(protocol.Message) time.Duration                    { return testLatency }
func (h *harness) DrawVoteTimeout() (time.Duration, time.Duration)               { return testVoteTimeout, 0 }
func (h *harness) IsOverloaded() bool                                            { return h.overloaded }
func (h *harness) DrawLead(protocol.Message) time.Duration                       { return h.lead }
func (h *harness) ObserveLead(LegID, protocol.Message, time.Duration, bool)      {}
func (h *harness) ObserveOverrun(protocol.Message, time.Duration, time.Duration) {}

func (h *harness) NeedsReservation() bool     { return h.needsReservation }
func (h *harness) ObserveEscalation()         { h.escalationCount++ }
func (h *harness) ObserveClose(forecast.Step) {}

func (h *harness) ObserveInput(input protocol.Message, _ forecast.Step) forecast.Allowance {
	return h.allowances[input.Command]
}

func (h *harness) IsIndependent(input protocol.Message) bool {
	return strings.HasPrefix(input.Command, "probe")
}

func (h *harness) GetHoldExtension(string) time.Duration { return h.holdExtension }

func (h *harness) GetRoundTrip() time.Duration { return h.roundTrip }

func (h *harness) IsDeterministic(input protocol.Message) bool {
	h.determinismCheckCount++
	return input.Command != "job"
}

func (h *harness) IsReadOnly(input protocol.Message) bool {
	return !strings.HasPrefix(input.Command, "write")
}

func (h *harness) MayHideWrite(input protocol.Message, hasVisitWritten bool) bool {
	return input.Command == "commit" && hasVisitWritten || string(input.Data) == "\x0f"
}

func (h *harness) IsRaw() bool { return h.isRaw }

func (h *harness) BuildSubstitutes(refused []protocol.Message, _ protocol.Message) []protocol.Message {
	if refused[0].Command != "substitutable" {
		return nil
	}
	refused[0].Data = []byte("substitute")
	return refused
}

func (h *harness) ListPaths(input protocol.Message) []string {
	return strings.Fields(input.Command)[1:]
}

func (h *harness) IsSubstituteError(protocol.Message) bool { return false }

func (h *harness) GetChannelKinds() ChannelKinds { return h.channelKinds }

func (h *harness) GetJobDuration(input protocol.Message) time.Duration {
	duration, _ := time.ParseDuration(strings.TrimPrefix(input.Command, "job "))
	return duration
}

func (h *harness) IsSuspect(decoyName string) bool { return slices.Contains(h.suspects, decoyName) }

func (h *harness) NewVerifier() Verifier { return exactVerifier{h} }

type exactVerifier struct{ *harness }

func (v exactVerifier) HasTranslation() bool { return v.hasTranslation }
func (v exactVerifier) HasChangedTime() bool { return v.hasChangedTime }

func (exactVerifier) TranslateInput(m protocol.Message) protocol.Message  { return m }
func (exactVerifier) TranslateOutput(m protocol.Message) protocol.Message { return m }

func (exactVerifier) Compare(exchange verify.Exchange) *verify.Divergence {
	if expected, actual := joinData(exchange.Expected), joinData(exchange.Actual); !bytes.Equal(expected, actual) && !bytes.HasPrefix(expected, []byte("clock ")) {
		return &verify.Divergence{Diff: fmt.Sprintf(" -%.20s +%.20s", expected, actual)}
	}
	return nil
}
