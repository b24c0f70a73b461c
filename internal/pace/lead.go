package pace

import (
	"time"

	"decoysplice/internal/protocol"
)

// leadLimit excludes programs that go on working after their first line.
const leadLimit = 10 * time.Millisecond

// leadKey groups leads by the kind of input. A lead is mostly the time that a
// process takes to exit, which depends little on the program.
type leadKey struct {
	protocolName string
	kind         protocol.Kind
}

// ObserveLead records that the text of the reply to input came lead before its end.
func (m *Model) ObserveLead(protocolName string, input protocol.Message, lead time.Duration) {
	if lead > leadLimit {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recent := m.leads[leadKey{protocolName, input.Kind}]
	recent.addValue(float64(lead))
	m.leads[leadKey{protocolName, input.Kind}] = recent
}

// DrawLead returns a lead for input, or zero if none has been observed.
func (m *Model) DrawLead(protocolName string, input protocol.Message) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if recent, found := m.leads[leadKey{protocolName, input.Kind}]; found {
		return time.Duration(recent.drawValue())
	}
	return 0
}
