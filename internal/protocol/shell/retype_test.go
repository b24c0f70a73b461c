package shell

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestRetypingInsideALineHasNoEcho(t *testing.T) {
	for _, insertion := range []string{"", "\x1b[1@", "\x1b[@", "\x1b[4h"} {
		var state terminal
		state.processOutput([]byte(promptMark + "a@b:~# "))
		state.takeOutput()
		state.processInput(protocol.Message{Data: []byte("id\x02")})
		state.processInput(protocol.Message{Flags: protocol.Submit | protocol.Translated, Data: []byte("\r"), Command: "id"})
		state.processOutput([]byte("id\b" + insertion + "`d\b\b\b\x1b[Kid\r\n" + acceptMark))
		if actual, expected := string(state.takeOutput()[0].Data), "id\b\r\n"; actual != expected {
			t.Errorf("the echo is %q, expected %q", actual, expected)
		}
	}
}

func TestSentinelIsNotInsertedWithEditedText(t *testing.T) {
	for typed, expected := range map[string]byte{"d\x01i": 0, "id": '`', "id\x02": '`', pasteStart + "id" + pasteEnd: '`'} {
		var state terminal
		state.processOutput([]byte(promptMark + "a@b:~# "))
		state.processInput(protocol.Message{Data: []byte(typed)})
		enter := state.processInput(protocol.Message{Flags: protocol.Submit | protocol.Translated | protocol.Approximate, Data: []byte("\r"), Command: "id"})
		if enter.Data[0] != expected {
			t.Errorf("the keys after %q are %q, expected them to start with %q", typed, enter.Data, expected)
		}
	}
}
