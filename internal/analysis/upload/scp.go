package upload

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var (
	scpSinkCommand     = regexp.MustCompile(`(?:^|[\s;&|(/])scp(?:\s+-\w+)*\s+-\w*t\w*(?:\s+-[\w-]+)*\s+(.*)`)
	scpFileHeader      = regexp.MustCompile(`^C[0-7]{4} (\d{1,18}) (.*)`)
	scpDirectoryHeader = regexp.MustCompile(`^D[0-7]{4} \d+ (.*)`)
)

// maxDirectoryCount is the number of nested directories that a name includes.
const maxDirectoryCount = 64

// scpDecoder follows the sender's side of the legacy scp protocol: header
// lines, of which a C line precedes the file's bytes and a zero byte.
type scpDecoder struct {
	extractor *Extractor
	target    string
	header    []byte
	// directories has the names of the outermost of depth open directories.
	directories    []string
	depth          int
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
	header := bytes.TrimLeft(d.header, "\x00")
	if fields := scpFileHeader.FindSubmatch(header); fields != nil {
		d.remainingBytes, _ = strconv.ParseInt(string(fields[1]), 10, 64) // 18 digits always fit.
		d.current = d.extractor.newContent(MethodSCP, d.buildPath(string(fields[2])))
	} else if fields := scpDirectoryHeader.FindSubmatch(header); fields != nil {
		if d.depth++; d.depth <= maxDirectoryCount {
			d.directories = append(d.directories, string(fields[1]))
		}
	} else if string(header) == "E" && d.depth > 0 {
		d.depth--
		d.directories = d.directories[:min(d.depth, len(d.directories))]
	}
	d.header = d.header[:0]
	return rest
}

func (d *scpDecoder) buildPath(fileName string) string {
	names := append(slices.Clone(d.directories), fileName)
	// The protocol does not say whether target is an existing directory.
	if path.Base(d.target) == names[0] {
		names = names[1:]
	}
	if len(names) == 0 {
		return d.target
	}
	return path.Join(d.target, path.Join(names...))
}

func (d *scpDecoder) interrupt() { d.current.finishUpload(false) }
