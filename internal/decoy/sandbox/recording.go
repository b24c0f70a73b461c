package sandbox

import (
	"context"
	"errors"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/control"
)

// StartRecording must follow Bind. The caller closes the result after the sandbox,
// and does not reset that.
func (s *Sandbox) StartRecording(destination audit.Destination, causes *audit.CauseTracker, preparePrivilegedProgram func(path string)) (*audit.Recorder, error) {
	if !HasIDRanges() {
		return nil, errors.New("fanotify needs root")
	}
	initialFiles := map[string]string{}
	for _, file := range s.identityFiles {
		initialFiles[file.Path] = file.Content
	}
	return audit.Start(audit.Options{
		PID: s.process.Pid, Source: s.getSource(), BootTime: s.startTime, BindTime: s.bindTime, InitialFiles: initialFiles, IsReplacement: s.isReplacement, Destination: destination,
		GetRestoreTime: s.lateReplay.restoreTime.Load, IsDeltaTime: s.appliedDeltas.hasChangeTime, Causes: causes, PreparePrivilegedProgram: preparePrivilegedProgram,
		ProcDirectory:  audit.ProcDirectory{ListPIDs: s.procDirectory.listPIDs, ReadFile: s.procDirectory.readFile, ReadLink: s.procDirectory.readLink},
		OpenUpperLayer: s.openUpperLayer, IsRunningScript: func() bool { return s.scriptCount.Load() > 0 },
	})
}

// OmitEarlierFiles keeps the files that have changed so far out of a later recording. It follows Bind,
// and returns once the clock of file times has advanced, so that no later change is omitted.
func (s *Sandbox) OmitEarlierFiles() {
	for s.bindTime = time.Now(); audit.GetFileClock().Before(s.bindTime); {
		time.Sleep(time.Millisecond)
	}
}

func (s *Sandbox) openUpperLayer() (*os.File, error) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	reply, err := s.call(ctx, &control.OpenUpperLayer{}, 1)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(reply.Descriptors[0]), "upper layer"), nil
}

// readLink returns the start of the target of the link at name, or "".
func (p procDirectory) readLink(name string) (target string) {
	p.useDescriptor(path.Dir(name), func(directory int) {
		var buffer [256]byte
		if size, err := unix.Readlinkat(directory, path.Base(name), buffer[:]); err == nil {
			target = string(buffer[:size])
		}
	})
	return target
}
