package sandbox

import (
	"context"
	"errors"
	"os"
	"time"

	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/control"
)

// StartRecording must follow Bind. The caller closes the result after the sandbox,
// and does not reset that.
func (s *Sandbox) StartRecording(destination audit.Destination) (*audit.Recorder, error) {
	if !HasIDRanges() {
		return nil, errors.New("fanotify needs root")
	}
	initialFiles := map[string]string{}
	for _, file := range s.identityFiles {
		initialFiles[file.Path] = file.Content
	}
	return audit.Start(audit.Options{
		PID: s.process.Pid, Source: s.getSource(), BindTime: s.bindTime, InitialFiles: initialFiles, IsReplacement: s.isReplacement, Destination: destination,
		GetRestoreTime: s.lateReplay.restoreTime.Load, IsDeltaTime: s.appliedDeltas.hasChangeTime,
		OpenUpperLayer: s.openUpperLayer, IsRunningScript: func() bool { return s.scriptCount.Load() > 0 },
	})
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
