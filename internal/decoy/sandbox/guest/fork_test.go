package guest

import (
	"io"
	"os"
	"syscall"
	"testing"
)

func TestForkExecWithCopy(t *testing.T) {
	for _, test := range []struct {
		directory, expectedOutput string
		expectedStatus            int
	}{
		{"/usr", "/usr value 1\n", 3},
		{"/absent", "", startFailureStatus},
	} {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		const script = `set -- $(cat /proc/$$/stat); echo "$PWD $NAME $(($6 == $$))" >&2; exit 3`
		pid, err := forkExecWithCopy("/bin/sh", []string{"sh", "-c", script}, &syscall.ProcAttr{
			Dir: test.directory, Env: []string{"NAME=value"}, Files: []uintptr{0, 1, writer.Fd()}, Sys: &syscall.SysProcAttr{Setsid: true},
		})
		if writer.Close(); err != nil {
			t.Fatal(err)
		}
		output, _ := io.ReadAll(reader)
		reader.Close()
		var status syscall.WaitStatus
		if _, err := syscall.Wait4(pid, &status, 0, nil); err != nil {
			t.Fatal(err)
		}
		if string(output) != test.expectedOutput || status.ExitStatus() != test.expectedStatus {
			t.Errorf("output %q and status %d, expected %+v", output, status.ExitStatus(), test)
		}
	}
}
