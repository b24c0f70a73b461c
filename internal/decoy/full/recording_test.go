package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol/event"
)

// BenchmarkRecording covers the life of a slot like an escalated one of the peak: 16
// commands, which start 32 programs, and one file.
func BenchmarkRecording(b *testing.B) {
	encodeEvents := func(string) audit.Destination {
		return audit.Destination{GetOrigin: func() (event.Origin, bool) { return event.Origin{}, false }, Report: func(activity event.Activity) bool {
			_, err := record.EncodeEvent(activity)
			return err == nil
		}}
	}
	for name, newDestination := range map[string]func(string) audit.Destination{"off": nil, "on": encodeEvents} {
		b.Run(name, func(b *testing.B) {
			machine, binding := startMachine(b, Options{NewDestination: newDestination}), newBinding("ssh", "root")
			before := measureCPUTime()
			for b.Loop() {
				slot, err := machine.Acquire(b.Context(), binding)
				testenv.RequireNoError(b, err)
				client := openShell(b, slot, binding)
				client.runCommand("uname > /tmp/file")
				for range 15 {
					client.runCommand("stat -c %n /tmp")
				}
				slot.Close()
			}
			b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
