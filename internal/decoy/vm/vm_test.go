package vm

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestCanceledResetCommandLeavesNoChild(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := commandMachine{arguments: []string{"sh", "-c", `exec >"$0"; env -i sh -c 'sleep 20; echo reverted' & setsid sh -c 'echo; sleep 20; echo reverted' & wait`, path}, markerPath: path + ".reset"}.Reset(ctx)
		result <- err
	}()
	pipe, err := os.Open(path)
	testenv.RequireNoError(t, err)
	_, err = pipe.Read(make([]byte, 1)) // returns once the children run
	testenv.RequireNoError(t, err)
	cancel()
	output, err := io.ReadAll(pipe)
	testenv.RequireNoError(t, errors.Join(err, pipe.Close()))
	if err := <-result; err == nil || len(output) > 0 {
		t.Errorf("Reset returned error %v, and its child then wrote %q", err, output)
	}
}

func TestResetEndsTheCommandOfAnEarlierAgent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "started")
	result := make(chan error, 1)
	go func() {
		_, err := commandMachine{arguments: []string{"sh", "-c", `: >"$0"; sleep 20`, path}, markerPath: path + ".reset"}.Reset(t.Context())
		result <- err
	}()
	testenv.WaitUntil(t, "the first command runs", func() bool { return syscall.Access(path, syscall.F_OK) == nil })
	// The rename keeps the first call, whose process would be gone, from the second one's marker.
	testenv.RequireNoError(t, os.Rename(path+".reset", path))
	_, err := commandMachine{arguments: []string{"true"}, markerPath: path}.Reset(t.Context())
	if earlierErr := <-result; err != nil || !errors.As(earlierErr, new(*exec.ExitError)) {
		t.Errorf("Reset returned %v, and the earlier one %v, expected its command to be killed", err, earlierErr)
	}
}
