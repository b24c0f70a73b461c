package verify_test

import (
	"testing"

	"decoysplice/internal/protocol/shell"
)

func TestUUIDOfAStatementWithoutAWriteIsNotMapped(t *testing.T) {
	const shown, replayed = "11111111-2222-4333-8444-555555555555", "99999999-2222-4333-8444-555555555555"
	for protocolName, query := range map[string]string{"postgres": "select gen_random_uuid() as id, now()", "mysql": "/* a */ select uuid() limit 1"} {
		current := &leg{Verifier: getCatalog(t).NewVerifier(protocolName, shell.Codec{}), t: t}
		current.requireMatch(query, shown, replayed)
		insert := "insert into orders values ('" + shown + "')"
		if actual := current.translateCommand(insert).Command; actual != insert {
			t.Errorf("after %q, the server gets %q, expected %q", query, actual, insert)
		}
	}
}
