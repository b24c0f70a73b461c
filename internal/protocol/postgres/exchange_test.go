package postgres

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

func encodeExtendedQuery(query string) []byte {
	return slices.Concat(EncodeFrame(TypeParse, EncodeStrings("", query), EncodeInt(0, 2)), EncodeFrame(TypeBind, make([]byte, 8)),
		EncodeFrame(TypeDescribe, EncodeStrings("P")), EncodeFrame(TypeExecute, make([]byte, 5)))
}

var (
	cleartextLogin = append(encodeStartup(sqltest.User), EncodeFrame(TypePassword, EncodeStrings(sqltest.Password))...)
	syncFrame      = EncodeFrame(TypeSync)
)

func parseInputs(t testing.TB, stream []byte, seed uint64) []protocol.Message {
	return sqltest.CheckStream(t, Adapter{}, sqltest.NewHost(Name, map[string]string{AuthenticationKey: "password"}), protocol.Input, stream, seed)
}

func TestEachExchangeHasOneEnd(t *testing.T) {
	t.Parallel()
	open := sqltest.NewOpener(Adapter{}, sqltest.StartPostgres(t))
	const copyQuery = "COPY t FROM STDIN"
	row, done := EncodeFrame(TypeCopyData, []byte("1\n")), EncodeFrame(TypeCopyDone)
	for name, test := range map[string]struct {
		stream           []byte
		expectedRowCount string
	}{
		"pipeline":            {bytes.Repeat(append(encodeExtendedQuery("INSERT INTO t VALUES (1)"), syncFrame...), 50), "50"},
		"flush":               {slices.Concat(encodeExtendedQuery("SELECT 1"), EncodeFrame(TypeFlush), syncFrame, syncFrame), "0"},
		"query ends a batch":  {slices.Concat(encodeExtendedQuery("INSERT INTO t VALUES (1)"), NewQuery("SELECT 1").Data), "1"},
		"query is skipped":    {slices.Concat(encodeExtendedQuery("error"), NewQuery("INSERT INTO t VALUES (1)").Data, syncFrame), "0"},
		"simple copy":         {slices.Concat(NewQuery(copyQuery+";"+copyQuery).Data, row, done, row, done), "2"},
		"copy ignores a sync": {slices.Concat(encodeExtendedQuery(copyQuery), syncFrame, row, done, syncFrame), "1"},
		"copy of a bad row":   {slices.Concat(encodeExtendedQuery(copyQuery), syncFrame, EncodeFrame(TypeCopyData, []byte("x\n")), row, done, syncFrame), "0"},
		"large frames":        {NewQuery("SELECT '" + strings.Repeat("x", 3*protocol.MaxDataSize) + "'").Data, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			stream := slices.Concat(cleartextLogin, NewQuery("CREATE TEMPORARY TABLE t (id int)").Data, test.stream, NewQuery("SELECT count(*) FROM t").Data)
			inputs := parseInputs(t, stream, 1)
			conn := sqltest.OpenSession(t, open, sqltest.NewBinding(nil))
			reply := sqltest.RunExchange(t, conn, inputs...)
			for _, input := range inputs {
				if !input.Has(protocol.Continue) {
					reply = sqltest.RunExchange(t, conn)
				}
				if slices.ContainsFunc(append(reply, input), func(message protocol.Message) bool { return len(message.Data) > protocol.MaxDataSize }) {
					t.Error("a message exceeds MaxDataSize")
				}
			}
			sqltest.ExpectText(t, Adapter{}, reply, test.expectedRowCount)
		})
	}
}

func FuzzAccept(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(slices.Concat(cleartextLogin, NewQuery("SELECT 1").Data, encodeExtendedQuery("SELECT $1"), syncFrame, EncodeFrame(TypeCopyData), []byte("?")), seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) { parseInputs(t, stream, seed) })
}

func FuzzSCRAM(f *testing.F) {
	f.Add([]byte("n,,n=,r=abc"), []byte("c=biws,r=abc,p="+encodeBase64(make([]byte, 32))))
	f.Fuzz(func(t *testing.T, first, final []byte) {
		stream := slices.Concat(encodeStartup(sqltest.User), EncodeFrame(TypePassword, encodeInitialResponse(first)), EncodeFrame(TypePassword, final), syncFrame)
		if sqltest.CheckStream(t, Adapter{}, sqltest.NewHost(Name, nil), protocol.Input, stream, 1) != nil {
			t.Fatal("a login succeeded without the server's nonce")
		}
	})
}

func FuzzConnect(f *testing.F) {
	columns := []Column{{Name: "pid"}, {TypeOID: OIDUUID}}
	for seed := range uint64(30) {
		f.Add(slices.Concat(encodeAuthentication(authenticationMD5, "salt"), encodeAuthentication(authenticationOK, ""),
			EncodeFrame(TypeBackendKeyData, make([]byte, 8)), EncodeFrame(TypeReadyForQuery, []byte("I")), EncodeRowDescription(columns),
			NewRow(nil, [][]byte{{0, 0, 1, 2}, make([]byte, 16)}).Data, Report{Message: "text"}.Encode()), seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		sqltest.CheckStream(t, Adapter{}, nil, protocol.Output, stream, seed)
		_, outputs := Adapter{}.SplitReply(slices.Concat(encodeExtendedQuery("COPY"), syncFrame, EncodeFrame(TypeCopyDone), syncFrame), stream)
		sqltest.CheckCodec(t, Adapter{}, protocol.Output, append(outputs, protocol.Message{Kind: KindClassifiedRow, Data: stream}))
	})
}
