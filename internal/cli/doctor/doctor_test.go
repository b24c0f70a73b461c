package doctor

import (
	"bytes"
	"os/exec"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
)

func TestAllChecksPass(t *testing.T) {
	testenv.RequireRoot(t)
	if err := Run(t.Context(), t.Output()); err != nil {
		t.Fatal(err)
	}
}

func TestMissingMachineRulesAreDetected(t *testing.T) {
	testenv.RequireRoot(t)
	binary := labtest.Build(t, labtest.Replacement{File: "internal/containment/contain/rules.go", Old: ".AddRule(fromDecoy, nftrule.Drop)\n\ttable", New: "\n\ttable"})
	output, err := exec.CommandContext(t.Context(), binary, "doctor").CombinedOutput()
	t.Logf("%s", output)
	if err == nil || !regexp.MustCompile(`FAIL .* passed the rules: .*reflected-icmp`).Match(output) {
		t.Errorf("doctor returned error %v and did not report the leak", err)
	}
}

func TestMachineWithoutImageSkipsSlotChecks(t *testing.T) {
	testenv.RequireRoot(t)
	const script = `mount -t tmpfs tmpfs /var/cache && DECOYSPLICE_IMAGE= "$0" doctor`
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "--net", "sh", "-c", script, labtest.Build(t)).CombinedOutput()
	if err != nil || bytes.Contains(output, []byte("building")) || !regexp.MustCompile(`skip +slot containment .*decoysplice image`).Match(output) {
		t.Errorf("doctor returned error %v, expected success, no build and a skipped slot check:\n%s", err, output)
	}
}
