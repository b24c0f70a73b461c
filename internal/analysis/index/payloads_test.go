package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestPayloadHasRunOnlyIfItWasAtThePathOnThatMachine(t *testing.T) {
	t.Parallel()
	writeFile := func(digit, path string) event.FileChange {
		return event.FileChange{Path: path, SHA256: strings.Repeat(digit, 64), Size: 1}
	}
	activities := slices.Concat(
		buildSession(0, "198.18.0.1", writeFile("1", "/tmp/overwritten"), writeFile("2", "/tmp/overwritten"), writeFile("3", "/tmp/script"), writeFile("4", "/tmp/read"),
			writeFile("8", "/root/.bash_history")),
		buildSession(time.Minute, "198.18.0.1", event.Program{Path: "/tmp/overwritten"}, writeFile("5", "/tmp/overwritten"),
			event.Program{Path: "/usr/bin/python3.11", Directory: "/tmp", Arguments: []string{"python3", "-u", "script", "read"}},
			event.Program{Path: "/usr/bin/cat", Arguments: []string{"cat", "/tmp/read"}}, event.Program{Path: "/tmp/late"}, writeFile("6", "/tmp/late")),
		buildSession(2*time.Minute, "198.18.0.2", event.Program{Path: "/tmp/read"}, writeFile("7", "/tmp/script"), writeFile("4", "/tmp/copy")))
	for range 2 {
		x := indexActivities(t, slices.Clone(activities))
		describePayloads := func(listing Listing) (described []string) {
			payloads, _, err := x.ListPayloads(t.Context(), Filter{}, listing)
			testenv.RequireNoError(t, err)
			for _, payload := range payloads {
				described = append(described, fmt.Sprintf("%.1s %s %d %t", payload.SHA256, payload.Name, payload.SessionCount, payload.HasRun))
			}
			return described
		}
		expected := []string{
			"7 /tmp/script 1 false", "6 /tmp/late 1 true", "5 /tmp/overwritten 1 false", "4 /tmp/read 2 false",
			"3 /tmp/script 1 true", "2 /tmp/overwritten 1 true", "1 /tmp/overwritten 1 false",
		}
		if actual := describePayloads(Listing{Order: OrderNewest}); !slices.Equal(actual, expected) {
			t.Errorf("the payloads are %q, expected %q", actual, expected)
		}
		if actual := describePayloads(Listing{NewSince: trafficStart.Add(2 * time.Minute)}); !slices.Equal(actual, expected[:1]) {
			t.Errorf("the new payloads are %q, expected %q", actual, expected[:1])
		}
		slices.Reverse(activities)
	}
}
