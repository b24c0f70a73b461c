// Package micro_test runs the microbenchmarks once, for their checks of replies.
package micro_test

import (
	"os/exec"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
)

func TestMicrobenchmarksComplete(t *testing.T) {
	testenv.RequireRoot(t)
	product, tool := labtest.Build(t), labtest.BuildBench(t)
	for arguments, expected := range map[string]string{
		"peers --only memory":                          "x/crypto/ssh",
		"sizes --sizes 1 --only sftp-kb,stream-splice": "stream-splice: 200",
	} {
		output, err := exec.Command(tool, append(strings.Fields(arguments), "--rounds", "1", "--binary", product)...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("decoybench %s: error %v, expected %q in:\n%s", arguments, err, expected, output)
		}
	}
}
