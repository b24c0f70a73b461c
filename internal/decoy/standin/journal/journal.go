// Package journal is the file format in which stand-in decoys record what they
// received and answered. A journal has one JSON Entry per line, the first of
// which is a Header. Times are Unix nanoseconds on the decoy's host.
package journal

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"
)

const (
	// Version is the version of the format.
	Version = 1
	// FilePattern matches the names of journal files.
	FilePattern = "journal-*.jsonl"
	// MaxReplySize is the length at which Exchange.Reply is truncated.
	MaxReplySize = 1 << 20
)

// Entry is one line of a journal. Exactly one of Header, Open, Exchange and
// CloseTime is set.
type Entry struct {
	Header *Header `json:"header,omitempty"`
	// Leg identifies a decoy connection within the file.
	Leg       uint64    `json:"leg,omitempty"`
	Open      *Open     `json:"open,omitempty"`
	Exchange  *Exchange `json:"exchange,omitempty"`
	CloseTime int64     `json:"close_time,omitempty"`
}

// Header identifies the format.
type Header struct {
	Version int `json:"version"`
}

// Open is the first entry of a leg.
type Open struct {
	Time     int64          `json:"time"`
	Decoy    string         `json:"decoy"`
	Tier     string         `json:"tier"`
	Protocol string         `json:"protocol"`
	Source   netip.AddrPort `json:"source"`
	Target   netip.AddrPort `json:"target"`
	// ConnectTime is when the attacker connected, on the proxy's clock.
	ConnectTime int64 `json:"connect_time"`
	// Number is the protocol.Binding.Leg of the connection.
	Number int `json:"number,omitempty"`
}

// Exchange is one input with its reply.
type Exchange struct {
	Channel uint32 `json:"channel,omitempty"`
	// IsCommand is false for file transfer packets and the start of a terminal.
	IsCommand bool   `json:"is_command,omitempty"`
	Command   string `json:"command,omitempty"`
	// InputSize is the number of input bytes in the exchange.
	InputSize int `json:"input_size,omitempty"`
	// InputTime is when the last input arrived.
	InputTime int64 `json:"input_time"`
	// ServiceTime runs from InputTime to the end of the reply and includes
	// InjectedDelay. It is zero if the leg closed before the reply ended.
	ServiceTime   time.Duration `json:"service_time,omitempty"`
	InjectedDelay time.Duration `json:"injected_delay,omitempty"`
	// A script on stdin is one exchange, whose Command is the latest line.
	// LineInputTime is when that line arrived, and LineOutputTime when the last
	// text after it left.
	LineInputTime  int64 `json:"line_input_time,omitempty"`
	LineOutputTime int64 `json:"line_output_time,omitempty"`
	// Reply holds the reply's text values, after injection and without terminal
	// echo. The pieces of a byte stream are one value.
	Reply []Text `json:"reply,omitempty"`
	// ExitStatus is that of an SSH command, in decimal.
	ExitStatus string `json:"exit_status,omitempty"`
	// Columns describes those of an SQL result, with one FormatColumn for each.
	Columns string `json:"columns,omitempty"`
	// UploadChecksum is set for an SFTP write. It is the CRC-32 (IEEE) of the data
	// of the channel's writes up to this one.
	UploadChecksum uint32 `json:"upload_checksum,omitempty"`
}

// FormatColumn returns one line of Exchange.Columns.
func FormatColumn(name string, properties ...any) string {
	return fmt.Sprintf("%q %v\n", name, properties)
}

// Text is one text value of a reply.
type Text struct {
	// Kind is the protocol's number for the message that held the value.
	Kind uint8  `json:"kind"`
	Data []byte `json:"data"`
}

// ReadFile calls visit for each entry of the journal at path. It ignores an
// unterminated last line, which a killed or running writer can leave.
func ReadFile(path string, visit func(Entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		var entry Entry
		if err == nil {
			err = json.Unmarshal(line, &entry)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		if lineNumber == 1 && (entry.Header == nil || entry.Header.Version != Version) {
			return fmt.Errorf("%s:1: expected a journal header with version %d", path, Version)
		}
		visit(entry)
	}
}
