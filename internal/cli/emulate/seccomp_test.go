package emulate

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childVariable = "DECOYSPLICE_TEST_RESTRICTED"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	err := restrictProcess()
	<-time.After(time.Nanosecond) // Timers and the collector still work.
	runtime.GC()
	_, openErr := unix.Open(os.Args[0], unix.O_RDONLY, 0)
	_, socketErr := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	fmt.Print(err, errors.Is(openErr, unix.EPERM), errors.Is(socketErr, unix.EPERM), errors.Is(unix.Exec("/absent", nil, nil), unix.EPERM))
	unix.Exit(0)
}

func TestRestrictedProcessOpensNothing(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = []string{childVariable + "=1"}
	if output, err := child.CombinedOutput(); err != nil || string(output) != "<nil> true true true" {
		t.Fatalf("the child printed %q with error %v, expected three refusals", output, err)
	}
}
