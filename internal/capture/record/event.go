package record

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/protocol/event"
)

// ErrUnknownEvent reports an event name that this version does not define.
var ErrUnknownEvent = errors.New("unknown event")

var eventDecoders = map[string]func([]byte) (event.Event, error){
	event.Connect{}.EventName():       decodeEventAs[event.Connect],
	event.Close{}.EventName():         decodeEventAs[event.Close],
	event.Client{}.EventName():        decodeEventAs[event.Client],
	event.Secret{}.EventName():        decodeEventAs[event.Secret],
	event.Login{}.EventName():         decodeEventAs[event.Login],
	event.Refusal{}.EventName():       decodeEventAs[event.Refusal],
	event.Restore{}.EventName():       decodeEventAs[event.Restore],
	event.Attach{}.EventName():        decodeEventAs[event.Attach],
	event.HandoffBegin{}.EventName():  decodeEventAs[event.HandoffBegin],
	event.HandoffReply{}.EventName():  decodeEventAs[event.HandoffReply],
	event.HandoffAbort{}.EventName():  decodeEventAs[event.HandoffAbort],
	event.Commit{}.EventName():        decodeEventAs[event.Commit],
	event.RuleMatch{}.EventName():     decodeEventAs[event.RuleMatch],
	event.Divergence{}.EventName():    decodeEventAs[event.Divergence],
	event.Splice{}.EventName():        decodeEventAs[event.Splice],
	event.Command{}.EventName():       decodeEventAs[event.Command],
	event.Message{}.EventName():       decodeEventAs[event.Message],
	event.Discard{}.EventName():       decodeEventAs[event.Discard],
	event.Plaintext{}.EventName():     decodeEventAs[event.Plaintext],
	event.ProxyLoss{}.EventName():     decodeEventAs[event.ProxyLoss],
	event.Migration{}.EventName():     decodeEventAs[event.Migration],
	event.Vote{}.EventName():          decodeEventAs[event.Vote],
	event.Egress{}.EventName():        decodeEventAs[event.Egress],
	event.Program{}.EventName():       decodeEventAs[event.Program],
	event.FileChange{}.EventName():    decodeEventAs[event.FileChange],
	event.FileData{}.EventName():      decodeEventAs[event.FileData],
	event.ForwardedData{}.EventName(): decodeEventAs[event.ForwardedData],
	event.ChannelSetup{}.EventName():  decodeEventAs[event.ChannelSetup],
	event.ActivityLoss{}.EventName():  decodeEventAs[event.ActivityLoss],
}

// ListEventNames returns those that DecodeEvent knows.
func ListEventNames() []string { return slices.Sorted(maps.Keys(eventDecoders)) }

func decodeEventAs[T event.Event](encoded []byte) (event.Event, error) {
	var details T
	if err := exactjson.Unmarshal(encoded, &details); err != nil {
		return nil, fmt.Errorf("%w: event %q: %w", ErrMalformed, details.EventName(), err)
	}
	return details, nil
}

// EncodeEvent returns the payload of an Event record: the name of details, a
// space and its JSON encoding.
func EncodeEvent(details event.Event) ([]byte, error) {
	encoded, err := exactjson.Marshal(details)
	if err != nil {
		return nil, fmt.Errorf("encode event %q: %w", details.EventName(), err)
	}
	payload := slices.Concat([]byte(details.EventName()), []byte(" "), encoded, []byte("\n"))
	if len(payload) > MaxPayloadSize {
		return nil, fmt.Errorf("event %q has %d bytes, which exceeds %d", details.EventName(), len(payload), MaxPayloadSize)
	}
	return payload, nil
}

// SplitEvent returns the name and the JSON encoding in an Event record.
func (r Record) SplitEvent() (name string, encoded []byte) {
	prefix, encoded, _ := bytes.Cut(r.Payload, []byte(" "))
	return string(prefix), bytes.TrimSpace(encoded)
}

// DecodeEvent decodes an Event record to a value such as event.Connect.
func (r Record) DecodeEvent() (event.Event, error) {
	name, encoded := r.SplitEvent()
	decode, ok := eventDecoders[name]
	if !ok {
		return nil, fmt.Errorf("%w %q", ErrUnknownEvent, name)
	}
	return decode(encoded)
}

// subjectPrefix starts the JSON of an event.Activity, and of an event.Egress that has a session.
const subjectPrefix = `{"session_id":"`

// FindSubject returns the session that an event.Egress or event.Activity is about.
// Agents log those in streams of their own, because a stream has only one writer.
func (r Record) FindSubject() (SessionID, bool) {
	if r.Type != Event {
		return SessionID{}, false
	}
	_, encoded := r.SplitEvent()
	rest, hasSubject := bytes.CutPrefix(encoded, []byte(subjectPrefix))
	if !hasSubject {
		return SessionID{}, false
	}
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	id, err := Parse(string(text))
	return id, err == nil
}

// UnwrapMessage returns the Input or Output in an event.Message, and any other record unchanged.
func (r Record) UnwrapMessage() Record {
	if r.Type != Event {
		return r
	}
	if name, _ := r.SplitEvent(); name == (event.Message{}).EventName() {
		details, _ := r.DecodeEvent() // A malformed event stays an event.
		if message, ok := details.(event.Message); ok {
			if r.Type, r.Payload = Input, message.Payload; message.IsOutput {
				r.Type = Output
			}
		}
	}
	return r
}
