package postgres

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
)

const (
	probeDatabase    = "postgres"
	databasesQuery   = "select datname from pg_database"
	connectableQuery = databasesQuery + " where datallowconn limit 32"
	tablesQuery      = "select relname from pg_class where pg_table_is_visible(oid) order by 1"
	// The names of system columns are as unusable as keywords.
	reservedQuery      = "select word from pg_get_keywords() where catcode <> 'U' union select attname from pg_attribute where attnum < 0 order by 1"
	clientAddressQuery = "select inet_client_addr()"
	createQuery        = "create temporary table " + sql.ProbeName + " (body text)"
	selectQuery        = "select * from " + sql.ProbeName
)

// constantQueries have results that depend on neither the session nor the time.
// Each is in the form of sql.Statement.Key.
var constantQueries = []string{
	databasesQuery, "select usename from pg_user", "select version ( )", "select pg_catalog.version ( )", "select true", "select false",
	"select pg_is_in_recovery ( )", "show server_version", "show server_version_num", "show server_encoding", "show data_directory",
	"show standard_conforming_strings", "show transaction isolation level", "show transaction_read_only", "show max_identifier_length",
	"select inet_server_port ( )", "select current_schema ( )", "select current_setting ( 'is_superuser' )", "select rolname from pg_roles",
	"select rolsuper from pg_roles where rolname = current_user", "select usesuper from pg_user where usename = current_user",
	"select usename , usesuper from pg_user", databasesQuery + " where datistemplate = false", "show is_superuser", "show config_file", "show hba_file",
	"show listen_addresses", "show max_connections", "show password_encryption", "show port", "show search_path",
}

// reportProbes are sent in this order, after constantQueries.
var reportProbes = []struct{ name, query string }{
	{reportIdleCommit, "commit"},
	{reportIdleRollback, "rollback"},
	{reportIdleCommit + implicitBlockSuffix, "select; commit"},
	{reportIdleRollback + implicitBlockSuffix, "select; rollback"},
	{reportUndefinedTable, selectQuery},
	{reportUndefinedDrop, "drop table " + sql.ProbeName},
	{reportActiveTransaction, "begin; begin"},
	{reportDuplicateTable, createQuery + ";" + selectQuery + ";" + createQuery},
	{reportFailedTransaction, "select 0"},
}

var probeSource = netip.MustParseAddrPort("198.51.100.7:40123")

type opener = func(protocol.Binding) (protocol.Conn, error)

// recording is a parsed reply.
type recording struct {
	result
	parameters []parameter
	report     *postgres.Report
}

// Learn records the persona values that New needs from the server behind open.
func Learn(ctx context.Context, open opener) (map[string]string, error) {
	if err := checkProbeTable(ctx, open); err != nil {
		return nil, err
	}
	queries := slices.Concat(constantQueries, sql.SampleQueries, []string{"set application_name = 'a'", connectableQuery, reservedQuery, clientAddressQuery})
	for _, probe := range reportProbes {
		queries = append(queries, probe.query)
	}
	recordings, err := recordQueries(ctx, open, probeDatabase, queries...)
	if err != nil {
		return nil, err
	}
	values := map[string]any{parametersKey: recordings[""].parameters, sql.ReservedWordsKey: sql.ListFirstCells(recordings[reservedQuery].Rows)}
	values[sessionAddressesKey] = slices.Contains(sql.ListFirstCells(recordings[clientAddressQuery].Rows), probeSource.Addr().String())
	for _, query := range constantQueries {
		if recorded := recordings[query]; recorded.report == nil {
			values[sql.ReplyPrefix+query] = recorded.result
		}
	}
	for _, probe := range reportProbes {
		recorded := recordings[probe.query]
		if recorded.report == nil {
			return nil, fmt.Errorf("the query %q caused no error or warning", probe.query)
		}
		values[reportPrefix+probe.name] = recorded.report
	}
	if values[firstOIDKey], err = recordFirstOID(ctx, open); err != nil {
		return nil, err
	}
	for _, database := range sql.ListFirstCells(recordings[connectableQuery].Rows) {
		tables, err := recordQueries(ctx, open, database, tablesQuery)
		if err != nil {
			return nil, err
		}
		values[sql.TablesPrefix+database] = sql.ListFirstCells(tables[tablesQuery].Rows)
	}
	if values[reportPrefix+reportUnknownDatabase], err = recordFatalError(ctx, open, sql.ProbeName); err != nil {
		return nil, fmt.Errorf("probe an unknown database: %w", err)
	}
	invalid := protocol.Message{Kind: postgres.KindInvalidType, Flags: protocol.Continue, Data: []byte{0}}
	if values[reportPrefix+reportInvalidType], err = recordFatalError(ctx, open, probeDatabase, invalid); err != nil {
		return nil, fmt.Errorf("probe an invalid frame type: %w", err)
	}
	return sql.EncodeValues(values)
}

// checkProbeTable returns an error unless the table that the probes change will be a temporary one.
func checkProbeTable(ctx context.Context, open opener) error {
	const query = "select has_database_privilege(current_database(), 'temporary') and current_setting('transaction_read_only') = 'off' and to_regclass('" + sql.ProbeName + "') is null"
	recordings, err := recordQueries(ctx, open, probeDatabase, query)
	if recorded := recordings[query]; err == nil && !slices.Equal(sql.ListFirstCells(recorded.Rows), []string{"t"}) {
		return fmt.Errorf("learning needs the privilege TEMPORARY on the database %q, which must be writable and have no table %s", probeDatabase, sql.ProbeName)
	}
	return err
}

// recordFirstOID returns the OID of the first temporary table of a new session.
func recordFirstOID(ctx context.Context, open opener) (int, error) {
	recordings, err := recordQueries(ctx, open, probeDatabase, createQuery, selectQuery)
	if err != nil {
		return 0, err
	}
	if len(recordings[selectQuery].Columns) == 0 {
		return 0, fmt.Errorf("the query %q returned no column", selectQuery)
	}
	return recordings[selectQuery].Columns[0].TableOID, nil
}

// recordQueries returns the last reply to each query, and the greeting under "".
func recordQueries(ctx context.Context, open opener, database string, queries ...string) (map[string]recording, error) {
	var inputs []protocol.Message
	for _, query := range queries {
		inputs = append(inputs, postgres.NewQuery(query))
	}
	replies, err := decoy.RunProbe(ctx, open, protocol.Binding{Source: probeSource, Login: protocol.Login{Database: database}}, inputs...)
	if err != nil {
		return nil, fmt.Errorf("probe the database %q: %w", database, err)
	}
	recordings := map[string]recording{}
	for index, query := range append([]string{""}, queries...) {
		recordings[query] = parseRecording(replies[index])
	}
	return recordings, nil
}

// recordFatalError returns the error that ends a session which is sent inputs.
func recordFatalError(ctx context.Context, open opener, database string, inputs ...protocol.Message) (postgres.Report, error) {
	conn, err := open(protocol.Binding{Login: protocol.Login{Database: database}})
	if err != nil {
		return postgres.Report{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		output, err := conn.Read()
		if output.Has(protocol.End) {
			err = conn.Write(append(inputs, protocol.Message{Kind: protocol.KindCloseWrite})...)
		}
		if frameType, _ := postgres.OpenFrame(output.Data); frameType == postgres.TypeError || err != nil {
			return postgres.ParseReport(output.Data), err
		}
	}
}

func parseRecording(reply []byte) (recorded recording) {
	_, outputs := postgres.Adapter{}.SplitReply(nil, reply)
	for _, output := range outputs {
		switch frameType, payload := postgres.OpenFrame(output.Data); frameType {
		case postgres.TypeParameterStatus:
			recorded.parameters = append(recorded.parameters, parameter{payload.ReadString(), payload.ReadString()})
		case postgres.TypeRowDescription:
			recorded.Columns = postgres.ParseRowDescription(output.Data)
		case postgres.TypeDataRow:
			payload.ReadBytes(2)
			recorded.Rows = append(recorded.Rows, sql.ReadRow(payload, postgres.ReadCell))
		case postgres.TypeCommandComplete:
			recorded.Tag = payload.ReadString()
		case postgres.TypeError, postgres.TypeNotice:
			recorded.report = new(postgres.ParseReport(output.Data))
		}
	}
	return recorded
}
