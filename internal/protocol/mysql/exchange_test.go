package mysql

import (
	"io"
	"slices"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

var capabilitySets = []Capabilities{
	0, CapabilityDeprecateEOF, CapabilityCacheMetadata | CapabilityExtendedMetadata, CapabilityDeprecateEOF | CapabilityCacheMetadata | CapabilitySessionTrack,
}

func newCommand(code byte, arguments string) protocol.Message {
	return protocol.Message{Kind: KindCommand, Flags: protocol.Submit, Data: EncodePacket(0, []byte{code}, []byte(arguments))}
}

func TestExchanges(t *testing.T) {
	t.Parallel()
	open := sqltest.NewOpener(Adapter{}, sqltest.StartMariaDB(t))
	for _, capabilities := range capabilitySets {
		t.Run("boundaries", func(t *testing.T) { checkBoundaries(t, open, capabilities) })
	}
	relay := protocoltest.StartRelay(t, Adapter{}, sqltest.NewHost(Name, nil), open)
	for _, parameters := range []string{"compress=false", "compress=true"} {
		t.Run(parameters, func(t *testing.T) { checkLargeTransfers(t, relay, parameters) })
	}
}

// checkBoundaries follows each command with a query whose reply must come next.
func checkBoundaries(t *testing.T, open protocoltest.Opener, capabilities Capabilities) {
	options := SessionOptions{ConnectionID: 70001, Capabilities: capabilities | CapabilityMultiStatements | CapabilityMultiResults}
	conn := sqltest.OpenSession(t, open, sqltest.NewBinding(options.ListParameters()))
	sqltest.RunExchange(t, conn)
	const latest = "\xff\xff\xff\xff"
	for _, input := range []protocol.Message{
		NewQuery("SELECT 1; DO 1; SELECT '', NULL"), NewQuery("SELECT 1; error; SELECT 2"), newCommand(CommandPing, ""), newCommand(0x09, ""),
		newCommand(CommandProcessInfo, ""), newCommand(CommandInitDatabase, "mysql"), newCommand(CommandFieldList, "db\x00"), newCommand(0x63, ""),
		newCommand(CommandPrepare, "DO 1"), newCommand(CommandPrepare, "DO ?"), newCommand(CommandPrepare, "SELECT ?, ?"),
		newCommand(CommandPrepare, "SELECT 1, now(), NULL UNION SELECT 2, now(), 'a'"), newCommand(CommandExecute, latest+"\x00\x01\x00\x00\x00"),
		newCommand(CommandExecute, latest+"\x01\x01\x00\x00\x00"), newCommand(CommandFetch, latest+"\x01\x00\x00\x00"),
		NewQuery("BEGIN NOT ATOMIC FOR r IN (SELECT 1 a) DO SELECT r.a; END FOR; END"),
		newCommand(CommandResetStatement, latest), newCommand(CommandResetConnection, ""),
	} {
		sqltest.CheckCodec(t, Adapter{}, protocol.Output, sqltest.RunExchange(t, conn, input))
		query := NewQuery("SELECT connection_id(), id FROM information_schema.processlist WHERE id = 70001")
		sqltest.ExpectText(t, Adapter{}, sqltest.RunExchange(t, conn, query), "70001 70001")
	}
}

func checkLargeTransfers(t *testing.T, relay, parameters string) {
	database := openDatabase(t, relay, sqltest.Password, parameters)
	// The first size fills one packet of the row exactly, so an empty one follows.
	for _, size := range []int{maxPayloadSize - 4, maxPayloadSize + 100} {
		var actual string
		expected := strings.Repeat("x", size)
		if err := database.QueryRow("SELECT '" + expected + "' AS body").Scan(&actual); err != nil || actual != expected {
			t.Fatalf("a value of %d bytes returned with %d (error %v)", size, len(actual), err)
		}
	}
	// The file has more than 256 packets, so the sequence id wraps.
	driver.RegisterReaderHandler("rows", func() io.Reader { return strings.NewReader(strings.Repeat(strings.Repeat("x", 999)+"\n", 5000)) })
	_, err := database.Exec("CREATE TEMPORARY TABLE t (body text)")
	testenv.RequireNoError(t, err)
	loaded, err := database.Exec("LOAD DATA LOCAL INFILE 'Reader::rows' INTO TABLE t")
	testenv.RequireNoError(t, err)
	if rowCount, _ := loaded.RowsAffected(); rowCount != 5000 {
		t.Errorf("loaded %d rows, expected 5000", rowCount)
	}
}

func parseInputs(t testing.TB, stream []byte, seed uint64) []protocol.Message {
	host := sqltest.NewHost(Name, nil)
	host.Profile.Accounts = []persona.Account{{Protocol: Name, User: "first"}, {Protocol: Name, User: "second"}}
	return sqltest.CheckStream(t, Adapter{}, host, protocol.Input, stream, seed)
}

func TestChangeUserIsRelayedOnlyWithValidCredentials(t *testing.T) {
	for arguments, expectedCount := range map[string]int{"first\x00\x00": 1, "first\x00\x01x": 0, "second\x00\x00": 1, "second\x00\x01x": 0, "unknown\x00\x00": 0} {
		inputs := parseInputs(t, slices.Concat(EncodePacket(1, encodeResponse("first", "", 0)), newCommand(CommandChangeUser, arguments).Data), 1)
		user, _, _ := strings.Cut(arguments, "\x00")
		if len(inputs) != expectedCount || expectedCount > 0 && !slices.Equal(inputs[0].Data, encodeUserChange(protocol.Login{User: user}, nil)) {
			t.Errorf("arguments %q give the inputs %+v", arguments, inputs)
		}
	}
}

func FuzzAccept(f *testing.F) {
	commands := slices.Concat(NewQuery("KILL QUERY 0").Data, newCommand(CommandPrepare, strings.Repeat("SELECT ?", 20)).Data,
		newCommand(CommandExecute, "\xff\xff\xff\xff").Data, newCommand(CommandChangeUser, "first\x00\x00").Data, EncodePacket(2, []byte("row")))
	for seed := range uint64(20) {
		f.Add(slices.Concat(EncodePacket(1, encodeResponse("first", "", 0)), commands), seed)
		f.Add(slices.Concat(EncodePacket(1, encodeResponse("first", "", capabilityCompress)), new(compressor).compressPackets(commands)), seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) { parseInputs(t, stream, seed) })
}

func FuzzConnect(f *testing.F) {
	end := []byte{MarkerEOF, 0, 0, 2, 0}
	reply := slices.Concat(EncodePacket(1, []byte{1}), EncodePacket(2, Column{Name: "connection_id()", Type: TypeLong}.EncodePayload(0)),
		EncodePacket(3, end), EncodePacket(4, EncodeStrings("12345")), EncodePacket(5, end))
	for seed := range uint64(20) {
		f.Add(slices.Concat(EncodePacket(0, NewGreeting(nil, 7).EncodePayload()), EncodePacket(2, make([]byte, 7)), reply), seed)
	}
	f.Add(reply, uint64(1))
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		sqltest.CheckStream(t, Adapter{}, nil, protocol.Output, stream, seed)
		for _, code := range []byte{CommandQuery, CommandPrepare, CommandExecute, CommandFetch} {
			outputs := splitExchange(newCommand(code, ""), stream, capabilitySets[seed%uint64(len(capabilitySets))])
			sqltest.CheckCodec(t, Adapter{}, protocol.Output, append(outputs, protocol.Message{Kind: KindBinaryRow, Data: stream}))
		}
	})
}
