package sandbox

import (
	"log/slog"
	"path"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/intercept"
)

// bindDuration is how long after Bind the guest may still be creating its files, unless the first program starts later.
const bindDuration = 2 * time.Second

// timeCorrection replaces the change and birth times that stem from a slot's boot, deltas, replay or restore.
type timeCorrection struct {
	sandbox *Sandbox
	// fileTime is that of control.Bind, and so precedes each write of the visit.
	bindTime, fileTime time.Time
	// getFirstProgramTime returns when the first shell started, which calls it.
	getFirstProgramTime func() time.Time
	// getInitialTimes returns the modification times that Bind has set, by path.
	getInitialTimes func() map[string]time.Time
}

func (s *Sandbox) setTimeCorrection(identityFiles []control.File, fileTime time.Time) {
	correction := timeCorrection{sandbox: s, bindTime: time.Now(), fileTime: fileTime, getInitialTimes: sync.OnceValue(func() map[string]time.Time {
		times := map[string]time.Time{} // It must lack /proc, whose change time tells the persona learner the slot's age.
		for _, device := range control.Devices {
			times["/dev/"+device.Name] = time.Unix(fileTime.Unix(), 0)
		}
		for _, file := range slices.Concat(identityFiles, s.options.Layout.ListSkeleton()) {
			if !path.IsAbs(file.Path) { // It is synthetic.
				file.Path = "/proc/" + file.Path
			}
			times[file.Path] = time.Unix(fileTime.Unix()+int64(file.Delay), 0)
		}
		return times
	})}
	correction.getFirstProgramTime = sync.OnceValue(time.Now)
	base := s.options.Layers[len(s.options.Layers)-1]
	s.interceptor.SetTimeCorrection(intercept.TimeCorrection{
		CorrectTimes: correction.correctTimes, StartTime: s.startTime, GetStatPatch: base.getStatPatch,
		ObserveProgram: func() { correction.getFirstProgramTime() },
	})
}

func (l *Layer) loadStatPatch() *intercept.StatPatch {
	patch, err := intercept.NewStatPatch(l.Files)
	if err != nil {
		slog.Warn("find, perl and Python will show the change times of slots", "error", err)
	}
	return patch
}

func (c timeCorrection) correctTimes(file intercept.FileTimes) intercept.FileTimes {
	initialTime, isInitial := c.getInitialTimes()[file.Path]
	correct := func(actual time.Time, isUnchanged bool) time.Time {
		switch {
		case actual.Before(c.sandbox.startTime): // It is that of the image.
			return actual
		case isInitial && isUnchanged && (actual.Before(c.bindTime.Add(bindDuration)) || actual.Before(c.getFirstProgramTime())):
			return initialTime
		case c.isRepeatedWrite(actual) && file.ModTime.After(c.fileTime) && file.ModTime.Before(actual):
			return file.ModTime
		}
		return actual
	}
	file.ChangeTime, file.BirthTime = correct(file.ChangeTime, file.ModTime.Equal(initialTime)), correct(file.BirthTime, true)
	return file
}

// isRepeatedWrite reports whether the sandbox was restoring, applying, replaying or checking earlier writes at fileTime.
func (c timeCorrection) isRepeatedWrite(fileTime time.Time) bool {
	s := c.sandbox
	return fileTime.Before(c.bindTime) || s.appliedDeltas.hasChangeTime(fileTime) || fileTime.UnixNano() < max(s.lateReplay.restoreTime.Load(), s.checkTime.Load())
}
