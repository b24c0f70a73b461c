package postgres

import (
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

func TestLearnChangesNoPermanentTable(t *testing.T) {
	openServer, binding := sqltest.NewOpener(adapter, sqltest.StartPostgres(t)), sqltest.NewBinding(nil)
	binding.Login.Database = probeDatabase
	administrator := sqltest.OpenSession(t, openServer, binding)
	runQuery := func(query string) []protocol.Message {
		return sqltest.RunExchange(t, administrator, postgres.NewQuery(query))
	}
	sqltest.RunExchange(t, administrator)
	for table, privilege := range map[string]string{"sample": "revoke temporary on database postgres from public", sql.ProbeName: "grant temporary on database postgres to public"} {
		runQuery(privilege + strings.ReplaceAll("; create table # (id int, body text); insert into # values (1, 'kept'); alter table # owner to "+sqltest.MD5User, "#", table))
		_, err := Learn(t.Context(), func(binding protocol.Binding) (protocol.Conn, error) {
			binding.Login.User = sqltest.MD5User
			return openServer(binding)
		})
		if err == nil || !strings.Contains(err.Error(), "TEMPORARY") {
			t.Errorf("with the table %s, the error is %v, expected a refusal", table, err)
		}
		sqltest.ExpectText(t, adapter, runQuery("select body from "+table+"; drop table "+table), "kept")
	}
}
