package event

// ForwardedData repeats an input from the start of a direct-tcpip channel, for
// readers that see only events.
type ForwardedData struct {
	// Destination is HOST:PORT, in which an IPv6 address has no brackets.
	Destination string `json:"destination"`
	Channel     uint32 `json:"channel"`
	Data        string `json:"data"`
}

// EventName implements Event.
func (ForwardedData) EventName() string { return "forwarded_data" }
