package shell

import (
	"encoding/json"
	"fmt"
	"math"

	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// isStateInput reports whether input is from the proxy, and belongs to no channel.
func isStateInput(input protocol.Message) bool {
	return input.IsStateMessage() || input.Kind == protocol.KindBarrier || input.Kind == shell.KindAccountQuery
}

// handleStateInput first reports the session's own changes, so that the log has them in the order in which they were made.
func (s *session) handleStateInput(input protocol.Message) {
	defer s.changed.Broadcast()
	defer s.recoverFromPanic()
	if input.Kind == protocol.KindQuota {
		s.setQuota(int64(min(protocol.GetQuota(input), math.MaxInt64)) - int64(s.stateOutputSize))
		return
	}
	index := s.readCount + len(s.output)
	if s.system.FileSystem.HasUncommittedOperations() && !input.IsExpectedDelta() {
		s.system.Commit()
		s.reportChanges(index)
	}
	switch input.Kind {
	case protocol.KindBarrier:
		s.queueStateOutput(protocol.NewBarrier(), index)
	case protocol.KindStateCheck:
		s.queueStateOutput(protocol.NewStateVerdict(s.checkState()), index)
	case shell.KindAccountQuery:
		s.queueStateOutput(s.answerAccountQuery(input), index)
	default:
		s.err = s.takeDelta(input)
	}
}

func (s *session) takeDelta(input protocol.Message) error {
	delta, err := protocol.DecodeOperations(input.Data)
	if err != nil {
		return err
	}
	operations, err := statedelta.Decode(delta.Operations)
	switch {
	case err != nil:
		return err
	case input.IsExpectedDelta():
		if s.expectation == nil {
			s.expectation = &statedelta.Expectation{}
		}
		s.expectation.Add(operations)
		return nil
	case s.expectation != nil:
		// The other connection has changed the files as the delivering emulator had them.
		s.system.MatchExpectedFiles(s.expectation.ListVolatileFiles())
		s.expectation.Add(operations)
	}
	return s.system.ApplyOperations(operations)
}

// checkState returns the first difference from the expected deltas since the last check.
func (s *session) checkState() (difference string) {
	expectation := s.expectation
	if s.expectation = nil; expectation == nil {
		return ""
	}
	difference = s.system.MatchExpectedFiles(expectation.ListFiles())
	for number, expected := range expectation.Directories {
		if c := s.channels[number]; difference == "" && c != nil && c.process != nil && c.process.Directory.GetPath().Data != expected {
			difference = fmt.Sprintf("the shell of channel %d is in %q, expected %q", number, c.process.Directory.GetPath().Data, expected)
		}
	}
	return difference
}

// waitForSleeps precedes a state check. The delivering emulator may have finished a sleep that is still running here.
func (s *session) waitForSleeps() {
	for s.err == nil && s.system.HasShortSleep() {
		s.changed.Wait()
	}
}

// answerAccountQuery needs to know only keys, since no supported command changes a password.
func (s *session) answerAccountQuery(input protocol.Message) protocol.Message {
	var query protocol.AccountQuery
	var stored protocol.StoredAccount
	_ = json.Unmarshal(input.Data, &query) // A malformed query names no account.
	if query.NeedsKeys {
		s.system.RunSilently(func() {
			s.system.FileSystem.RunUnrecorded(func() { stored.KeyFiles = s.listKeyFiles(query.User) })
		})
	}
	answer, _ := json.Marshal(stored) // It has only strings and Booleans.
	return protocol.Message{Kind: shell.KindAccountQuery, Data: answer}
}

// hangUp does what the end of the connection does to its programs.
func (s *session) hangUp() {
	s.credits.WaiveCredits()
	s.closeInput()
	for _, c := range s.channels {
		if c.isStdoutClosed = true; c.terminal != nil || c.forward != nil {
			c.end()
		}
	}
	s.system.RecordJobs()
}
