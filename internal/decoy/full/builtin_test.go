package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/adapters"
)

func TestBuiltinSlotServesUntilItIsClosed(t *testing.T) {
	binding := newBinding("smtp", "")
	slot := acquireSlot(t, startMachine(t, Options{Protocols: []string{"smtp"}, Adapters: adapters.New(nil)}), binding)
	conn, err := slot.Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	defer conn.Close()
	greeting, err := conn.Read()
	testenv.RequireNoError(t, err)
	expectMatch(t, string(greeting.Data), "^220 web-07 ")
	testenv.RequireNoError(t, slot.Close())
	if message, err := conn.Read(); err == nil {
		t.Errorf("a closed slot sent %q", message.Data)
	}
}
