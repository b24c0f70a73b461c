package mysql

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
)

const (
	databasesQuery = "show databases"
	// maxDatabaseCount bounds the databases whose tables are recorded.
	maxDatabaseCount = 32
)

// reservedQuery tries each keyword as a name, because the server's list does not
// say which are reserved. Error 1064 is a syntax error.
const reservedQuery = `begin not atomic
declare words text default '';
for keyword in (select lower(word) word from information_schema.keywords where word rlike '^[a-z]') do begin
	declare continue handler for sqlexception begin end;
	declare continue handler for 1064 set words = concat(words, ' ', keyword.word);
	prepare probe from concat('select ', keyword.word, ' from ', keyword.word);
end; end for;
select words;
end`

// constantQueries have results that depend on neither the session nor the time.
var constantQueries = []string{
	databasesQuery, "select version()", "select true", "select false", "select @@version", "select @@version_comment",
	"select @@version_compile_os", "select @@version_compile_machine", "select @@max_allowed_packet", "select @@sql_mode",
	"select @@session.sql_mode", "select @@tx_isolation", "select @@session.tx_isolation", "select @@lower_case_table_names",
	"select @@wait_timeout", "select @@datadir", "select @@basedir", "select @@plugin_dir", "select @@secure_file_priv",
	"select @@port", "select @@socket", "select @@tmpdir", "select @@general_log", "select @@general_log_file", "select @@local_infile", "select @@log_bin",
	"select @@max_connections", "select @@read_only", "select @@character_set_server", sessionVariablesQuery, globalVariablesQuery,
	"show engines", "show plugins",
}

// prober runs queries on one connection. It keeps the first error, after which
// all results are empty.
type prober struct {
	conn     protocol.Conn
	greeting mysql.Greeting
	err      error
}

// Learn records the persona values of the greeting, and those that New needs,
// from the server behind open.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	// With latin1, the length of a column counts characters.
	options := mysql.SessionOptions{Collation: latin1Collation, Capabilities: mysql.CapabilityMultiResults}
	conn, err := open(protocol.Binding{Login: protocol.Login{Parameters: options.ListParameters()}})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	p := &prober{conn: conn}
	p.readReply()
	values := p.recordValues()
	if p.err != nil {
		return nil, fmt.Errorf("probe the server: %w", p.err)
	}
	service, err := sql.EncodeValues(values)
	if err == nil {
		maps.Copy(service, p.greeting.ListPersonaValues())
	}
	return service, err
}

func (p *prober) recordValues() map[string]any {
	user, host, _ := strings.Cut(p.readScalar("select current_user"), "@")
	values := map[string]any{
		accountKey:           account{user, host},
		sql.ReservedWordsKey: strings.Fields(p.readScalar(reservedQuery)),
	}
	// A result that is not a number gives UTC.
	values[utcOffsetKey], _ = strconv.Atoi(p.readScalar("select timestampdiff(second, utc_timestamp(), now())"))
	for _, query := range constantQueries {
		if recorded, errorCode := p.runQuery(query); errorCode == 0 {
			for _, row := range recorded.Rows {
				if len(row) == 2 && row[0] != nil && volatileVariableTypes[*row[0]] != "" && query == sessionVariablesQuery {
					row[1] = nil
				}
			}
			values[sql.ReplyPrefix+new(sql.Dialect).Parse(query)[0].Key] = recorded
		}
	}
	databases := p.listValues(databasesQuery)
	for _, database := range databases[:min(len(databases), maxDatabaseCount)] {
		if recorded, errorCode := p.runQuery(showTablesPrefix + "`" + strings.ReplaceAll(database, "`", "``") + "`"); errorCode == 0 {
			values[sql.ReplyPrefix+showTablesPrefix+database] = recorded
			values[sql.TablesPrefix+database] = sql.ListFirstCells(recorded.Rows)
		}
	}
	for _, query := range []string{"use mysql", "set names utf8mb4", "set @sample = 'a'", "select @sample"} {
		p.runQuery(query)
	}
	for _, query := range sql.SampleQueries {
		if _, errorCode := p.runQuery(query); errorCode != 0 {
			break
		}
	}
	return values
}

func (p *prober) readScalar(query string) string { return strings.Join(p.listValues(query), "") }

func (p *prober) listValues(query string) []string {
	recorded, _ := p.runQuery(query)
	return sql.ListFirstCells(recorded.Rows)
}

func (p *prober) runQuery(query string) (recorded result, errorCode int) {
	if p.err == nil {
		p.err = p.conn.Write(mysql.NewQuery(query))
	}
	return p.readReply()
}

func (p *prober) readReply() (recorded result, errorCode int) {
	var output protocol.Message
	for size := 0; p.err == nil && !output.Has(protocol.End); size += output.Size() {
		if size > protocol.MaxDataSize {
			p.err = fmt.Errorf("a reply exceeds %d bytes", protocol.MaxDataSize)
			break
		}
		output, p.err = p.conn.Read()
		switch payload := mysql.OpenPacket(output.Data); output.Kind {
		case mysql.KindGreeting:
			p.greeting, p.err = mysql.ParseGreeting(output.Data)
		case mysql.KindError:
			errorCode = mysql.ParseError(output.Data).Code
		case mysql.KindColumn:
			recorded.Columns = append(recorded.Columns, mysql.ReadColumn(payload))
		case mysql.KindTextRow:
			recorded.Rows = append(recorded.Rows, sql.ReadRow(payload, mysql.ReadCell))
		case mysql.KindControl:
			// The last one is an EOF packet, whose status follows a warning count.
			payload.ReadBytes(3)
			recorded.Status = int(payload.ReadUint(2)) &^ mysql.StatusAutocommit
		}
	}
	return recorded, errorCode
}
