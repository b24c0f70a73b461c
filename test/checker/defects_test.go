package checker_test

import (
	"testing"

	"decoysplice/internal/lab/labtest"
)

// insertInEffect makes the proxy run statement at the start of the effect with signature.
func insertInEffect(signature, statement string) []labtest.Replacement {
	const file = "internal/node/proxy/effects.go"
	return []labtest.Replacement{
		{File: file, Old: "package proxy", New: "package proxy\n" + `import defectbytes "bytes"`},
		{File: file, Old: signature + " {", New: signature + " {\n" + statement},
	}
}

func TestEachDefectIsReportedByItsCause(t *testing.T) {
	t.Parallel()
	const send, deliver = "Send(id session.LegID, input protocol.Message)", "Deliver(output protocol.Message)"
	for expectedCause, replacements := range map[string][]labtest.Replacement{
		"a client hung":             insertInEffect(send, `if defectbytes.HasPrefix([]byte(input.Command), []byte("cat ")) { return }`),
		"state was lost":            insertInEffect(send, `input.Data = defectbytes.ReplaceAll(input.Data, []byte("> /tmp/note"), []byte("> /dev/null"))`),
		"columns differ":            insertInEffect(deliver, `output.Data = defectbytes.ReplaceAll(output.Data, []byte("version\x00"), []byte("variant\x00"))`),
		"without a matching replay": insertInEffect(send, `if len(input.Data) > 9999 { input.Data = defectbytes.Clone(input.Data); input.Data[9999]++ }`),
	} {
		t.Run(expectedCause, func(t *testing.T) {
			t.Parallel()
			if report, _ := runBench(t, buildBench(t), "run", "testdata/writes.yaml", "--binary", labtest.Build(t, replacements...)); !hasCause(report.Violations, expectedCause) {
				t.Errorf("the violations are %v, expected one with the cause %q", report.Promises, expectedCause)
			}
		})
	}
}

func TestRunThatSkipsAScriptIsInvalidWithoutAViolation(t *testing.T) {
	t.Parallel()
	report, _ := runBench(t, buildBench(t), "run", "testdata/writes.yaml", "--protocols=ssh", "--binary", labtest.Build(t))
	if report.PromiseViolationCount != 0 || report.Checked.StateReadCount == 0 || !hasCause(report.InvalidReasons, "scripts were skipped") {
		t.Errorf("%d violations after the checks %+v, expected none and an invalid run", report.PromiseViolationCount, report.Checked)
	}
}
