package event

// Message is an input or an output that the agent parsed after a Splice. The proxy has
// logged it only as raw bytes, which may be encrypted.
type Message struct {
	IsOutput bool `json:"is_output,omitempty"`
	// Payload is the result of protocol.AppendMessage.
	Payload []byte `json:"payload"`
}

// EventName implements Event.
func (Message) EventName() string { return "message" }
