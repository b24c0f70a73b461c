package kernel

import (
	"fmt"
	"slices"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/statedelta"
)

// silence is the state of a change that no command makes, and no output shows.
type silence uint8

const (
	notSilent silence = iota
	silent
	silentlyRefused
)

// RunSilently commits the earlier changes and calls change, which must not wait. If that
// is unsupported, it is reverted, and nothing else is refused.
func (s *System) RunSilently(change func()) (isApplied bool) {
	if s.isRefusing {
		return false
	}
	s.Commit()
	s.silence, s.FileSystem.AllowsCopyUp = silent, true
	change()
	if isApplied = s.silence == silent; !isApplied {
		s.rollBack()
	}
	s.silence, s.FileSystem.AllowsCopyUp = notSilent, false
	s.Commit()
	return isApplied
}

// runUnrecorded is for changes that are in the visit's log, and so are never refused.
func (s *System) runUnrecorded(change func()) {
	s.RunSilently(func() {
		s.FileSystem.RunUnrecorded(change)
		s.silence = silent
	})
}

// ApplyOperations makes the changes of another connection.
func (s *System) ApplyOperations(operations []statedelta.Operation) (err error) {
	s.runUnrecorded(func() {
		for index := 0; index < len(operations) && err == nil; index++ {
			switch o := operations[index]; o.Kind {
			case statedelta.AddAccount:
				s.addAccount(o.User, int(o.UID), o.StartTime)
			case statedelta.AddLogin:
				source := s.Binding.Source.Addr().Unmap().String()
				s.pastLogins = append(s.pastLogins, hostmodel.PastLogin{User: o.User, Source: source, StartTime: o.StartTime, EndTime: o.EndTime})
			case statedelta.AddJob:
				o.Data = slices.Clone(o.Data)
				s.foreignJobs, s.lastPID = append(s.foreignJobs, o), max(s.lastPID, int(o.PID))
			case statedelta.ReportDirectory:
			default:
				if err = s.FileSystem.Apply(o); err != nil {
					err = fmt.Errorf("apply the operation of kind %d to %q: %w", o.Kind, o.Path, err)
				}
			}
		}
	})
	return err
}

// MatchExpectedFiles takes the times and volatile contents of files, and returns the first remaining difference.
func (s *System) MatchExpectedFiles(files []statedelta.ExpectedFile) (difference string) {
	s.runUnrecorded(func() {
		for _, file := range files {
			if current := s.FileSystem.MatchExpectedFile(file); difference == "" {
				difference = current
			}
		}
	})
	return difference
}
