package event

import (
	"bytes"
	"encoding/json"
	"path"
	"regexp"
	"slices"
	"time"
)

// Origin names the session that caused an event inside a decoy. An agent logs
// those of a full machine in its own stream.
type Origin struct {
	SessionID string `json:"session_id"`
	// Decoy is empty for an emulator.
	Decoy string `json:"decoy"`
	Cause Cause  `json:"cause,omitzero"`
	// Report is zero unless a host has sent the event. AppendReportID sets it.
	Report ReportID `json:"report,omitzero"`
}

// ReportID identifies the copies of a host's report.
type ReportID struct {
	Number uint64 `json:"number"`
	// RepeatCount is the number of earlier agents to which the host may have sent it.
	RepeatCount int `json:"repeat_count,omitempty"`
}

// AppendReportID returns a copy of encoded, an Activity in the encoding of the log, with id.
func AppendReportID(encoded []byte, id ReportID) []byte {
	value, _ := json.Marshal(id) // It has only numbers.
	return slices.Concat(bytes.TrimSuffix(encoded, []byte("}\n")), []byte(`,"report":`), value, []byte("}\n"))
}

// GetOrigin implements Activity.
func (o Origin) GetOrigin() Origin { return o }

// Activity is an event that a decoy reports. Its content is untrusted.
type Activity interface {
	Event
	GetOrigin() Origin
}

// CommandID identifies a command that a full machine was sent. Only release 8d213c5 wrote it.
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
	// ExecutedFiles has the executable and an interpreter's script, unless they are the image's.
	// It is nil only in the events of releases up to 5e986ed4.
	ExecutedFiles []ExecutedFile `json:"executed_files,omitzero"`
	// IsReplacement is that of the slot's protocol.Binding.
	IsReplacement bool      `json:"replacement,omitempty"`
	CommandID     CommandID `json:"command_id,omitzero"`
}

// ExecutedFile is a file as it was at the start of a Program.
type ExecutedFile struct {
	// Path has its links resolved.
	Path string `json:"path"`
	// SHA256 is empty past the recorder's limit.
	SHA256 string `json:"sha256,omitempty"`
}

var interpreterName = regexp.MustCompile(`^(?:(?:ba|da|a|k|z)?sh|busybox|python|perl|php|ruby|node|lua|java)[\d.]*$`)

// IsInterpreter reports whether Path has the name of a program that runs scripts.
func (p Program) IsInterpreter() bool { return interpreterName.MatchString(path.Base(p.Path)) }

// inlineProgramOption matches an interpreter's name and an option that supplies the program, so that later arguments are data.
var inlineProgramOption = regexp.MustCompile(`^((perl|ruby|node|lua)[\d.]* -[0-9alnpw]*e|perl[\d.]* -[0-9alnpw]*E|python[\d.]* -[BEISsu]*[cm]|php[\d.]* -r)`)

// IsInlineOption reports whether argument makes an interpreter take its program from the command line.
func (p Program) IsInlineOption(argument string) bool {
	return argument == "-c" || inlineProgramOption.MatchString(path.Base(p.Path)+" "+argument)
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
	// URL is the argument of the downloader that has written the file.
	URL string `json:"url,omitempty"`
	// IsEmulated is set if an emulator has written the file. The session's own stream has the event then.
	IsEmulated bool      `json:"emulated,omitempty"`
	CommandID  CommandID `json:"command_id,omitzero"`
}

// SplitContent returns the events that precede c, which has the SHA256 of content.
func (c FileChange) SplitContent(content []byte) (chunks []FileData) {
	const chunkSize = 32 << 10
	for data := range slices.Chunk(content, chunkSize) {
		chunks = append(chunks, FileData{Origin: c.Origin, SHA256: c.SHA256, Offset: len(chunks) * chunkSize, Data: data})
	}
	return chunks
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
// received the same inputs. Only release 8d213c5 wrote it.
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
