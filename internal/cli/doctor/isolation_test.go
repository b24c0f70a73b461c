package doctor

import (
	"bytes"
	"os/exec"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
)

func TestFullHostWithoutACgroupRefusesToStart(t *testing.T) {
	testenv.RequireRoot(t)
	const script = `mount -t tmpfs tmpfs /sys/fs/cgroup && "$0" init && DECOYSPLICE_ALLOW_WEAK_ISOLATION= timeout 60 "$0" decoy --name full-host-1`
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "--net", "sh", "-c", script, labtest.Build(t))
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("accept it with DECOYSPLICE_ALLOW_WEAK_ISOLATION=1")) {
		t.Errorf("the host returned error %v, expected a refusal:\n%s", err, output)
	}
}
