package visit

import (
	"encoding/json"
	"slices"
)

// RequestLogSizeLimit bounds RequestLog.Encoded.
const RequestLogSizeLimit = 16 << 10

// LoggedRequest is a request of a generic protocol that a cheap decoy has answered.
type LoggedRequest struct {
	SessionID string `json:"session_id"`
	// ReplyIndex is the index of its reply in the session. The greeting has index 0.
	ReplyIndex int    `json:"reply_index"`
	Data       []byte `json:"data"`
}

// RequestLog lists the requests of the sessions that have released the token without
// a slot, in the order of their replies. Each new slot of the visit replays them.
type RequestLog struct {
	// Encoded is a JSON array. A string keeps State comparable.
	Encoded string `json:"encoded,omitempty"`
	// IsFull is set once a request has not fitted. No later one is added, since it may depend on that one.
	IsFull bool `json:"full,omitempty"`
}

// ListRequests returns the entries, the oldest first.
func (l RequestLog) ListRequests() (requests []LoggedRequest) {
	if json.Unmarshal([]byte(l.Encoded), &requests) != nil {
		return nil
	}
	return requests
}

// appendRequests omits the requests that l has already, since a proposal can run several times.
func (l RequestLog) appendRequests(added []LoggedRequest) RequestLog {
	if l.IsFull {
		return l
	}
	requests, size := l.ListRequests(), max(len(l.Encoded), len("[]"))
	for _, request := range added {
		if slices.ContainsFunc(requests, func(other LoggedRequest) bool {
			return other.SessionID == request.SessionID && other.ReplyIndex >= request.ReplyIndex
		}) {
			continue
		}
		encoded, err := json.Marshal(request)
		size += len(encoded) + len(",")
		if l.IsFull = err != nil || size > RequestLogSizeLimit; l.IsFull {
			break
		}
		requests = append(requests, request)
	}
	if encoded, err := json.Marshal(requests); err == nil {
		l.Encoded = string(encoded)
	}
	return l
}

// LogRequests extends the RequestLog of a visit without a slot. It precedes Release.
func (m *Member) LogRequests(requests []LoggedRequest) {
	m.propose(func(state *State) {
		if !state.HasSlot() {
			state.Requests = state.Requests.appendRequests(requests)
		}
	})
}
