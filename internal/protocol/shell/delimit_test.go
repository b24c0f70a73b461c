package shell

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

// annotateOutput feeds chunks to a terminal. In the result, "|" follows each End.
func annotateOutput(chunks [][]byte) (annotated []byte) {
	var state terminal
	for _, chunk := range chunks {
		state.processOutput(chunk)
	}
	state.flushPartialMark()
	for _, output := range state.takeOutput() {
		if annotated = append(annotated, output.Data...); output.Has(protocol.End) {
			annotated = append(annotated, '|')
		}
	}
	return annotated
}

const markedSession = "motd\r\n" + promptMark + "a@b:~# |echo\r\n" + acceptMark + "\ra@b:~# text\r\n" + promptMark + "> |^C" +
	acceptMark + "\r" + promptMark + acceptMark + "\r\r\n" + promptMark + "a@b:~# |"

func TestMarkedPromptsAtAnySplit(t *testing.T) {
	stream := []byte(strings.ReplaceAll(markedSession, "|", ""))
	for chunkSize := 1; chunkSize <= len(stream); chunkSize++ {
		if actual := annotateOutput(slices.Collect(slices.Chunk(stream, chunkSize))); string(actual) != markedSession {
			t.Fatalf("chunks of %d bytes gave %q, expected %q", chunkSize, actual, markedSession)
		}
	}
}

func FuzzTerminal(f *testing.F) {
	f.Add([]byte(markedSession), uint8(3))
	f.Fuzz(func(t *testing.T, stream []byte, chunkSize uint8) {
		stream = bytes.ReplaceAll(stream, []byte("|"), nil)
		actual := annotateOutput(slices.Collect(slices.Chunk(bytes.Clone(stream), 1+int(chunkSize))))
		if !bytes.Equal(bytes.ReplaceAll(actual, []byte("|"), nil), stream) {
			t.Fatalf("output %q, expected %q", actual, stream)
		}
	})
}

// outputQueue is a decoy connection that ignores its input.
type outputQueue chan protocol.Message

func (q outputQueue) Read() (protocol.Message, error) {
	if output, ok := <-q; ok {
		return output, nil
	}
	return protocol.Message{}, io.EOF
}

func (outputQueue) Write(...protocol.Message) error { return nil }

func (q outputQueue) Close() error {
	close(q)
	return nil
}

// delimitChunks returns a connection that has received all of chunks.
func delimitChunks(t *testing.T, setup string, chunks ...string) protocol.Conn {
	queue := make(outputQueue, len(chunks))
	conn := DelimitTerminals(queue)
	t.Cleanup(func() { conn.Close() })
	_ = conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(setup)}, protocol.Message{Kind: KindShell})
	for _, chunk := range chunks {
		queue <- protocol.Message{Kind: KindData, Flags: protocol.Stream, Data: []byte(chunk)}
	}
	synctest.Wait()
	return conn
}

func TestAvailableTokenIsNotSplit(t *testing.T) {
	for _, prefix := range []string{"", strings.Repeat("x ", maxMergeSize)} {
		synctest.Test(t, func(t *testing.T) {
			conn := delimitChunks(t, "{}", prefix+"pid 43", "12\n")
			var joined, last []byte
			for len(joined) < len(prefix+"pid 4312\n") {
				output, _ := conn.Read()
				joined, last = append(joined, output.Data...), output.Data
			}
			if string(joined) != prefix+"pid 4312\n" || !bytes.HasSuffix(last, []byte("4312\n")) {
				t.Errorf("last message %.20q, expected the whole token", last)
			}
		})
	}
}

func TestOnlyAmbiguousPromptsWait(t *testing.T) {
	for prompt, expected := range map[string]time.Duration{promptMark + "x$ ": 0, "a@b:~# ": 0, promptMark: promptTimeout, "# ": promptTimeout} {
		synctest.Test(t, func(t *testing.T) {
			conn, start := delimitChunks(t, `{"terminal":{}}`, prompt), time.Now()
			for output := (protocol.Message{}); !output.Has(protocol.End); {
				output, _ = conn.Read()
			}
			if actual := time.Since(start); actual != expected {
				t.Errorf("prompt %q ended after %s of simulated time, expected %s", prompt, actual, expected)
			}
		})
	}
}

func TestTranslatedLineIsCorrectedWhileProgramReads(t *testing.T) {
	var state terminal
	state.processInput(protocol.Message{Data: []byte("cd old")})
	enter := state.processInput(protocol.Message{Flags: protocol.Submit | protocol.Translated, Data: []byte("\r"), Command: "cd newer"})
	if expected := "\x7f\x7f\x7fnewer\r"; string(enter.Data) != expected {
		t.Errorf("the keys are %q, expected %q", enter.Data, expected)
	}
	state.processOutput([]byte("cd old\b \b\b \b\b \bnewer\r\n"))
	if output := state.takeOutput(); len(output) != 2 || string(output[0].Data)+string(output[1].Data) != "cd old\r\n" {
		t.Errorf("the echo is %+v, expected the typed line alone", output)
	}
}

func TestUnmarkedPromptPrecedesTheEchoOfTypeAhead(t *testing.T) {
	const prompt = "a@b:~# |"
	for keys, expected := range map[string]string{
		"sleep 1\recho a":               "sleep 1\r\necho a\r\n" + prompt + "echo a\r\na\r\n" + prompt,
		"cd /\r\rpwd":                   "cd /\r\na@b:/# |\r\na@b:/# |pwd\r\n/\r\na@b:/# |",
		"{\r\tid\r}":                    "{\r\n> |\aid\r\n> |}\r\n0\r\n" + prompt,
		"id\r\x1b[A":                    "id\r\n0\r\n" + prompt + "id\r\n0\r\n" + prompt,
		"cat f\rid":                     "cat f\r\na@b:~# ls\r\n> text\r\n" + prompt + "id\r\n0\r\n" + prompt,
		"{\rlong\r}\rlong":              "{\r\n> |\r<ng\r\n> |}\r\n" + prompt + "\r<ng\r\n" + prompt,
		"head -3\r\tid\r> id\ra@b:~# x": "head -3\r\n\tid\r\n> id\r\na@b:~# x\r\n" + prompt,
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := make(outputQueue, 2)
			conn := DelimitTerminals(queue)
			defer conn.Close()
			_ = conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(`{"terminal":{}}`)}, protocol.Message{Kind: KindShell})
			markReplyEnds(queue, conn, prompt)
			for line := range strings.SplitSeq(keys, "\r") {
				_ = conn.Write(protocol.Message{Kind: KindData, Data: []byte(line)}, protocol.Message{Kind: KindData, Flags: protocol.Submit, Data: []byte("\r")})
			}
			if actual := markReplyEnds(queue, conn, expected); actual != expected {
				t.Errorf("the keys %q gave %q, expected %q", keys, actual, expected)
			}
		})
	}
}
