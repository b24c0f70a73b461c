package shell

import (
	"strings"
	"testing"
	"testing/synctest"

	"decoysplice/internal/protocol"
)

func TestOnlyTheEchoOfAQueuedLineFollowsAContinuationPrompt(t *testing.T) {
	const prompt = "a@b:~# |"
	type line struct{ keys, command string }
	for name, test := range map[string]struct {
		lines    []line
		expected string // "|" marks the end of a reply.
	}{
		"edited input of a program": {
			[]line{{"head -2", "head -2"}, {"hello", "hello"}, {"> helx\x7flo", "> hello"}},
			"head -2\r\nhello\r\n> hello\r\n" + prompt,
		},
		"text with the first byte of an edited line": {
			[]line{{"cat g", "cat g"}, {"x\x7fecho", "echo"}},
			"cat g\r\n> example\r\n" + prompt + "echo\r\n\r\n" + prompt,
		},
		"text with the first key of an edited line": {
			[]line{{"cat g", "cat g"}, {"ecx\x7fho", "echo"}},
			"cat g\r\n> example\r\n" + prompt + "echo\r\n\r\n" + prompt,
		},
		"continuation that readline edits": {
			[]line{{"{", "{"}, {"ecx\x7fho", "echo"}, {"}", "}"}},
			"{\r\n> |ecx\b \bho\r\n> |}\r\n\r\n" + prompt,
		},
		"continuation that both editors change": {
			[]line{{"{", "{"}, {"ecx\x7fo\x02h", "echo"}, {"}", "}"}},
			"{\r\n> |eco\bho\b\r\n> |}\r\n\r\n" + prompt,
		},
		"edited continuation": {
			[]line{{"{", "{"}, {"x\x7fecho", "echo"}, {"x\x7f", ""}, {"x\x7ftrue", "true"}, {"}", "}"}},
			"{\r\n> |echo\r\n> |\r\n> |tr\r<ue\r\n> |}\r\n\r\n" + prompt,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := make(outputQueue, 2)
			conn := DelimitTerminals(queue)
			defer conn.Close()
			_ = conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(`{"terminal":{}}`)}, protocol.Message{Kind: KindShell})
			markReplyEnds(queue, conn, prompt)
			for _, line := range test.lines {
				_ = conn.Write(protocol.Message{Kind: KindData, Data: []byte(line.keys)},
					protocol.Message{Kind: KindData, Flags: protocol.Submit, Data: []byte("\r"), Command: line.command})
			}
			if actual := markReplyEnds(queue, conn, test.expected); actual != test.expected {
				t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
			}
		})
	}
}

// markReplyEnds sends annotated without its "|" through queue, and returns it with one at each end that conn finds.
func markReplyEnds(queue outputQueue, conn protocol.Conn, annotated string) (actual string) {
	queue <- protocol.Message{Kind: KindData, Flags: protocol.Stream, Data: []byte(strings.ReplaceAll(annotated, "|", ""))}
	queue <- protocol.Message{Channel: 1, Kind: KindData}
	for output, _ := conn.Read(); output.Channel == 0; output, _ = conn.Read() {
		if actual += string(output.Data); output.Has(protocol.End) {
			actual += "|"
		}
	}
	return actual
}
