package event

import "time"

// Origin names the session that caused an event inside a full machine. An agent
// logs such events in its own stream.
type Origin struct {
	SessionID string `json:"session_id"`
	Decoy     string `json:"decoy"`
}

// GetOrigin implements Activity.
func (o Origin) GetOrigin() Origin { return o }

// Activity is an event that a full machine reports. Its content is untrusted.
type Activity interface {
	Event
	GetOrigin() Origin
}

// CommandID identifies a command that a full machine was sent. Its zero value identifies none.
type CommandID struct {
	// Leg is that of the connection's protocol.Binding.
	Leg int `json:"leg"`
	// Number counts the connection's protocol.Submit inputs, from 1.
	Number int `json:"number"`
}

// Program is the start of a program.
type Program struct {
	Origin
	// Path is that of the executable or script, with links resolved.
	Path      string   `json:"path"`
	Arguments []string `json:"arguments"`
	Directory string   `json:"directory"`
	// IsTruncated is set if Arguments lacks its end.
	IsTruncated bool `json:"truncated,omitempty"`
	// IsReplacement is that of the slot's protocol.Binding. No Discard applies to such a slot.
	IsReplacement bool `json:"replacement,omitempty"`
	// CommandID is the slot's latest command, if that is known.
	CommandID CommandID `json:"command_id,omitzero"`
}

// FileChange is one version of a regular file that was created or changed.
type FileChange struct {
	Origin
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Mode holds the permission bits, in octal.
	Mode string `json:"mode"`
	// SHA256 names the FileData events that precede this one. If it is empty, Omission says why.
	SHA256   string `json:"sha256,omitempty"`
	Omission string `json:"omission,omitempty"`
	// IsDeleted is set if the file was already deleted when it was read.
	IsDeleted bool `json:"deleted,omitempty"`
	// CommandID is the slot's latest command, if that is known and precedes the change.
	CommandID CommandID `json:"command_id,omitzero"`
}

// FileData is a part of the content of a FileChange.
type FileData struct {
	Origin
	SHA256 string `json:"sha256"`
	Offset int    `json:"offset"`
	Data   []byte `json:"data"`
}

// ActivityLoss counts what a limit has kept out of the log.
type ActivityLoss struct {
	Origin
	ProgramCount int `json:"program_count,omitempty"`
	FileCount    int `json:"file_count,omitempty"`
}

// MaxFileSize is the size of the largest file whose content is recorded.
const MaxFileSize = 16 << 20

// Discard reports that a handoff has committed to another full machine than Decoy, which has
// received the same inputs. What Decoy reports about them is a duplicate.
type Discard struct {
	Decoy string `json:"decoy"`
	// Overlap is the time since the end of the last input that the winner replays
	// without reporting it. It is 0 if there is no such input.
	Overlap time.Duration `json:"overlap_ns,omitempty"`
	// RefusedCommand replaces the other fields if the attacker was told that this command had
	// no effect. Its programs and files belong to a slot that the session has left.
	RefusedCommand CommandID `json:"refused_command,omitzero"`
}

// EventName implements Event.
func (Discard) EventName() string { return "discard" }
