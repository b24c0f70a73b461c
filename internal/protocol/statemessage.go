package protocol

// IsStateMessage reports whether m is a delta, an expected delta, a quota, a state check or a verdict.
func (m Message) IsStateMessage() bool {
	return m.Kind == KindDelta || m.Kind == KindStateCheck || m.Kind == KindQuota
}
