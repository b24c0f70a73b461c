package vm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// markerVariable identifies the descendants of one run of a command, also in other
// process groups and after the agent's exit.
const markerVariable = "DECOYSPLICE_RESET_ID"

// commandMachine is reset by the operator's command.
type commandMachine struct {
	arguments []string
	// markerPath holds the value of markerVariable from the start of a run until its success,
	// or until its processes are gone. These could reset the machine during a later visit.
	markerPath string
}

func (m commandMachine) Reset(ctx context.Context) (context.Context, error) {
	err := m.killUnfinishedRun()
	if err == nil {
		err = m.runCommand(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("reset_command %q: %w", m.arguments, err)
	}
	return context.Background(), nil
}

// runCommand leaves the processes of a successful run, which may hold the machine.
func (m commandMachine) runCommand(ctx context.Context) error {
	marker := rand.Text()
	if err := errors.Join(os.MkdirAll(filepath.Dir(m.markerPath), 0o700), os.WriteFile(m.markerPath, []byte(marker), 0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, m.arguments[0], m.arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stderr, os.Stderr, append(os.Environ(), markerVariable+"="+marker)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Run(); err != nil {
		if command.Process != nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group may be empty.
		}
		return errors.Join(err, m.killUnfinishedRun())
	}
	return os.Remove(m.markerPath)
}

func (m commandMachine) killUnfinishedRun() error {
	const timeout, pollInterval = 5 * time.Second, 10 * time.Millisecond
	marker, err := os.ReadFile(m.markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for deadline := time.Now().Add(timeout); err == nil; time.Sleep(pollInterval) {
		var killedCount int
		switch killedCount, err = killProcesses(markerVariable + "=" + string(marker)); {
		case err == nil && killedCount == 0:
			return os.Remove(m.markerPath)
		case err == nil && time.Now().After(deadline):
			err = fmt.Errorf("%d processes of an unfinished run remain after %s", killedCount, timeout)
		}
	}
	return err
}

// killProcesses kills those whose environment has entry.
func killProcesses(entry string) (killedCount int, _ error) {
	candidates, err := procfs.AllProcs()
	for _, candidate := range candidates {
		process, _ := os.FindProcess(candidate.PID) // never fails, and its pidfd rules out a reused PID
		if environment, _ := candidate.Environ(); slices.Contains(environment, entry) {
			_ = process.Kill() // it may have exited
			killedCount++
		}
		_ = process.Release()
	}
	return killedCount, err
}

func (commandMachine) Close() error { return nil }
