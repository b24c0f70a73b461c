package record

// Fences maps sessions to the epoch of the proxy that has taken them over. No further
// record of a lower epoch counts as durable.
type Fences map[SessionID]uint16

// AddAll keeps the higher epoch of each session.
func (f Fences) AddAll(other Fences) {
	for session, epoch := range other {
		f[session] = max(f[session], epoch)
	}
}
