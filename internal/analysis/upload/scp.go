package upload

import (
	"bytes"
	"path"
	"regexp"
	"strconv"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var (
	scpSinkCommand = regexp.MustCompile(`(?:^|[\s;&/])scp(?: -\w+)* -\w*t\w*(?: -[\w-]+)* +(.*)`)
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

func newSCPDecoder(extractor *Extractor, command string) *scpDecoder {
	return &scpDecoder{extractor: extractor, target: scpSinkCommand.FindStringSubmatch(command)[1]}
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
