package session

import (
	"maps"

	"decoysplice/internal/protocol"
)

// CopyState is what a Copy on another proxy needs besides the transcript. It is
// stored with encoding/gob, so its fields must keep their names.
type CopyState struct {
	TranscriptSize, ExecutedEnd int64
	Substitutes                 map[int64]protocol.Message
	CompletedParts              map[int64]string
	ConcurrentOffsets           []int64
	// RunningOffsets has the first input of each channel's running command.
	RunningOffsets map[uint32]int64
	SavedHistory   string
}

// GetCopyState fails as CheckCopy does.
func (m *Machine) GetCopyState() (*CopyState, error) {
	if err := m.CheckCopy(); err != nil {
		return nil, err
	}
	state := &CopyState{
		TranscriptSize: m.options.Transcript.Size(), ExecutedEnd: m.speculation.executedEnd,
		Substitutes: maps.Clone(m.refusals.substitutes), CompletedParts: maps.Clone(m.refusals.completedParts),
		ConcurrentOffsets: m.concurrentOffsets, RunningOffsets: map[uint32]int64{}, SavedHistory: m.options.SavedHistory,
	}
	for _, x := range m.exchanges {
		if x.submitted && x == m.findOldestExchange(x.channel) {
			state.RunningOffsets[x.channel] = x.inputOffset
		}
	}
	return state, nil
}

// NewFromCopyState returns the machine of a session that was disconnected in state,
// with unsaved writes. Only a Copy may follow.
func NewFromCopyState(state *CopyState, policy Policy, history Transcript) *Machine {
	m := &Machine{
		options: Options{Policy: policy, Transcript: history, Retention: true, SavedHistory: state.SavedHistory}, policy: policy, tier: protocol.Cheap,
		speculation:       speculationState{executedEnd: state.ExecutedEnd},
		refusals:          refusalState{substitutes: state.Substitutes, completedParts: state.CompletedParts},
		visit:             visitState{isUnsaved: true, hasWritten: true},
		concurrentOffsets: state.ConcurrentOffsets,
	}
	for number, offset := range state.RunningOffsets {
		m.exchanges = append(m.exchanges, &exchange{channel: number, inputOffset: offset, submitted: true})
	}
	m.saveRunningCommands()
	m.HandleAbort("restored from a backup")
	return m
}
