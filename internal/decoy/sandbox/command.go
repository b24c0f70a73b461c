package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// Command is a shell script to run inside a sandbox.
type Command struct {
	Script      string
	Environment []string
	User        string
	// Stdin is optional.
	Stdin *os.File
	// ImagePrograms has absolute paths of programs that the visit may have removed. The script runs copies of them from
	// the image. The first replaces its interpreter, and each other is a function with the program's name.
	ImagePrograms []string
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
	var programs []int
	for _, programPath := range command.ImagePrograms {
		program, err := s.copyImageProgram(programPath)
		if err != nil {
			return fmt.Errorf("copy %s from the image: %w", programPath, err)
		}
		defer program.Close()
		programs = append(programs, int(program.Fd()))
	}
	child, err := s.startProcess(s.buildStart(command), [3]int{int(cmp.Or(command.Stdin, stderr).Fd()), int(stdout.Fd()), int(stderr.Fd())}, programs...)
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

// copyImageProgram makes a copy, since a lock on the layer's own file would be visible to other sandboxes.
func (s *Sandbox) copyImageProgram(programPath string) (*os.File, error) {
	original, err := s.options.Layers[len(s.options.Layers)-1].Files.Open(programPath[1:])
	if err != nil {
		return nil, err
	}
	defer original.Close()
	file, err := createMemoryFile(path.Base(programPath))
	if err != nil {
		return nil, err
	}
	if _, err = io.Copy(file, original); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_WRITE)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (s *Sandbox) buildStart(command Command) *control.Start {
	account := s.resolveAccount(command.User)
	if command.Stdin == nil {
		command.Script = "exec </dev/null; " + command.Script
	}
	var interpreter string
	for index, programPath := range command.ImagePrograms {
		if index == 0 {
			interpreter, command.Script = "/proc/self/fd/3", "exec 3<&-; "+command.Script
		} else {
			command.Script = fmt.Sprintf(`%s() { /proc/self/fd/%d "$@"; }; %s`, path.Base(programPath), 3+index, command.Script)
		}
	}
	return &control.Start{
		Path:          interpreter,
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
