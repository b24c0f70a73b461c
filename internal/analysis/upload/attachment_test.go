package upload

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
)

func TestAttachmentsAreDecodedAtAnyChunkSize(t *testing.T) {
	message := strings.ReplaceAll(`Content-Type: multipart/mixed;
 boundary=outer

--outer

text that is no attachment
--outer
Content-Type: message/rfc822

Content-Type: multipart/mixed; boundary=inner

--inner
Content-Disposition: attachment; filename="=?utf-8?q?=C3=BC?="
Content-Transfer-Encoding: BASE64

Zmlyc
3Q=
--inner--
--outer
Content-Type: text/plain; name=b
Content-Transfer-Encoding: quoted-printable

sec=
ond=3D

--outer
Content-Type: application/pdf

--outer-
cut`, "\n", "\r\n")
	expected := []string{`ü "first" false`, `b "second=\r\n" false`, `application/pdf "--outer-\r\ncut" true`}
	for chunkSize := 1; chunkSize <= len(message); chunkSize++ {
		var content bytes.Buffer
		var actual []string
		decoder := attachmentDecoder{extractor: &Extractor{
			OpenContent: func(int) io.Writer { return &content },
			ReportFile: func(file File) {
				actual = append(actual, fmt.Sprintf("%s %q %t", file.Name, content.Next(content.Len()), file.Partial))
			},
		}}
		for chunk := range slices.Chunk([]byte(message), chunkSize) {
			decoder.addData(chunk)
		}
		decoder.finishMessage(false)
		if !slices.Equal(actual, expected) {
			t.Fatalf("chunks of %d bytes give %q, expected %q", chunkSize, actual, expected)
		}
	}
}

func TestCostOfALineIsIndependentOfTheBoundaries(t *testing.T) {
	var decoder attachmentDecoder
	for depth := range 40 {
		boundary := fmt.Sprint(strings.Repeat("b", 50_000), depth)
		decoder.addData([]byte("Content-Type: multipart/mixed; boundary=" + boundary + "\r\n\r\n--" + boundary + "\r\n"))
	}
	line := []byte("\r\n")
	if count := testing.AllocsPerRun(100, func() { decoder.addData(line) }); count > 1 || len(decoder.delimiters) != 40 {
		t.Errorf("an empty line within %d multiparts takes %.0f allocations, expected at most 1 within 40", len(decoder.delimiters), count)
	}
}

func TestAttachmentsAreFoundUnderUnusualHeaders(t *testing.T) {
	const plain = "Content-Type: multipart/mixed; boundary=\"B\"\r\n"
	const body = "\r\n--B\r\nContent-Disposition: attachment; filename*=utf-8''a%3Bb\r\nContent-Transfer-Encoding: base64 (x)\r\n\r\nYWJj\r\n--B--\r\n.\r\n"
	for _, header := range []string{
		"Content-Type: (a (b\\))) multipart/mixed; boundary=\"B\" (generated)\r\n",
		"Content-Type: multipart/digest; boundary=D\r\n\r\n--D\r\n\r\n" + plain,
		"Subject: \x1b$B$\"\x1b(B\r\n" + plain,
		"content-type : multipart/related; type=text/html; broken; boundary=B; boundary=C\r\n",
		"From a@b.test Fri Jan 8 2027\r\n" + plain,
	} {
		if files := extractFiles(t, "smtp", []protocol.Message{newBody(header + body)}); files[0] != "attachment a;b partial=false abc" {
			t.Errorf("the files after %q are %q", header, files)
		}
	}
}

func TestParenthesesInsideAnUnquotedNameAreNoComment(t *testing.T) {
	if _, parameters := parseField("Content-Type: a/b; name=a(1).pdf (comment)", "Content-Type"); parameters["name"] != "a(1).pdf" {
		t.Errorf("the parameters are %q", parameters)
	}
}
