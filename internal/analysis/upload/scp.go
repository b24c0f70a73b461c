package upload

import (
	"bytes"
	"path"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var (
	scpSinkCommand = regexp.MustCompile(`(?:^|[\s;&|(/])scp(?:\s+-\w+)*\s+-\w*t\w*(?:\s+-[\w-]+)*\s+(.*)`)
	scpFileHeader  = regexp.MustCompile(`^C[0-7]{4} (\d{1,18}) (.*)`)
)

// scpDecoder follows the sender's side of the legacy scp protocol: header
// lines, of which a C line precedes the file's bytes and a zero byte.
type scpDecoder struct {
	extractor      *Extractor
	target         string
	header         []byte
	current        *content
	remainingBytes int64
}

// quoteRemover turns the words of a command, and of a shell that it starts, into plain text.
var quoteRemover = strings.NewReplacer(`'`, "", `"`, "", `\`, "")

// findSCPTarget reports whether command receives files by scp, and where it stores them.
func findSCPTarget(command string) (target string, found bool) {
	match := scpSinkCommand.FindStringSubmatch(quoteRemover.Replace(command))
	if match == nil {
		return "", false
	}
	return match[1], true
}

func (d *scpDecoder) addInput(input protocol.Message) {
	for data := input.Data; len(data) > 0 && input.Kind == shell.KindData; {
		if d.current == nil {
			data = d.readHeader(data)
			continue
		}
		size := min(int64(len(data)), d.remainingBytes)
		d.current.appendData(data[:size])
		if data, d.remainingBytes = data[size:], d.remainingBytes-size; d.remainingBytes == 0 {
			d.current.finishUpload(true)
			d.current = nil
		}
	}
}

func (d *scpDecoder) readHeader(data []byte) []byte {
	line, rest, isComplete := bytes.Cut(data, []byte("\n"))
	d.header = append(d.header, line[:min(len(line), maxNameSize-len(d.header))]...)
	if !isComplete {
		return nil
	}
	if fields := scpFileHeader.FindSubmatch(bytes.TrimLeft(d.header, "\x00")); fields != nil {
		// The protocol does not say whether target is a directory.
		name := d.target
		if path.Base(name) != string(fields[2]) {
			name = path.Join(name, string(fields[2]))
		}
		d.remainingBytes, _ = strconv.ParseInt(string(fields[1]), 10, 64) // 18 digits always fit.
		d.current = d.extractor.newContent(MethodSCP, name)
	}
	d.header = d.header[:0]
	return rest
}

func (d *scpDecoder) interrupt() { d.current.finishUpload(false) }
