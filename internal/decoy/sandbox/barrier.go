package sandbox

import (
	"context"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

// barrierTimeout bounds the wait for a program that never blocks.
const barrierTimeout = 5 * time.Second

func (s *session) answerBarrier() {
	go func() {
		s.sandbox.waitUntilBlocked(s.ctx)
		s.send(protocol.NewBarrier())
	}()
}

// waitUntilBlocked needs two equal scans in a row, since one can miss a process that a
// later one wakes before it blocks.
func (s *Sandbox) waitUntilBlocked(ctx context.Context) {
	startTime := time.Now()
	_, _ = s.call(s.ctx, &control.RaiseLastPID{}, 0) // Its reply follows the start of earlier programs.
	for previous := ""; time.Since(startTime) < barrierTimeout && ctx.Err() == nil; {
		current := s.procDirectory.describeBlockedProcesses()
		if current == "" {
			sleep.For(ctx, max(time.Since(startTime)/8, minimumBoundaryInterval))
		} else if current == previous {
			break
		}
		previous = current
	}
}

// describeBlockedProcesses returns a text that changes when a process runs. It is empty
// if one is running, or waits for the disk, for FUSE or for an intercepted system call.
func (p procDirectory) describeBlockedProcesses() string {
	var description strings.Builder
	for _, pid := range p.listPIDs() {
		p.flushTerminalInput(pid)
		stat := p.readStat(pid)
		if description.WriteString(pid); stat == "" { // It is synthetic, or has exited.
			continue
		}
		function := p.readFile(pid + "/wchan")
		if mayBeRunning(trimCommandName(stat), function) {
			return ""
		}
		description.WriteString(function + p.readFile(pid+"/schedstat"))
	}
	return description.String()
}

// flushTerminalInput returns once the input of the pty on a process's stdin has reached its reader. A kernel
// worker delivers that input, so all processes can be blocked while it is pending. poll waits for the worker.
func (p procDirectory) flushTerminalInput(pid string) {
	const ptySlaveMajor = 136
	p.useDescriptor(pid+"/fd", func(descriptors int) {
		// The attacker chooses the file, so it is opened only once its type is known.
		handle, err := unix.Openat(descriptors, "0", unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(handle)
		var status unix.Statx_t
		err = unix.Statx(handle, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
		if err != nil || status.Mode&unix.S_IFMT != unix.S_IFCHR || status.Rdev_major != ptySlaveMajor {
			return
		}
		terminal, err := unix.Open("/proc/self/fd/"+strconv.Itoa(handle), unix.O_RDONLY|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(terminal)
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(terminal), Events: unix.POLLIN}}, 0) // only the wait matters
	})
}

// mayBeRunning takes the fields of a process's stat after its name, and its wchan. The scheduler can leave a task
// on its run queue after it has blocked, and wchan is then "0", whatever the task waits for. wchan is also "0"
// for a reader without permission, but the flag in stat is then 0 too.
func mayBeRunning(state, function string) bool {
	const wchanFlagIndex = 32
	fields := strings.Fields(state)
	if len(fields) <= wchanFlagIndex {
		return false // The process has exited.
	}
	isQueued := fields[0] == "S" && function == "0" && fields[wchanFlagIndex] == "1"
	return fields[0] == "R" || fields[0] == "D" || isQueued || strings.Contains(function, "seccomp") || function == "request_wait_answer"
}

// listShellDirectories returns the working directory of each session leader but the guest.
func (p procDirectory) listShellDirectories() (directories []string) {
	const sessionIndex = 3
	buffer := make([]byte, unix.PathMax)
	for _, pid := range p.listPIDs() {
		if pid == "1" {
			continue
		}
		if fields := strings.Fields(trimCommandName(p.readStat(pid))); len(fields) <= sessionIndex || fields[sessionIndex] != pid {
			continue
		}
		p.useDescriptor(pid, func(process int) {
			if size, err := unix.Readlinkat(process, "cwd", buffer); err == nil {
				directories = append(directories, strings.TrimSuffix(string(buffer[:size]), " (deleted)"))
			}
		})
	}
	return directories
}
