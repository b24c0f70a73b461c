package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// startTestScript returns a session with lines on a shell's stdin, of which
// primary 0 has been sent the first.
func startTestScript(t *testing.T, lines ...string) *harness {
	t.Helper()
	h := newHarness(t, Options{})
	h.submitCommand("bash")
	for _, line := range lines {
		const flags = protocol.Continue | protocol.Submit | protocol.Script
		h.machine.HandleInput(protocol.Message{Kind: protocol.FirstKind, Flags: flags, Data: []byte(line + "\n"), Command: line})
	}
	expected := []string{"send 0 bash", "send 0 " + lines[0] + "\n"}
	if slices.Contains(lines, "risky") {
		expected = append(expected, "open 1 cheap", "open 2 cheap")
	}
	h.expectEffects(expected...)
	return h
}

func (h *harness) sendBoundary(id LegID) {
	h.machine.HandleOutput(h.now, id, protocol.Message{Flags: protocol.Script})
}

func TestVoteJudgesReplyOfItsOwnLine(t *testing.T) {
	h := startTestScript(t, "slow", "risky", "fi")
	h.overloaded = true // so that the voters get no competitors
	h.sendOutput(0, "a\n", 0)
	h.advanceClock(time.Second)
	h.expectEffects("deliver a\n")
	h.sendBoundary(0)
	h.expectEffects("deliver ", "send 0 risky\n")
	h.sendBoundary(0) // the compound command is not complete
	h.expectEffects("deliver ", "send 0 fi\n")
	h.sendOutput(0, "giveaway\n", 0)
	h.sendBoundary(0)
	h.expectEffects("open 3 cheap") // the substitute for a rejected reply, which is withheld
}

func TestSlowLineDelaysNoOtherChannelSignalOrClose(t *testing.T) {
	h := startTestScript(t, "slow", "next")
	h.sendInput("TERM", protocol.Continue)
	h.sendInput("", protocol.Continue)
	h.machine.HandleInput(protocol.Message{Channel: 1, Kind: protocol.FirstKind, Data: []byte("other")})
	h.expectEffects("send 0 TERM", "send 0 other")
	h.advanceClock(typeAheadTimeout)
	h.expectEffects("send 0 next\n", "send 0 ")
}

func TestLineThatDiffersIsDivergence(t *testing.T) {
	for _, greetingFlags := range []protocol.Flags{protocol.Script, 0} {
		h := startTestScript(t, "random", "trigger")
		h.greetingFlags = greetingFlags
		h.sendOutput(0, "4\n", 0)
		h.sendBoundary(0)
		h.expectEffects("deliver 4\n", "deliver ", "open 1 full")
		h.openLeg(1)
		h.sendOutput(1, "5\n", 0)
		if greetingFlags == protocol.Script {
			h.sendBoundary(1)
		} else {
			h.advanceClock(fullStallTimeout)
		}
		h.expectEffects("send 1 bash", "send 1 random\n", "close 1", "open 2 full")
	}
}

func TestVotersRunSlowLineBeforeRiskyLine(t *testing.T) {
	h := startTestScript(t, "slow", "risky")
	h.openLeg(1)
	h.openLeg(2)
	h.advanceClock(time.Second)
	h.expectEffects("send 1 bash", "send 1 slow\n", "send 2 bash", "send 2 slow\n")
}

func TestLongScriptWaitsOnlyAroundRiskyLine(t *testing.T) {
	lines := slices.Repeat([]string{"id"}, batchThreshold+1)
	h := startTestScript(t, append(lines, "risky", "id")...)
	h.sendBoundary(0)
	h.expectEffects(append([]string{"deliver "}, slices.Repeat([]string{"send 0 id\n"}, batchThreshold)...)...)
	h.sendBoundary(0)
	h.expectEffects("deliver ", "send 0 risky\n")
}

func TestLongScriptWaitsForItsTarget(t *testing.T) {
	h := startTestScript(t, slices.Repeat([]string{"line"}, 10*batchLineLimit)...)
	h.machine.options.FollowerDebt = time.Nanosecond
	h.advanceClock(0)
	h.openLeg(1)
	for range 2 {
		h.sendBoundary(0)
		h.advanceClock(time.Second)
	}
	if sent := slices.DeleteFunc(h.effects, func(effect string) bool { return effect != "send 0 line\n" }); len(sent) != batchLineLimit {
		t.Errorf("the primary is %d lines ahead of its target, expected one batch of %d", len(sent), batchLineLimit)
	}
}

// countLines returns the number of lines that leg id has been sent.
func (h *harness) countLines(id LegID) int {
	return strings.Count(strings.Join(h.effects, ""), fmt.Sprintf("send %d line\n", id))
}

// runScriptWithTarget runs lineCount lines, for each of which target 1 takes lineDuration. It returns
// the work that the target has left at the end, which an unsupported input would wait for.
func runScriptWithTarget(t *testing.T, lineCount int, lineDuration time.Duration) (backlog, duration time.Duration) {
	t.Helper()
	return startScriptWithTarget(t, lineCount).finishScript(lineCount, lineDuration)
}

// startScriptWithTarget returns a session whose primary 0 and target 1 run a first line, which lineCount lines follow.
func startScriptWithTarget(t *testing.T, lineCount int) *harness {
	t.Helper()
	h := startTestScript(t, append([]string{"first"}, slices.Repeat([]string{"line"}, lineCount)...)...)
	h.machine.options.FollowerDebt, h.greetingFlags = time.Nanosecond, protocol.Script
	h.advanceClock(0)
	h.openLeg(1)
	return h
}

// finishScript is the part of runScriptWithTarget that follows startScriptWithTarget.
func (h *harness) finishScript(lineCount int, lineDuration time.Duration) (backlog, duration time.Duration) {
	h.sendBoundary(1)
	h.sendBoundary(0)
	var answeredCount, finishedCount int
	var busyTime time.Duration
	for h.advanceClock(0); answeredCount < lineCount; {
		const step = 50 * time.Millisecond
		if count := h.countLines(0); count > answeredCount {
			answeredCount = count
			h.sendBoundary(0)
		}
		if h.advanceClock(step); h.countLines(1) > finishedCount {
			if busyTime += step; busyTime >= time.Duration(h.countLines(1))*lineDuration {
				finishedCount = h.countLines(1)
				h.sendBoundary(1)
			}
		}
	}
	return time.Duration(lineCount)*lineDuration - busyTime, h.now
}

func TestLongScriptDoesNotOutrunASlowTarget(t *testing.T) {
	for _, lineCount := range []int{2 * batchLineLimit, 300} {
		if backlog, _ := runScriptWithTarget(t, lineCount, 300*time.Millisecond); backlog >= 5*time.Second {
			t.Errorf("the target is %s behind after %d lines, expected less than 5s", backlog, lineCount)
		}
	}
}

func TestLongScriptStopsWaitingForAStalledTarget(t *testing.T) {
	if _, duration := runScriptWithTarget(t, 300, time.Hour); duration > time.Minute {
		t.Errorf("the script took %s, expected at most 1m", duration)
	}
}

// expectScriptWithoutSlowThrottle has primary 0 answer lineCount lines while target 1 answers none.
func (h *harness) expectScriptWithoutSlowThrottle(lineCount int) {
	h.t.Helper()
	deadline := h.now + time.Duration(lineCount)*batchedLineTimeout
	for answeredCount := 0; answeredCount < lineCount; h.advanceClock(batchedLineTimeout) {
		if h.now > deadline {
			h.t.Fatalf("the primary was sent %d lines within batchedLineTimeout each, expected %d", answeredCount, lineCount)
		}
		if count := h.countLines(0); count > answeredCount {
			answeredCount = count
			h.sendBoundary(0)
		}
	}
}

func TestScriptDoesNotWaitForReplayOfEarlierInputs(t *testing.T) {
	const lineCount = 40
	h := newHarness(t, Options{})
	h.runExchange("earlier", "reply")
	h.submitCommand("bash")
	for range lineCount {
		h.sendInput("line\n", protocol.Continue|protocol.Submit|protocol.Script)
	}
	h.machine.options.FollowerDebt = time.Nanosecond
	h.advanceClock(0)
	h.openLeg(1)
	h.expectScriptWithoutSlowThrottle(lineCount)
}

func TestScriptDoesNotWaitForReplayOfItsSleep(t *testing.T) {
	const lineCount = 40
	h := startTestScript(t, append([]string{"sleep 15"}, slices.Repeat([]string{"line"}, lineCount)...)...)
	h.machine.HandleOutput(h.now, 0, protocol.Message{Flags: protocol.Approximate})
	h.advanceClock(15 * time.Second)
	h.sendBoundary(0)
	h.machine.options.FollowerDebt = time.Nanosecond
	h.advanceClock(0)
	h.openLeg(1)
	h.expectScriptWithoutSlowThrottle(lineCount)
	if !slices.Contains(h.effects, "send 1 sleep 15\n") {
		t.Errorf("the effects are %q, expected a replay of the sleep", h.effects)
	}
}

func TestScriptDoesNotWaitForTargetThatStallsInItsFirstLine(t *testing.T) {
	const lineCount = 40
	h := startScriptWithTarget(t, lineCount)
	h.advanceClock(testLatency)
	h.sendBoundary(0)
	h.expectScriptWithoutSlowThrottle(lineCount)
}

func TestScriptWaitsOnlyOnceForAStalledBatch(t *testing.T) {
	const lineCount = 40
	const maximumDuration = shortBatchLineLimit*slowLineTimeout + lineCount*batchedLineTimeout
	h := startScriptWithTarget(t, lineCount)
	h.advanceClock(testLatency)
	if _, duration := h.finishScript(lineCount, time.Hour); duration > maximumDuration {
		t.Errorf("the script took %s, expected at most %s", duration, maximumDuration)
	}
}

func TestShortScriptDoesNotOutrunASlowTarget(t *testing.T) {
	const lineCount = 40
	h := startScriptWithTarget(t, lineCount)
	h.advanceClock(testLatency)
	if backlog, _ := h.finishScript(lineCount, 400*time.Millisecond); backlog >= 5*time.Second {
		t.Errorf("the target is %s behind, expected less than 5s", backlog)
	}
}
