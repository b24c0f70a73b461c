package checker_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
)

// tools/promises shares no code with the product or with decoybench.
func TestRecordOfClientsKeepsThePromisesWithShippedSettings(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "tcpdump")
	testenv.Require(t, exec.Command("/usr/bin/python3", "-c", "import paramiko, psycopg2, pymysql").Run() == nil, "the test needs Paramiko, psycopg2 and PyMySQL")
	testenv.ReserveCores(t, 2*labtest.LabCoreCount)
	binary, directory := labtest.Build(t), filepath.Join(t.TempDir(), "record")
	runTool := func(name string, arguments ...string) []byte {
		command := exec.Command("../../tools/promises/"+name, append([]string{directory}, arguments...)...)
		command.Env = append(os.Environ(), "DECOYSPLICE_BINARY="+binary)
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		if err != nil {
			kept := testenv.GetOutputDirectory(t, "logs", testenv.GetQualifiedName(t))
			t.Fatalf("%s: %v; the record is kept in %s (error: %v)", name, err, kept, exec.Command("cp", "-r", filepath.Dir(directory), "--backup=numbered", kept).Run())
		}
		return output
	}
	runTool("record.py", "--seed=1", "--visitors=24", "--ipv6-visitors=2", "--workers=3", "--gap=1.5", "--faults",
		"kill:proxy", "pause:proxy", "partition:machine", "empty-disk:agent", "empty-disk:full-host", "power-loss:all")
	report := runTool("check.py", "--any-speed")
	for _, count := range []string{"confirmed writes", "reads", "ACKs", "records checked on disks after a power loss", "commit events", "exported writes"} {
		if !regexp.MustCompile(`\b[1-9]\d* ` + count).Match(report) {
			t.Errorf("the checks covered no %s", count)
		}
	}
	runTool("selftest.py")
}
