package upload

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"io"
	"mime"
	"mime/quotedprintable"
	"slices"
	"strings"
)

const (
	// firstAttachmentNumber keeps the numbers of other files as stored indexes have them.
	firstAttachmentNumber = 1_000_000
	// maxHeaderSize also bounds the part of a line that is buffered.
	maxHeaderSize = 64 << 10
	// maxNestingDepth is Postfix's mime_nesting_limit.
	maxNestingDepth = 100
)

// attachmentDecoder finds the attachments of one message. Unlike mime/multipart it
// is given its input, so it needs neither a goroutine nor the whole message.
type attachmentDecoder struct {
	extractor *Extractor
	// delimiters has those of the enclosing multiparts, outermost first.
	delimiters []string
	// isDigest has an element for each of delimiters.
	isDigest     []bool
	isDigestPart bool
	line, header []byte
	isInBody     bool
	current      *content
	encoding     string
	// withheld is an incomplete base64 quantum, or a line ending that may precede a delimiter.
	withheld []byte
}

func (d *attachmentDecoder) addData(data []byte) {
	if d.isInBody && d.current == nil && len(d.delimiters) == 0 {
		return
	}
	for fragment := range bytes.Lines(data) {
		d.line = append(d.line, fragment...)
		if fragment[len(fragment)-1] == '\n' || len(d.line) >= maxHeaderSize {
			d.addLine(d.line)
			d.line = d.line[:0]
		}
	}
}

func (d *attachmentDecoder) addLine(line []byte) {
	text := string(bytes.TrimRight(line, " \t\r\n"))
	depth := slices.IndexFunc(d.delimiters, func(delimiter string) bool {
		suffix, hasPrefix := strings.CutPrefix(text, delimiter)
		return hasPrefix && (suffix == "" || suffix == "--")
	})
	switch {
	case depth >= 0:
		d.finishPart(true)
		d.delimiters, d.isInBody = d.delimiters[:depth+1], text != d.delimiters[depth]
		d.isDigestPart = d.isDigest[depth]
	case d.current != nil:
		d.decodeLine(line)
	case d.isInBody:
	case text == "":
		d.beginBody()
	case len(d.header) < maxHeaderSize:
		d.header = append(d.header, line...)
	}
}

// beginBody uses what can be parsed of a malformed header.
func (d *attachmentDecoder) beginBody() {
	header := string(d.header)
	mediaType, parameters := parseField(header, "Content-Type")
	disposition, dispositionParameters := parseField(header, "Content-Disposition")
	d.encoding, _ = parseField(header, "Content-Transfer-Encoding")
	if mediaType == "" && d.isDigestPart {
		mediaType = "message/rfc822"
	}
	name := cmp.Or(dispositionParameters["filename"], parameters["name"])
	d.header, d.isInBody, d.isDigestPart = nil, true, false
	switch {
	case strings.HasPrefix(mediaType, "multipart/") && len(d.delimiters) < maxNestingDepth:
		d.isDigest = append(d.isDigest[:len(d.delimiters)], mediaType == "multipart/digest")
		d.delimiters = append(d.delimiters, "--"+strings.TrimRight(parameters["boundary"], " \t"))
	case mediaType == "message/rfc822" && d.encoding != "base64":
		d.isInBody = false
	case name != "" || disposition == "attachment" || mediaType != "" && !strings.HasPrefix(mediaType, "text/"):
		decodedName, _ := new(mime.WordDecoder).DecodeHeader(name)
		d.current = d.extractor.newContent(MethodAttachment, cmp.Or(decodedName, name, mediaType))
	}
}

func (d *attachmentDecoder) decodeLine(line []byte) {
	if d.encoding == "base64" {
		for _, character := range line {
			if letter := character | 0x20; 'a' <= letter && letter <= 'z' || '/' <= character && character <= '9' || character == '+' {
				d.withheld = append(d.withheld, character)
			} else if character == '=' {
				d.decodeBase64(len(d.withheld))
			}
		}
		d.decodeBase64(len(d.withheld) / 4 * 4)
		return
	}
	text := bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
	ending := line[len(text):]
	if d.encoding == "quoted-printable" {
		if bytes.HasSuffix(bytes.TrimRight(text, " \t"), []byte("=")) {
			ending = nil
		}
		var err error
		text, err = io.ReadAll(quotedprintable.NewReader(bytes.NewReader(text)))
		d.current.file.Partial = d.current.file.Partial || err != nil
	}
	d.current.appendData(d.withheld)
	d.current.appendData(text)
	d.withheld = append(d.withheld[:0], ending...)
}

// decodeBase64 consumes the first size bytes of withheld.
func (d *attachmentDecoder) decodeBase64(size int) {
	decoded, err := base64.RawStdEncoding.AppendDecode(nil, d.withheld[:size])
	d.current.file.Partial = d.current.file.Partial || err != nil
	d.current.appendData(decoded)
	d.withheld = slices.Delete(d.withheld, 0, size)
}

func (d *attachmentDecoder) finishPart(isComplete bool) {
	if d.current != nil && d.encoding == "base64" {
		d.decodeBase64(len(d.withheld))
	}
	d.current.finishUpload(isComplete)
	d.current, d.header, d.withheld = nil, nil, nil
}

func (d *attachmentDecoder) finishMessage(isComplete bool) {
	if d.current != nil {
		d.addLine(d.line)
		d.finishPart(isComplete && len(d.delimiters) == 0)
	}
}
