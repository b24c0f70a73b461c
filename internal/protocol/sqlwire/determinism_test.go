package sqlwire

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestOnlyAPlainQueryCannotCompleteAWrite(t *testing.T) {
	descriptor := CompleteDescriptor(func(protocol.Message) bool { return true }, protocol.Descriptor{})
	for command, expected := range map[string]bool{
		"COMMIT": true, "end": true, "begin": true, "start transaction": true, "SET autocommit=1": true, "": true, "select 1; commit": true,
		"SELECT * FROM t;": false, "show tables": false,
	} {
		if actual := descriptor.MayCompleteWrite(protocol.Message{Flags: protocol.Submit, Command: command}); actual != expected {
			t.Errorf("MayCompleteWrite(%q) is %t", command, actual)
		}
	}
}
