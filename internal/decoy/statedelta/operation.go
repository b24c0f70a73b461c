// Package statedelta is the format of protocol.Delta for SSH: the changes of a
// machine's files, accounts, login records and jobs, with concrete bytes and times.
// Deltas come from untrusted decoys, so only a decoy may decode one.
package statedelta

import (
	"hash/crc32"
	"strings"
	"time"
)

// InlineSizeLimit is the length of the prefix of a file that Operations holds. Later bytes are in Payload.
const InlineSizeLimit = 64 << 10

// PathSizeLimit is the length of the longest Path or Source.
const PathSizeLimit = 4095

// File types of Attributes.Mode, as in stat(2).
const (
	TypeMask      = 0o170000
	TypeRegular   = 0o100000
	TypeDirectory = 0o040000
)

// Kind selects the fields that an Operation uses. Kinds are stored: never renumber one.
type Kind uint8

const (
	// Create adds an empty regular file or directory at Path, with Mode, UID and GID.
	Create Kind = iota + 1
	// Write puts Data at Offset of Path.
	Write
	// WritePayload puts the next Length bytes of the delta's Payload at Offset of Path.
	WritePayload
	// CopyRange puts the first Length bytes of Source at Offset of Path.
	CopyRange
	// Truncate shortens Path to Length.
	Truncate
	// Replace makes Data the whole content of Path, which exists. Data depends on the time, so a
	// follower takes it instead of comparing it.
	Replace
	// Rename moves Source to Path, which it may replace.
	Rename
	// Remove unlinks the file or empty directory at Path.
	Remove
	// SetAttributes sets the mode, owner and times of Path. It follows the other operations on
	// that file, or on the entries of that directory, possibly in a later delta.
	SetAttributes
	// Summarize gives an emulator the LineCount of Path, which exceeds InlineSizeLimit, and in
	// Data the marshaled state of its SHA-256. A full machine ignores it.
	Summarize
	// AddAccount creates User with UID as a login does, at StartTime, unless it exists.
	AddAccount
	// AddLogin records a terminal session of User on pts/0, from StartTime to EndTime.
	AddLogin
	// ReportDirectory gives Path as the working directory of the shell on Channel, or is empty if
	// that cannot be compared. It matters only in an expected delta, and only while that channel is open.
	ReportDirectory
	// AddJob describes a sleep that has outlived its connection. User, with UID, runs it as process PID from
	// StartTime to EndTime. Data has its arguments, separated by spaces.
	AddJob
)

// Comparison says how a follower compares the content of a file.
type Comparison uint8

const (
	// CompareNothing is for a directory, and for content that the emulator does not know or that has identifiers.
	CompareNothing Comparison = iota
	// CompareSize compares Attributes.Size.
	CompareSize
	// CompareChecksum compares Attributes.Size and Attributes.Checksum.
	CompareChecksum
)

// Attributes is the state of a file after a change.
type Attributes struct {
	// Mode includes the file type.
	Mode, UID, GID uint32
	// HasExplicitMode is set after a chmod(2). Any other Mode depends on the machine. It is rendered, and not encoded.
	HasExplicitMode bool
	// A zero time stays as it is.
	AccessTime, ModTime time.Time

	Comparison Comparison
	Size       int64
	// Checksum is the result of UpdateChecksum for the content.
	Checksum uint32
}

// Operation is one step of a delta.
type Operation struct {
	Kind Kind
	// Path and Source are absolute and clean, and no component is a symbolic link.
	Path, Source   string
	Offset, Length int64
	Data           []byte
	Attributes
	LineCount int64

	User               string
	StartTime, EndTime time.Time
	Channel, PID       uint32
}

// ListArguments returns those of an AddJob, from the name of the program on.
func (o Operation) ListArguments() []string { return strings.Fields(string(o.Data)) }

// UpdateChecksum extends checksum, which is 0 for an empty file, with data. It is hash/crc32's IEEE.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, data)
}
