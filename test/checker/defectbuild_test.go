package checker_test

import (
	"fmt"
	"testing"

	"decoysplice/internal/lab/labtest"
)

const (
	effectsFile   = "internal/node/proxy/effects.go"
	rulesFile     = "internal/cluster/rules/rules.go"
	sendAnchor    = "Send(id session.LegID, input protocol.Message) {"
	deliverAnchor = "Deliver(output protocol.Message) {"
)

// defects each break one promise. code runs directly after anchor, which file contains once.
var defects = []struct{ name, file, anchor, code string }{
	{"reply before logging", "internal/node/proxy/captured.go", "waitForBarrier() error {", "return c.ctx.Err()"},
	{"reply before logging", "internal/node/proxy/captured.go", "releaseWhenDurable(sequence uint64, point releasePoint) {", "sequence = 0"},
	{"skip verification", "internal/session/replay.go", "l.compareMessages(c, c.expected.getFirstReply(), actual)", "divergence = nil"},
	{"change an exit status", effectsFile, deliverAnchor, `if string(output.Data) == "0" && !output.Has(protocol.Stream) { output.Data = []byte("1") }`},
	// On a slow host, only mail sessions escalate in time.
	{"duplicate a byte at the splice", "internal/session/exchange.go", "dl.undeliveredSize += output.Size()", `
		if dl.tier == protocol.Full && dl.primary.replay.verifiedCount > 0 && len(output.Data) > 0 &&
			(output.Has(protocol.Stream) || output.Data[len(output.Data)-1] == '\n') {
			output.Data, dl.primary.replay.verifiedCount = slices.Concat(output.Data[:1], output.Data), 0
			dl.undeliveredSize++
		}`},
	{"drop a read", effectsFile, sendAnchor, `if defectbytes.HasPrefix([]byte(input.Command), []byte("cat ")) { return }`},
	{"drop a write", effectsFile, sendAnchor, `input.Data = defectbytes.ReplaceAll(input.Data, []byte("> /tmp/note"), []byte("> /dev/null"))`},
	{"rename a column", effectsFile, deliverAnchor, `output.Data = defectbytes.ReplaceAll(output.Data, []byte("version\x00"), []byte("variant\x00"))`},
	{"corrupt an upload", effectsFile, sendAnchor, `if len(input.Data) > 9999 { input.Data = defectbytes.Clone(input.Data); input.Data[9999]++ }`},
	{"no voters", rulesFile, "IsRisky(protocolName, command string) bool {", "return false"},
	{"no voters", rulesFile, "HasRiskyRules(protocolName string) bool {", "return false"},
	{"roll state back", "internal/session/determinism.go", "scanDeterminism() (isDeterministic, hasShownTime bool) {", "return true, false"},
}

// buildWithDefect returns the one executable that has all defects, with only defectName active.
func buildWithDefect(t *testing.T, defectName string) string {
	t.Helper()
	replacements := []labtest.Replacement{{File: effectsFile, Old: "package proxy", New: `package proxy; import defectbytes "bytes"`}}
	for _, defect := range defects {
		guarded := fmt.Sprintf("%s\nif failpoint.IsSet(%q) { %s }\n", defect.anchor, defect.name, defect.code)
		replacements = append(replacements, labtest.Replacement{File: defect.file, Old: defect.anchor, New: guarded})
	}
	failpoints := labtest.BuildWithFailpoints(t, replacements...)
	failpoints.Set(defectName)
	return failpoints.Binary
}
