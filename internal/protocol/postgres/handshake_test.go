package postgres

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

var usersByScheme = map[string]string{"scram-sha-256": sqltest.User, "md5": sqltest.MD5User, "password": sqltest.CleartextUser}

func encodeStartup(user string) []byte {
	return encodeStartupPacket(protocolVersion, EncodeStrings("user", user, "database", sqltest.Database, ""))
}

func encodeInitialResponse(message []byte) []byte {
	return slices.Concat(EncodeStrings(scramMechanism), EncodeInt(len(message), 4), message)
}

func TestHandshakes(t *testing.T) {
	t.Parallel()
	server := sqltest.StartPostgres(t)
	open := sqltest.NewOpener(Adapter{}, server)
	for scheme, user := range usersByScheme {
		t.Run("login with "+scheme, func(t *testing.T) { checkLogins(t, open, scheme, user) })
	}
	t.Run("channel binding", func(t *testing.T) {
		relay := protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, nil), open)
		protocoltest.RunClient(t, "psql", formatURL(sqltest.User, sqltest.Password, relay, "require&channel_binding=require"), "-Xc", "SELECT 1")
	})

	volatile := `(?s)R\x00\x00\x00\x0c\x00\x00\x00\x05....|.{24},s=.{24}`
	greeting := sqltest.RunExchange(t, sqltest.OpenSession(t, open, sqltest.NewBinding(nil)))
	if !slices.ContainsFunc(greeting, func(output protocol.Message) bool {
		return bytes.Contains(output.Data, []byte("server_version\x00"+LocationVersion+" "))
	}) {
		volatile += `|E\x00\x00..|\x00F\w[^\x00]*\x00L\d+\x00R\w+`
	}
	expectEqual := func(t *testing.T, relay string, request []byte) {
		t.Helper()
		sqltest.CompareHandshakes(t, server, relay, regexp.MustCompile(volatile), request)
	}
	for scheme, user := range usersByScheme {
		t.Run("malformed "+scheme, func(t *testing.T) {
			relay := protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, map[string]string{sqlwire.TLSKey: "off", AuthenticationKey: scheme}), open)
			for _, request := range generateHandshakes(user) {
				expectEqual(t, relay, request)
			}
		})
	}
	t.Run("too many connections", func(t *testing.T) {
		binding := sqltest.NewBinding(nil)
		for conn, err := open(binding); err == nil; conn, err = open(binding) {
			t.Cleanup(func() { conn.Close() })
		}
		refuser := protocoltest.Listen(t, func(socket net.Conn) error { return Adapter{}.Refuse(socket, sqltest.NewHost(Name, nil)) })
		expectEqual(t, refuser, encodeStartup(sqltest.User))
	})
}

func formatURL(user, password, address, sslMode string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=%s", user, password, address, sqltest.Database, sslMode)
}

func checkLogins(t *testing.T, open protocoltest.Opener, scheme, user string) {
	for _, sslMode := range []string{"disable", "require"} {
		for _, password := range []string{sqltest.Password, "guess"} {
			host := sqltest.NewHost(Name, map[string]string{AuthenticationKey: scheme})
			conn, err := pgconn.Connect(t.Context(), formatURL(user, password, protocoltest.StartRelay(t, Adapter{}, host, open), sslMode))
			if err == nil {
				testenv.RequireNoError(t, conn.Ping(t.Context()))
				conn.Close(t.Context())
			}
			attempts, isValid := host.ListLogins(), password == sqltest.Password
			if (err == nil) != isValid || len(attempts) != 1 || attempts[0].Success != isValid || attempts[0].Method != scheme || attempts[0].Credential == "" {
				t.Errorf("password %q with sslmode %s: error %v, attempts %+v", password, sslMode, err, attempts)
			}
		}
	}
}

func generateHandshakes(user string) [][]byte {
	startup := encodeStartup(user)
	respond := func(payloads ...[]byte) []byte {
		request := slices.Clone(startup)
		for _, payload := range payloads {
			request = append(request, EncodeFrame(TypePassword, payload)...)
		}
		return request
	}
	requests := [][]byte{
		[]byte("GET / HTTP/1.0\r\n\r\n"), bytes.Repeat(encodeStartupPacket(sslRequestCode, nil), 2),
		encodeStartupPacket(cancelRequestCode, make([]byte, 8)), encodeStartupPacket(2<<16, nil), encodeStartupPacket(0, nil),
		encodeStartupPacket(protocolVersion+2, EncodeStrings("user", user, "_pq_.a", "b", "")),
		encodeStartupPacket(protocolVersion, EncodeStrings("user", user, "replication", "x", "")), respond(nil), respond([]byte{0}),
	}
	first, final := []byte("n,,n=,r=abc,x=1"), []byte("c=biws,r=abc,x=1,p="+encodeBase64(make([]byte, 32)))
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		requests = append(requests, append(slices.Clone(startup), sqltest.MutateBytes(random, EncodeFrame(TypePassword, EncodeStrings("guess")))...))
		if user == sqltest.User {
			requests = append(requests, sqltest.MutateBytes(random, startup), respond(sqltest.MutateBytes(random, encodeInitialResponse(first))),
				respond(encodeInitialResponse(sqltest.MutateBytes(random, first))), respond(encodeInitialResponse(first), sqltest.MutateBytes(random, final)))
		}
	}
	return append(requests, respond(encodeInitialResponse(first), append(final, ",x"...)))
}

func TestGSSEncryptionIsRefused(t *testing.T) {
	socket, err := net.Dial("tcp", protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, nil), nil))
	testenv.RequireNoError(t, err)
	defer socket.Close()
	answers := make([]byte, 2)
	for index, code := range []int{gssRequestCode, sslRequestCode} {
		_, err := socket.Write(encodeStartupPacket(code, nil))
		testenv.RequireNoError(t, err)
		_, err = socket.Read(answers[index:])
		testenv.RequireNoError(t, err)
	}
	if string(answers) != "NS" {
		t.Errorf("the answers are %q, expected N and S", answers)
	}
}

func TestEmptyPasswordIsLoggedAsALogin(t *testing.T) {
	host := &protocoltest.Host{Profile: persona.Persona{Services: map[string]map[string]string{Name: {AuthenticationKey: "password"}}}}
	socket := protocoltest.NewSocket(append(encodeStartup("alice"), EncodeFrame('p', []byte{0})...), 0)
	_, _, err := Adapter{}.Accept(t.Context(), socket, host)
	isLogin := func(logged event.Event) bool { return logged == event.Login{Method: "password", User: "alice"} }
	if events := host.ListEvents(); err == nil || !slices.ContainsFunc(events, isLogin) {
		t.Errorf("Accept returned %v and logged %+v, expected an error and a failed login", err, events)
	}
}
