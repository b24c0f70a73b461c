package vm

import (
	"context"
	"errors"
	"io"
	"os"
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
		_, err := commandMachine{arguments: []string{"sh", "-c", `(sleep 20; echo reverted) >"$0" & wait`, path}}.Reset(ctx)
		result <- err
	}()
	pipe, err := os.Open(path) // returns once the child runs
	testenv.RequireNoError(t, err)
	cancel()
	output, err := io.ReadAll(pipe)
	testenv.RequireNoError(t, errors.Join(err, pipe.Close()))
	if err := <-result; err == nil || len(output) > 0 {
		t.Errorf("Reset returned error %v, and its child then wrote %q", err, output)
	}
}
