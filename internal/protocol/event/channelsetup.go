package event

// ChannelSetup repeats what a client has requested for an SSH channel before
// its program, for readers that see only events.
type ChannelSetup struct {
	// Terminal is nil unless the channel has one.
	Terminal *TerminalSize `json:"terminal,omitempty"`
	// Environment holds the accepted variables as NAME=VALUE.
	Environment []string `json:"environment,omitempty"`
}

// TerminalSize is in characters.
type TerminalSize struct {
	Width  int `json:"width"`
	Height int `json:"height"`
}

// EventName implements Event.
func (ChannelSetup) EventName() string { return "channel_setup" }
