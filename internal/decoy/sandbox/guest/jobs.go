package guest

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/statedelta"
)

// resumeJob starts a statedelta.AddJob with its PID, if that is free, and ends it at its original time.
func (g *guest) resumeJob(job statedelta.Operation) error {
	remaining := time.Until(job.EndTime)
	if remaining <= 0 {
		return nil
	}
	account, _ := control.FindAccount(readUntrusted("/etc/passwd"), job.User)
	lastPID := g.kernel.readLastPID()
	defer g.kernel.raiseLastPID(lastPID)
	g.kernel.setLastPID(int(job.PID) - 1)
	pid, err := startWithoutStreams("/usr/bin/sleep", job.ListArguments(), systemEnvironment, &syscall.SysProcAttr{Setpgid: true, Credential: g.buildCredential(account)})
	if err != nil {
		return err
	}
	pidDescriptor, err := unix.PidfdOpen(pid, 0)
	if err == nil {
		time.AfterFunc(remaining, func() {
			_ = unix.PidfdSendSignal(pidDescriptor, unix.SIGKILL, nil, 0) // it may have exited
			unix.Close(pidDescriptor)
		})
	}
	return err
}
