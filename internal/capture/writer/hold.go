package writer

import "time"

// holdPollInterval is the period at which the condition of SetHoldCondition is checked while it is true.
const holdPollInterval = 5 * time.Millisecond

// SetHoldCondition makes the writer submit no batch while isHeld, which must not block, is true.
func (w *Writer) SetHoldCondition(isHeld func() bool) { w.holdCondition.Store(&isHeld) }

func (w *Writer) isHeld() bool {
	condition := w.holdCondition.Load()
	return condition != nil && (*condition)()
}

// WaitWhileHeld reports whether it had to wait for the condition of SetHoldCondition.
func (s *Stream) WaitWhileHeld() (hasWaited bool) {
	for ; s.writer.isHeld(); hasWaited = true {
		select {
		case <-time.After(holdPollInterval):
		case <-s.writer.done:
			return true
		}
	}
	return hasWaited
}
