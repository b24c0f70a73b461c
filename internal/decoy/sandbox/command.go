package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"decoysplice/internal/decoy/sandbox/control"
)

// Command is a shell script to run inside a sandbox.
type Command struct {
	Script      string
	Environment []string
	User        string
	// Stdin is optional.
	Stdin *os.File
}

// Run runs command to completion. Its stdout goes to the file stdout, if that
// is not nil. The error for a failed command quotes its other output.
func (s *Sandbox) Run(ctx context.Context, command Command, stdout *os.File) error {
	const maxStderrSize = 64 << 10
	stderr, err := createOutputFile("stderr", maxStderrSize)
	if err != nil {
		return err
	}
	defer stderr.Close()
	if stdout == nil {
		stdout = stderr
	}
	s.scriptCount.Add(1)
	defer s.scriptCount.Add(-1)
	child, err := s.startProcess(s.buildStart(command), [3]int{int(cmp.Or(command.Stdin, stderr).Fd()), int(stdout.Fd()), int(stderr.Fd())})
	if err == nil {
		err = s.waitForSuccess(ctx, child)
	}
	if err != nil {
		const maxQuotedSize = 2048
		output, _ := readOutputFile(stderr, maxQuotedSize)
		return fmt.Errorf("%w, with output %q", err, output)
	}
	return nil
}

func (s *Sandbox) buildStart(command Command) *control.Start {
	account := s.resolveAccount(command.User)
	if command.Stdin == nil {
		command.Script = "exec </dev/null; " + command.Script
	}
	return &control.Start{
		Arguments:     []string{"bash", "-ec", command.Script},
		Environment:   append([]string{"PATH=" + rootSearchPath, "HOME=" + account.Home, "USER=" + account.Name}, command.Environment...),
		Account:       account,
		SharesSession: true,
	}
}

// ReadOutput runs command and returns at most sizeLimit bytes of its stdout.
func (s *Sandbox) ReadOutput(ctx context.Context, command Command, sizeLimit int64) ([]byte, error) {
	const maxWriteSize = 128 << 10 // a write that does not fit may fail as a whole
	stdout, err := createOutputFile("stdout", sizeLimit+maxWriteSize)
	if err != nil {
		return nil, err
	}
	defer stdout.Close()
	runErr := s.Run(ctx, command, stdout)
	output, err := readOutputFile(stdout, sizeLimit)
	if runErr != nil && int64(len(output)) < sizeLimit { // a write past sizeLimit fails the command
		return nil, runErr
	}
	return output, err
}

func (s *Sandbox) waitForSuccess(ctx context.Context, child *process) error {
	select {
	case exit := <-child.exit:
		if exit.StartError != 0 {
			return os.NewSyscallError("fork", exit.StartError)
		}
		if exit.Status != 0 {
			return fmt.Errorf("command failed with wait status %#x", uint32(exit.Status))
		}
		return nil
	case <-s.ctx.Done():
		return errGuestExited
	case <-ctx.Done():
		return ctx.Err()
	}
}
