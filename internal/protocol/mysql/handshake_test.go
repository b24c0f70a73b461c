package mysql

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"testing"

	_ "github.com/go-sql-driver/mysql"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

const responsePrefixSize = 32

func encodeResponse(user, response string, extra Capabilities) []byte {
	flags := capabilityProtocol41 | capabilitySecureConnection | capabilityPluginAuth | capabilityDatabase | extra
	return slices.Concat(EncodeInt(int(flags), 4), make([]byte, responsePrefixSize-4), terminateString(user), EncodeStrings(response),
		terminateString(sqltest.Database), terminateString(nativePlugin))
}

func openDatabase(t *testing.T, address, password, parameters string) *sql.DB {
	database, err := sql.Open("mysql", fmt.Sprintf("%s:%s@tcp(%s)/%s?readTimeout=%s&%s", sqltest.User, password, address, sqltest.Database, testenv.HangTimeout, parameters))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

func TestHandshakes(t *testing.T) {
	t.Parallel()
	server := sqltest.StartMariaDB(t)
	open := sqltest.NewOpener(Adapter{}, server)
	for _, plugin := range []string{nativePlugin, cachingPlugin} {
		t.Run(plugin, func(t *testing.T) { checkLogins(t, open, plugin) })
	}

	conn := sqltest.OpenSession(t, open, sqltest.NewBinding(nil))
	greeting, err := ParseGreeting(sqltest.RunExchange(t, conn)[0].Data)
	testenv.RequireNoError(t, err)
	service := greeting.ListPersonaValues()
	service[sqlwire.TLSKey] = "off"
	relay := protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, service), open)
	// The pattern omits the connection id and the scrambles.
	volatile := regexp.MustCompile(`(?s)^(.{4}\n[^\x00]+\x00).{12}(.{19}).{12}|(\xfemysql_native_password\x00).{20}`)
	t.Run("malformed", func(t *testing.T) {
		valid, random := encodeResponse(sqltest.User, "01234567890123456789", 0), rand.New(rand.NewPCG(1, 2))
		requests := [][]byte{nil, []byte("GET / HTTP/1.0\r\n\r\n"), EncodePacket(1, encodeResponse("nobody", "", 0)), EncodePacket(1, valid)[:9]}
		for range 300 {
			requests = append(requests, append(EncodePacket(1, sqltest.MutateBytes(random, valid)), EncodePacket(3, valid[:20])...))
		}
		for _, request := range requests {
			sqltest.CompareHandshakes(t, server, relay, volatile, request)
		}
	})
	t.Run("too many connections", func(t *testing.T) {
		binding := sqltest.NewBinding(nil)
		for conn, err := open(binding); err == nil; conn, err = open(binding) {
			t.Cleanup(func() { conn.Close() })
		}
		refuser := protocoltest.Listen(t, func(socket net.Conn) error { return Adapter{}.Refuse(socket, nil) })
		sqltest.CompareHandshakes(t, server, refuser, volatile, nil)
	})
}

func checkLogins(t *testing.T, open protocoltest.Opener, plugin string) {
	service := map[string]string{PluginKey: plugin}
	for _, parameters := range []string{"tls=false", "tls=skip-verify"} {
		for _, password := range []string{sqltest.Password, "guess"} {
			host := sqltest.NewHost(Name, service)
			err := openDatabase(t, protocoltest.StartRelay(t, Adapter{}, host, open), password, parameters).Ping()
			attempts, isValid := host.ListLogins(), password == sqltest.Password
			if (err == nil) != isValid || len(attempts) != 1 || attempts[0].Success != isValid || attempts[0].Method != plugin ||
				plugin == cachingPlugin && !isValid && attempts[0].Credential != password {
				t.Errorf("password %q with %s: error %v, attempts %+v", password, parameters, err, attempts)
			}
		}
	}
	relay := protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, service), open)
	// One of the two needs an authentication switch.
	for _, clientPlugin := range []string{nativePlugin, cachingPlugin} {
		_, port, _ := net.SplitHostPort(relay)
		protocoltest.RunClient(t, "mariadb", "--no-defaults", "-h127.0.0.1", "-P"+port, "-u"+sqltest.User, "-p"+sqltest.Password, "--default-auth="+clientPlugin, "-e", "DO 1")
	}
	sqltest.OpenSession(t, sqltest.NewOpener(Adapter{}, relay), sqltest.NewBinding(nil))
}

func TestConnectSendsThePasswordInAFullAuthentication(t *testing.T) {
	for _, capabilities := range []Capabilities{0, capabilitySSL} {
		host := sqltest.NewHost(Name, map[string]string{PluginKey: cachingPlugin})
		host.Profile.Accounts = nil
		_, err := sqltest.NewOpener(Adapter{}, protocoltest.StartRelay(t, Adapter{}, host, nil))(sqltest.NewBinding(SessionOptions{Capabilities: capabilities}.ListParameters()))
		if attempts := host.ListLogins(); err == nil || len(attempts) != 1 || attempts[0].Credential != sqltest.Password {
			t.Errorf("capabilities %#x: error %v, attempts %+v", capabilities, err, attempts)
		}
	}
}
