package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestRootOnlyNetworkDevicesAreNotMountedForAReusedPID(t *testing.T) {
	testenv.RequireRoot(t)
	guest, other := exec.CommandContext(t.Context(), "true"), exec.CommandContext(t.Context(), "sleep", "600")
	other.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET}
	testenv.RequireNoError(t, guest.Run())
	testenv.RequireNoError(t, other.Start())
	t.Cleanup(func() { _ = other.Wait() }) // The end of the context kills it.
	readMounts := func() string {
		mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", other.Process.Pid))
		testenv.RequireNoError(t, err)
		return string(mounts)
	}
	expected := readMounts()
	guest.Process.Pid = other.Process.Pid
	closed := &Sandbox{instance: &instance{process: guest.Process, hasRelayedSys: true}}
	testenv.RequireNoError(t, closed.MountNetworkDevices())
	if actual := readMounts(); actual != expected {
		t.Errorf("the process that has the guest's PID has the mounts\n%s\nexpected\n%s", actual, expected)
	}
}
