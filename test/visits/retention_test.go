package visits

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// occupySlots keeps count escalated connections open, each from a source of its own.
func (v visitor) occupySlots(count int) {
	for index := range count {
		v.withSource(100+index).openClient().expectLine(trigger, triggerReply)
	}
}

func TestNoDepartedVisitIsResetWhileASlotIsFree(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	v := startCluster(t, lab.Options{FullCount: 2, FullSessionLimit: slotCount / 2, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	for index := range slotCount {
		v.withSource(index).expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	}
	expectInParallel(t, slotCount, "content", func(index int) string { return v.withSource(index).runOnce("cat /tmp/f") })
}

// A visit with a running program yields only to others like it. It loses its files only if
// neither the disk nor the memory has space for their archive, which is the known issue journal-1.
func TestEvictedVisitIsRefused(t *testing.T) {
	t.Parallel()
	const sessionLimit, retentionLimit = 2, 20
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("slot-store-size", 24<<20)
	failpoints.Override("snapshot-memory-size", 18<<20)
	v := startCluster(t, lab.Options{Binary: failpoints.Binary, AgentCount: 1, FullCount: 1, FullSessionLimit: sessionLimit, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	// The disk takes 12 MiB of an evicted slot, and 3 MiB of a snapshot. The rest of this one's archive passes
	// through memory, and that of v is too large. Both writes exceed the budget of a record.
	archived := v.withSource(2 * retentionLimit)
	archived.expectOnce(trigger+"; head -c 18M /dev/urandom > /tmp/large", triggerReply)
	archived.waitUntilLogged(`"source":"`+archived.source.String()+":", `"end_time"`)
	v.waitForArchives(t, "agent-1")
	v.expectOnce(trigger, triggerReply)
	v.expectOnce("head -c 24M /dev/urandom > /tmp/large", "")
	// A suspension that is refused evicts nothing, so the number of further visits that it takes varies.
	isReset := func(other visitor) bool {
		return regexp.MustCompile(`slot was reset because slots are scarce.* source=` + regexp.QuoteMeta(other.source.String()) + " ").Match(v.readNodeLog("agent-1"))
	}
	for index := 0; index < retentionLimit+2 || index < 2*retentionLimit && (!isReset(v) || !isReset(archived)); index++ {
		writer := v.withSource(index)
		writer.expectOnce("echo content > /tmp/f; "+startDaemon+trigger, triggerReply)
		writer.waitUntilLogged(`"source":"`+writer.source.String()+":", `"end_time"`)
	}
	testenv.WaitUntil(t, "both large slots have been reset", func() bool { return isReset(v) && isReset(archived) })
	v.expectOnce("cat /tmp/f", closedLogin)
	archived.expectOnce("wc -c < /tmp/large", fmt.Sprint(18<<20))
	for index := 1; index < retentionLimit+2; index += retentionLimit / 2 {
		v.withSource(index).expectOnce("cat /tmp/f", "content")
	}
}

// The slot exceeds the 12 MiB of an ordinary suspension, the 21 MiB of a snapshot, and the budget of a record.
func TestLargeSlotWithoutAnArchiveIsSuspendedAsALastResort(t *testing.T) {
	t.Parallel()
	const sessionLimit, retentionLimit = 1, 10
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("slot-store-size", 96<<20)
	failpoints.Override("snapshot-memory-size", 9<<20)
	v := startCluster(t, lab.Options{Binary: failpoints.Binary, AgentCount: 1, FullCount: 1, FullSessionLimit: sessionLimit, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.expectOnce(trigger, triggerReply)
	v.expectOnce("head -c 24M /dev/urandom > /tmp/large", "")
	v.waitUntilLogged(`"source":"`+v.source.String()+":", `"end_time"`)
	isEvicted := func() bool {
		paths, _ := filepath.Glob(filepath.Join(v.Directory, "data/full-host-1/slots/*.slot"))
		return strings.Contains(string(v.readNodeLog("agent-1")), "slot was reset") || slices.ContainsFunc(paths, func(path string) bool {
			status, err := os.Stat(path)
			return err == nil && status.Size() > 24<<20
		})
	}
	for index := 1; index <= 2*retentionLimit && !isEvicted(); index++ {
		writer := v.withSource(index)
		writer.expectOnce("echo content > /tmp/f; "+startDaemon+trigger, triggerReply)
		writer.waitUntilLogged(`"source":"`+writer.source.String()+":", `"end_time"`)
	}
	testenv.WaitUntil(t, "the large slot has been evicted", isEvicted)
	v.expectOnce("wc -c < /tmp/large", fmt.Sprint(24<<20))
}

func TestDepartedVisitSurvivesWhileASlowerDecoyHasFreeSlots(t *testing.T) {
	t.Parallel()
	const slotCount = 24
	// The proxy takes no latency sample from a pause of outageDuration.
	const outageDuration, stallDuration = 1200 * time.Millisecond, 150 * time.Millisecond
	c := startCluster(t, lab.Options{ProxyCount: 1, AgentCount: 2, FullCount: 2, FullSessionLimit: slotCount, CheapCounts: map[string]int{"ssh": 3}})
	departed := c.newVisitor(t, "ssh")
	runWhilePaused := func(node string, duration time.Duration, run func()) {
		testenv.RequireNoError(t, c.Pause(node))
		run()
		time.Sleep(duration)
		testenv.RequireNoError(t, c.Resume(node))
	}
	var shell *client
	runWhilePaused("full-host-2", outageDuration, func() {
		shell = departed.withSource(1).openClient()
		shell.expectLine(trigger, triggerReply)
	})
	runWhilePaused("full-host-1", outageDuration, func() { departed.expectOnce("echo content > /tmp/f; "+trigger, triggerReply) })

	t.Log("stalls raise the tail latency of full-host-1, so that the proxy prefers full-host-2")
	for range 10 {
		reply := make(chan string, 1)
		runWhilePaused("full-host-1", stallDuration, func() {
			go func() { reply <- shell.runLine("echo resumed") }()
		})
		expectEqual(t, <-reply, "resumed")
	}
	departed.occupySlots(slotCount)

	t.Log("the handoff for a second login can evict, unlike the speculative followers of those connections")
	for index := range 3 {
		writer := departed.withSource(200 + index).openClient()
		writer.runLine(irreproducibleLine)
		writer.expectLine("echo copied > /tmp/f; echo written", "written")
		writer.expectOnce("cat /tmp/f", "copied")
	}
	departed.expectOnce("cat /tmp/f", "content")
}
