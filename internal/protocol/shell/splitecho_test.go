package shell

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestEchoOfACorrectionIsHiddenAtAnySplit(t *testing.T) {
	const output, expected = "43\b \b\b \b987\r\n987\r\n", "43\r\n987\r\n"
	for splitIndex := range len(output) {
		var reading terminal
		reading.processInput(protocol.Message{Data: []byte("43")})
		reading.processInput(protocol.Message{Data: []byte("\r"), Flags: protocol.Submit | protocol.Translated, Command: "987"})
		reading.processOutput([]byte(output[:splitIndex]))
		reading.processOutput([]byte(output[splitIndex:]))
		var actual []byte
		for _, message := range reading.takeOutput() {
			actual = append(actual, message.Data...)
		}
		if string(actual) != expected {
			t.Errorf("with a split at %d, the output is %q, expected %q", splitIndex, actual, expected)
		}
	}
}
