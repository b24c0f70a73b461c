package full

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/decoy/sandbox/audit"
)

var recordingWarnings = rate.Sometimes{Interval: time.Hour}

// recording is the state of a slot's audit.Recorder. A replay of emulated input
// needs none, and only a claimed slot reports.
type recording struct {
	// destination is set when the slot is bound, if the machine records.
	destination *audit.Destination
	causes      audit.CauseTracker
	startOnce   sync.Once
	recorder    *audit.Recorder
}

func (s *sandboxSlot) startRecording() {
	r := &s.recording
	r.startOnce.Do(func() {
		var err error
		if r.destination != nil {
			r.recorder, err = s.sandbox.StartRecording(*r.destination, &r.causes, s.preparePrivilegedProgram)
		}
		if err != nil {
			recordingWarnings.Do(func() { slog.Warn("the programs and files of a slot are not recorded", "error", err) })
		}
	})
}

func (s *sandboxSlot) publishRecording() {
	s.startRecording()
	if s.recording.recorder != nil {
		s.recording.recorder.Publish()
	}
}

func (s *sandboxSlot) finishRecording() {
	s.recording.startOnce.Do(func() {})
	if s.recording.recorder != nil {
		s.recording.recorder.Close()
	}
}
