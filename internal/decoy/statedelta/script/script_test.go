package script

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/statedelta"
)

func TestOnlyAJobThatHasNotEndedIsStarted(t *testing.T) {
	directory := t.TempDir()
	var builder Builder
	builder.Add(statedelta.Operation{Kind: statedelta.AddJob, Data: []byte("touch ended"), EndTime: time.Now().Add(-time.Hour)})
	builder.Add(statedelta.Operation{Kind: statedelta.AddJob, Data: []byte("touch $running"), EndTime: time.Now().Add(time.Hour)})
	command := exec.Command("sh", "-c", Runner)
	command.Dir, command.Stdin = directory, bytes.NewReader(builder.Finish().Request)
	testenv.RequireNoError(t, command.Run())
	testenv.WaitUntil(t, "the job has run", func() bool {
		_, err := os.Stat(filepath.Join(directory, "$running"))
		return err == nil
	})
	if _, err := os.Stat(filepath.Join(directory, "ended")); err == nil {
		t.Error("the job that had ended was started")
	}
}
