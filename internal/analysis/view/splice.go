package view

import (
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// spliceFilter selects the readable form of the messages after a packet splice: the proxy's
// raw bytes, or the agent's event.Message once TLS has begun.
type spliceFilter struct {
	isSpliced, isEncrypted, hasMessages bool
	// hiddenBytes counts the ciphertext for which no event.Message has arrived.
	hiddenBytes int
}

// filterRecord returns a record without a type in place of one that another shows.
func (f *spliceFilter) filterRecord(stored record.Record) record.Record {
	hidden := record.Record{Session: stored.Session, Sequence: stored.Sequence, Time: stored.Time}
	if f.isEncrypted && (stored.Type == record.Input || stored.Type == record.Output) {
		if message, err := stored.DecodeMessage(); err == nil && !f.hasMessages {
			f.hiddenBytes += len(message.Data)
		}
		return hidden
	}
	if stored.Type != record.Event {
		return stored
	}
	switch name, _ := stored.SplitEvent(); name {
	case event.Splice{}.EventName():
		f.isSpliced = true
	case event.Secret{}.EventName():
		f.isEncrypted = f.isSpliced
	case event.Message{}.EventName():
		if f.hasMessages, f.hiddenBytes = true, 0; f.isEncrypted {
			return stored.UnwrapMessage()
		}
	case event.Command{}.EventName():
		if f.hasMessages {
			return hidden
		}
	}
	return stored
}
