package vm

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

// cat stands in for a QEMU that its guest controls and that has the agent's user id.
func TestQEMUReadsOnlyTheFilesThatItIsPassed(t *testing.T) {
	diskPath, keyPath := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "key")
	testenv.RequireNoError(t, os.WriteFile(diskPath, []byte("image\n"), 0o600))
	testenv.RequireNoError(t, os.WriteFile(keyPath, []byte("secret\n"), 0o600))
	command := &qemuCommand{command: exec.Command("cat", keyPath)}
	defer command.closeFiles()
	command.addArguments(getDescriptorPath(command.passPath(diskPath)))
	process, err := command.start("host")
	testenv.RequireNoError(t, err)
	<-process.running.Done()
	if output := process.console.getTail(); !strings.Contains(output, "image") || strings.Contains(output, "secret") {
		t.Errorf("the output is %q, expected only the disk's content", output)
	}
	_, err = os.ReadFile(keyPath)
	testenv.RequireNoError(t, err)
}
