package pace

import (
	"time"

	"decoysplice/internal/protocol"
)

// leadLimit excludes programs that go on working after their first line.
const leadLimit = 10 * time.Millisecond

// leadKey groups leads by the kind of input, for classes that have none of their own.
type leadKey struct {
	protocolName string
	kind         protocol.Kind
}

// ObserveLead records that the text of the reply to input came lead before its end. The link
// may merge the parts of a replayed reply, so the leads with isLive take precedence.
func (m *Model) ObserveLead(protocolName string, input protocol.Message, lead time.Duration, isLive bool) {
	if lead > leadLimit {
		return
	}
	class := key{protocolName, Classify(protocolName, input)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if own := m.classes[class]; own != nil && isLive {
		own.liveLeads.addValue(float64(lead))
	} else if own != nil {
		own.leads.addValue(float64(lead))
	}
	recent := m.leads[leadKey{protocolName, input.Kind}]
	recent.addValue(float64(lead))
	m.leads[leadKey{protocolName, input.Kind}] = recent
}

// DrawLead returns a lead for input, or zero if none has been observed.
func (m *Model) DrawLead(protocolName string, input protocol.Message) time.Duration {
	class := key{protocolName, Classify(protocolName, input)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if own := m.classes[class]; own != nil {
		if w := selectWindow(&own.liveLeads, &own.leads); w != nil {
			return time.Duration(w.drawValue())
		}
	}
	if recent, found := m.leads[leadKey{protocolName, input.Kind}]; found {
		return time.Duration(recent.drawValue())
	}
	return 0
}
