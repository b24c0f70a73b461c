package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox"
)

func TestOutputOfAHostScriptIsBounded(t *testing.T) {
	box := acquireSlot(t, startMachine(t, Options{}), newBinding("ssh", "root")).(*sandboxSlot).sandbox
	const script = `head -c 8M /dev/zero >&2 || echo stderr; fallocate -n -l 8M /dev/stderr || echo fallocate; yes | head -c 8M`
	output, err := box.ReadOutput(t.Context(), sandbox.Command{Script: script, User: "root"}, 4096)
	testenv.RequireNoError(t, err)
	if expected := "stderr\nfallocate\ny\n"; len(output) != 4096 || string(output[:len(expected)]) != expected {
		t.Errorf("the output has %d bytes and starts with %.30q, expected 4096 and %q", len(output), output, expected)
	}
}
