package vm

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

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

func TestQEMUStartsWithoutLandlockOnlyIfThatIsAllowed(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and so does its filter.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_LANDLOCK_CREATE_RULESET, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	testenv.RequireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Fatal(errno)
	}
	for value, expected := range map[string]error{"": unix.ENOSYS, "1": nil} {
		t.Setenv("DECOYSPLICE_ALLOW_WEAK_ISOLATION", value)
		if err := restrictThread("/bin/true", nil); !errors.Is(err, expected) {
			t.Errorf("with the setting %q, the error is %v, expected %v", value, err, expected)
		}
	}
}
