package pace

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/persona"
)

func TestCommentEndsAtItsLine(t *testing.T) {
	if class := Classify("ssh", newExec("echo #\nsleep 0.4")); !strings.Contains(class, "sleep") {
		t.Errorf("the class %q lacks the second line", class)
	}
}

func TestSlowReplaysCountOnlyIfSeveralSourcesHaveThem(t *testing.T) {
	const replayCount = 100
	models, now, source := NewModels(&persona.Persona{}), time.Now(), netip.MustParseAddr("192.0.2.1")
	expectAdmitted := func(latency time.Duration, expected int) {
		t.Helper()
		actual := 0
		for range replayCount {
			if now = now.Add(time.Millisecond); models.AdmitsLatency(now, source, "ssh", newExec("echo `hidden`"), latency) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d replays of %s from %s count, expected %d", actual, latency, source, expected)
		}
	}
	expectAdmitted(400*time.Millisecond, outlierLimit)
	expectAdmitted(5*time.Millisecond, replayCount)
	for range witnessCount {
		source = source.Next()
		models.AdmitsLatency(now, source, "ssh", newExec("id"), 400*time.Millisecond)
	}
	expectAdmitted(400*time.Millisecond, replayCount)
}
