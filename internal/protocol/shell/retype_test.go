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
