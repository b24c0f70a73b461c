package pace

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// overrun is a reply that was released at actual because the cheap decoy had
// not answered by drawn. Pacing can only delay, so overruns would shift the
// distribution unless later draws offset them.
type overrun struct{ drawn, actual time.Duration }

// ObserveOverrun records an overrun of the reply to input.
func (m *Model) ObserveOverrun(protocolName string, input protocol.Message, drawn, actual time.Duration) {
	const overrunLimit = 32
	class := Classify(protocolName, input)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if recent := m.classes[key{protocolName, class}]; recent != nil {
		if len(recent.overruns) == overrunLimit {
			recent.overruns = slices.Delete(recent.overruns, 0, 1)
		}
		recent.overruns = append(recent.overruns, overrun{drawn, actual})
	}
}

// offsetOverrun returns latency, unless an overrun has already produced about
// that value. It then returns the draw that the overrun left unused.
func (c *classLatencies) offsetOverrun(latency time.Duration) time.Duration {
	index := slices.IndexFunc(c.overruns, func(o overrun) bool { return (o.actual - latency).Abs() < latency/10 })
	if index >= 0 {
		latency = c.overruns[index].drawn
		c.overruns = slices.Delete(c.overruns, index, index+1)
	}
	return latency
}
