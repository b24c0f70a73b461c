package mysql

import (
	"crypto/sha1"
	"fmt"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

func TestIDsOfAVisitAreSwappedOutsideStrings(t *testing.T) {
	connect := func(publicID, serverID uint64) idSwap {
		return newIDSwap(t.Context(), sqltest.NewBinding(SessionOptions{ConnectionID: publicID}.ListParameters()), nil, serverID)
	}
	own := connect(7001, 5)
	connect(7002, 6)
	for query, expected := range map[string]string{
		"KILL 7001": "KILL 5", "DO 'a'; KILL QUERY 7002": "DO 'a'; KILL QUERY 6", "KILL 6": "KILL 6",
		`INSERT INTO t VALUES ('Kill 5 rats', "it's kill 7001")`: `INSERT INTO t VALUES ('Kill 5 rats', "it's kill 7001")`,
	} {
		if actual := own.swapIDs(protocol.Input, NewQuery(query)).Data; string(actual) != string(NewQuery(expected).Data) {
			t.Errorf("%q became %q, expected %q", query, actual, expected)
		}
	}
}

func TestUserChangeAcceptsTheVisitsPassword(t *testing.T) {
	digest := sha1.Sum([]byte("changed"))
	login := &acceptor{
		handshakeStream: newHandshakeStream(protocoltest.NewSocket(nil, 0)), host: sqltest.NewHost(Name, nil),
		greeting: NewGreeting(nil, 1), storedHash: fmt.Sprintf("*%X", sha1.Sum(digest[:])),
	}
	conn := &attackerConn{acceptor: login, user: sqltest.User}
	for password, expected := range map[string]bool{"changed": true, sqltest.Password: false} {
		offered := credentials{user: sqltest.User, response: computeResponse(nativePlugin, password, login.greeting.Scramble)}
		if actual := conn.checkUserChange(offered) == nil; actual != expected {
			t.Errorf("the password %q is accepted: %t, expected %t", password, actual, expected)
		}
	}
}
