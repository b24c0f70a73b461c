package verify_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

func newContent(text string) protocol.Message {
	message := newStream(text)
	message.Flags |= protocol.Opaque
	return message
}

func (l *leg) hasUploadDivergence() bool {
	divergence := l.Compare(verify.Exchange{})
	return divergence != nil && strings.Contains(divergence.Reason, "uploaded file")
}

func TestUploadIsUnchangedAndDivergesOnIdentifierForAnySplit(t *testing.T) {
	for content, expectedDivergence := range map[string]bool{
		"kill 700\n":                        true,
		"kill 700":                          true,
		"kill 700\n\x00":                    true,
		"kill 4312\n":                       true,
		"P=700\nsleep 1\nkill $P\n":         true,
		"cd /tmp/tmp.AAAAAAAAAA\n":          true,
		"ustar\x00/tmp/tmp.AAAAAAAAAA\x00a": true,
		"kill 7001\n":                       false,
		"seq 700\nport=700\n700\n":          false,
		"Please wait 700 ms.\n":             false,
		"\x7fELF\x00\x01700\x004312 6316":   false,
		"cd /tmp/tmp.CCCCCCCCCC\n":          false,
	} {
		for messageSize := 1; messageSize <= len(content); messageSize++ {
			current := newTranslatingLeg(t)
			current.requireMatch("echo $!", "700\n", "800\n")
			for piece := range slices.Chunk([]byte(content), messageSize) {
				if actual := current.TranslateInput(newContent(string(piece))).Data; string(actual) != string(piece) {
					t.Fatalf("the decoy gets %q, expected %q", actual, piece)
				}
			}
			current.TranslateInput(protocol.Message{Kind: shell.KindEOF, Flags: protocol.Continue})
			if actual := current.hasUploadDivergence(); actual != expectedDivergence {
				t.Errorf("%q in messages of %d bytes: divergence is %t, expected %t", content, messageSize, actual, expectedDivergence)
			}
		}
	}
}

func TestLineTypedIntoFileIsNotTranslated(t *testing.T) {
	const line, keys = "kill 4312", protocol.Interactive | protocol.Stream
	for command, isUpload := range map[string]bool{"cat > run": true, "cd /tmp; tee -a run": true, "cat a > b": false, "sh": false, "id | tee a": false} {
		current := newTranslatingLeg(t)
		submitLine := func(text string) string {
			return current.TranslateInput(protocol.Message{Kind: shell.KindData, Flags: keys | protocol.Submit, Data: []byte("\r"), Command: text}).Command
		}
		submitLine(command)
		if actual := submitLine(line); (actual == line) != isUpload || current.hasUploadDivergence() != isUpload {
			t.Errorf("%q reads %q with divergence %t", command, actual, current.hasUploadDivergence())
		}
		current.TranslateInput(protocol.Message{Kind: shell.KindData, Flags: keys | protocol.Opaque, Data: []byte("\x04")})
		if submitLine(line) == line {
			t.Errorf("the line after the EOF of %q is not translated", command)
		}
	}
}

func TestDownloadIsComparedExactlyAndUnchanged(t *testing.T) {
	const stored = "tmp.BBBBBBBBBB\n"
	current := newTranslatingLeg(t)
	if current.Compare(verify.Exchange{Expected: []protocol.Message{newContent("tmp.AAAAAAAAAA\n")}, Actual: []protocol.Message{newContent(stored)}}) == nil {
		t.Error("downloads that differ in a mapped token match")
	}
	if actual := string(current.TranslateOutput(newContent(stored)).Data); actual != stored {
		t.Errorf("the download is %q, expected %q", actual, stored)
	}
}
