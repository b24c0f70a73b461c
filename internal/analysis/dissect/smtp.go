package dissect

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"io"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/mail"
	"net/textproto"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

const (
	// maxDecodedMailSize is the length of a mail's prefix in which encoded text is decoded.
	maxDecodedMailSize = 1 << 20
	maxMailDepth       = 8
	maxMailLineSize    = 64 << 10
)

// smtpDissector shows a mail as it was sent, and then the decoded form of its encoded text.
type smtpDissector struct {
	plainDissector
	mail, partialLine []byte
}

func (d *smtpDissector) DescribeInput(input protocol.Message) []Part {
	if input.Kind != smtp.KindBody {
		return append(d.FlushParts(), d.plainDissector.DescribeInput(input)...)
	}
	d.mail = append(d.mail, input.Data[:min(len(input.Data), maxDecodedMailSize-len(d.mail))]...)
	text := slices.Concat(d.partialLine, input.Data)
	end := bytes.LastIndexByte(text, '\n') + 1
	if input.Has(protocol.Submit) || len(text)-end > maxMailLineSize {
		end = len(text)
	}
	d.partialLine = text[end:]
	parts := describeBytes(KindData, text[:end])
	isDotted := input.Command == smtp.EndOfData
	if isDotted || strings.HasSuffix(strings.ToUpper(input.Command), "LAST") {
		parts = append(parts, decodeMail(d.mail, isDotted)...)
		d.mail = nil
	}
	return parts
}

// FlushParts returns the end of a mail that has no line ending yet.
func (d *smtpDissector) FlushParts() []Part {
	line := d.partialLine
	d.partialLine = nil
	return describeBytes(KindData, line)
}

func decodeMail(content []byte, isDotted bool) []Part {
	var source io.Reader = bytes.NewReader(content)
	if isDotted {
		source = textproto.NewReader(bufio.NewReader(source)).DotReader()
	}
	message, err := mail.ReadMessage(source)
	if err != nil {
		return nil
	}
	var parts []Part
	subject, err := new(mime.WordDecoder).DecodeHeader(message.Header.Get("Subject"))
	if err == nil && subject != message.Header.Get("Subject") {
		parts = newParts(KindDecoded, "decoded subject: %s", subject)
	}
	return append(parts, decodeMailPart(textproto.MIMEHeader(message.Header), message.Body, maxMailDepth)...)
}

func decodeMailPart(header textproto.MIMEHeader, body io.Reader, remainingDepth int) (parts []Part) {
	mediaType, parameters, _ := mime.ParseMediaType(cmp.Or(header.Get("Content-Type"), "text/plain")) // A malformed type is not decoded.
	if strings.HasPrefix(mediaType, "multipart/") && remainingDepth > 0 {
		children := multipart.NewReader(body, parameters["boundary"])
		for child, err := children.NextRawPart(); err == nil; child, err = children.NextRawPart() {
			parts = append(parts, decodeMailPart(child.Header, child, remainingDepth-1)...)
		}
	}
	switch encoding := strings.ToLower(header.Get("Content-Transfer-Encoding")); {
	case !strings.HasPrefix(mediaType, "text/"):
		return parts
	case encoding == "base64":
		body = base64.NewDecoder(base64.StdEncoding, body)
	case encoding == "quoted-printable":
		body = quotedprintable.NewReader(body)
	default:
		return nil
	}
	text, _ := io.ReadAll(body) // The text up to an error is shown, after the original.
	return newParts(KindDecoded, "decoded %s:\n%s", mediaType, text)
}
