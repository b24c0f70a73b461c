package sqlwire

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestStatementIsAKnownReadOnlyBeforeTheFirstWrite(t *testing.T) {
	descriptor := CompleteDescriptor(func(protocol.Message) bool { return true }, protocol.Descriptor{})
	for command, expected := range map[string]bool{
		"COMMIT": true, "begin": true, "start transaction": true, "SET autocommit=1": true, "": true, "SELECT * FROM t;": true,
		"start slave": false, "BEGIN NOT ATOMIC delete from t; END": false,
	} {
		input := protocol.Message{Flags: protocol.Submit, Command: command}
		if isRead := descriptor.IsReadOnly(input) && !descriptor.MayHideWrite(input, false); isRead != expected || !descriptor.MayHideWrite(input, true) {
			t.Errorf("%q: a read before a write is %t, and after one %t", command, isRead, !descriptor.MayHideWrite(input, true))
		}
	}
}
