// Package mutants_test shows that the simulator finds deliberate bugs.
package mutants_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
)

var mutants = []struct {
	name, invariant string
	replacement     labtest.Replacement
}{
	{
		name: "two copies on one machine", invariant: "input is on two machines before a reply",
		replacement: labtest.Replacement{File: "internal/capture/replica/node.go", Old: "holder.machine != sent.node.machine", New: "holder != sent.node"},
	},
	{
		name: "delivery before the commit is durable", invariant: "the log names the owner before its first byte",
		replacement: labtest.Replacement{File: "test/simulator/proxy_test.go", Old: "p.barrier = max(p.barrier, sequence)"},
	},
	{
		name: "unverified open exchange", invariant: "only a verified follower is promoted",
		replacement: labtest.Replacement{File: "internal/session/replay.go", Old: "return !c.expected.isEmpty()", New: "return false"},
	},
	{
		name: "duplicated byte at the splice", invariant: "the output is that of one server",
		replacement: labtest.Replacement{File: "internal/session/reply.go", Old: "sliceMessage(*actual, length)", New: "sliceMessage(*actual, length-1)"},
	},
	{
		name: "fallback before the deadline", invariant: "the rules choose the reply of a vote",
		replacement: labtest.Replacement{File: "internal/session/vote.go", Old: "if pendingCount > 0 {", New: "if pendingCount > 1 {"},
	},
	{
		name: "prefix judged without waiting", invariant: "the rules choose the reply of a vote",
		replacement: labtest.Replacement{File: "internal/session/vote.go", Old: "isFinal := ", New: "isFinal := true || "},
	},
	{
		name: "earlier commit closes a later primary", invariant: "the old primary is closed after the commit",
		replacement: labtest.Replacement{File: "internal/session/promotion.go", Old: "m.durableEpoch == m.epoch", New: "m.durableEpoch <= m.epoch"},
	},
	{
		name: "promotion before the claim is acknowledged", invariant: "the slot of a primary is claimed and retained",
		replacement: labtest.Replacement{File: "internal/session/handoff.go", Old: "l.lease = leaseClaiming", New: "l.lease = leaseClaimed"},
	},
	{
		name: "replay of a slot with hidden state", invariant: "no state is rolled back",
		replacement: labtest.Replacement{File: "internal/session/determinism.go", Old: "lf.semantics.IsDeterministic(message)", New: "true"},
	},
	{
		name: "slow primary is replaced", invariant: "no state is rolled back",
		replacement: labtest.Replacement{File: "internal/session/machine.go", Old: "m.failovers.advanceFailover()", New: "if m.primary != nil && m.primary.isOpen() && !m.isAnswered() && m.now > m.inputs.activityTime+time.Second { m.failures.failLeg(m.primary, io.ErrNoProgress) }; m.failovers.advanceFailover()"},
	},
	{
		name: "failure after the hold timeout", invariant: "an input fails only if no full machine can answer it",
		replacement: labtest.Replacement{File: "internal/session/exchange.go", Old: "dl.options.UnsupportedTimeout-x.heldDuration", New: "0"},
	},
	{
		name: "no competitor for a replacement", invariant: "a healthy decoy keeps the session going",
		replacement: labtest.Replacement{File: "internal/session/failover.go", Old: "roleReplacement, true)", New: "roleReplacement, false)"},
	},
	{
		name: "no competitor for a target", invariant: "a healthy decoy keeps the session going",
		replacement: labtest.Replacement{File: "internal/session/handoff.go", Old: "roleTarget, h.phase.isHolding())", New: "roleTarget, false)"},
	},
	{
		name: "voter wins after the deadline", invariant: "the rules choose the reply of a vote",
		replacement: labtest.Replacement{File: "internal/session/vote.go", Old: "c.arrivalTime > arrivalDeadline", New: "false"},
	},
	{
		name: "script without boundaries", invariant: "the rules choose the reply of a vote",
		replacement: labtest.Replacement{File: "internal/session/script.go", Old: "if input.ExpectsBoundary() {", New: "if false {"},
	},
	{
		name: "replay of a slot that another connection used", invariant: "no state is rolled back",
		replacement: labtest.Replacement{File: "internal/session/visit.go", Old: "m.visit.isShared = true"},
	},
	{
		name: "pipelined input is not translated", invariant: "identifiers stay valid",
		replacement: labtest.Replacement{File: "internal/session/replay.go", Old: "oldest.isOvertaken &&", New: "false &&"},
	},
	{
		name: "a channel is closed under its command", invariant: "a decoy gets each input once and in order",
		replacement: labtest.Replacement{File: "internal/session/replay.go", Old: "reply.closingInputs = append(reply.closingInputs, message)", New: "l.sendMessage(message)"},
	},
	{
		name: "a write overtakes a parallel command", invariant: "a decoy gets each input once and in order",
		replacement: labtest.Replacement{File: "internal/session/parallel.go", Old: " && l.semantics.IsIndependent(input)"},
	},
	{
		name: "a reply precedes its delta", invariant: "the visit's log has each confirmed write once",
		replacement: labtest.Replacement{File: "internal/session/visit.go", Old: "vk.primary.deltas.isEmpty() && "},
	},
	{
		name: "a replacement appends repeated deltas", invariant: "the visit's log has each confirmed write once",
		replacement: labtest.Replacement{File: "internal/session/conversation.go", Old: "l.deltas.consumed == cv.log.accepted && "},
	},
	{
		name: "a command precedes another connection's delta", invariant: "the visit's log has each confirmed write once",
		replacement: labtest.Replacement{File: "internal/session/visit.go", Old: "return vk.log.isCurrent(v.status.Version) && v.status", New: "return v.status"},
	},
	{
		name: "a follower lacks another connection's delta", invariant: "the visit's log has each confirmed write once",
		replacement: labtest.Replacement{File: "internal/session/statecheck.go", Old: "\t\trp.keeper.sendStateInput(l, input)"},
	},
	{
		name: "promotion before the verdict", invariant: "no state is rolled back",
		replacement: labtest.Replacement{File: "internal/session/conversation.go", Old: "len(l.check.pending) == 0 && "},
	},
	{
		name: "promotion before the log is applied", invariant: "the visit's log has each confirmed write once",
		replacement: labtest.Replacement{File: "internal/session/statecheck.go", Old: " || l.tier == protocol.Full && input.Kind == protocol.KindDelta"},
	},
}

func TestSimulatorFindsMutants(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			testenv.ReserveCores(t, 2)
			overlay := labtest.WriteOverlay(t, []labtest.Replacement{mutant.replacement})
			output, err := exec.CommandContext(t.Context(), "go", "test", "-trimpath", "-overlay", overlay, "-vet=off",
				"decoysplice/test/simulator", "-run=TestSchedules", "-cpu=1", "-schedules=30000", "-until", mutant.invariant).CombinedOutput()
			summary := regexp.MustCompile(fmt.Sprintf(`\d+ of \d+ schedules violate %q`, mutant.invariant)).Find(output)
			if summary == nil {
				t.Fatalf("expected a violation of %q, but the result is %v:\n%s", mutant.invariant, err, output)
			}
			t.Logf("%s", summary)
		})
	}
}
