package event

// EventName implements Event.
func (Connect) EventName() string { return "connect" }

// EventName implements Event.
func (Close) EventName() string { return "close" }

// EventName implements Event.
func (Client) EventName() string { return "client" }

// EventName implements Event.
func (Secret) EventName() string { return "secret" }

// EventName implements Event.
func (Login) EventName() string { return "login" }

// EventName implements Event.
func (Refusal) EventName() string { return "refusal" }

// EventName implements Event.
func (Restore) EventName() string { return "restore" }

// EventName implements Event.
func (Attach) EventName() string { return "attach" }

// EventName implements Event.
func (HandoffBegin) EventName() string { return "handoff_begin" }

// EventName implements Event.
func (HandoffAbort) EventName() string { return "handoff_abort" }

// EventName implements Event.
func (Commit) EventName() string { return "commit" }

// EventName implements Event.
func (Divergence) EventName() string { return "divergence" }

// EventName implements Event.
func (Vote) EventName() string { return "vote" }

// EventName implements Event.
func (Egress) EventName() string { return "egress" }

// EventName implements Event.
func (Splice) EventName() string { return "splice" }

// EventName implements Event.
func (Command) EventName() string { return "command" }

// EventName implements Event.
func (Plaintext) EventName() string { return "plaintext" }

// EventName implements Event.
func (Program) EventName() string { return "program" }

// EventName implements Event.
func (FileChange) EventName() string { return "file_change" }

// EventName implements Event.
func (FileData) EventName() string { return "file_data" }

// EventName implements Event.
func (ActivityLoss) EventName() string { return "activity_loss" }
