package full

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
)

type mariaDBDialect struct{ mysql.Adapter }

func (mariaDBDialect) getSocketPath() string { return "/run/mysqld/mysqld.sock" }

func (mariaDBDialect) listLogins(user, _ string) []protocol.Login {
	options := mysql.SessionOptions{Capabilities: mysql.CapabilityMultiStatements | mysql.CapabilityMultiResults}
	return []protocol.Login{{User: user, Parameters: options.ListParameters()}}
}

// denialCodes are those of a wrong password, a host without an account, a missing privilege, and a locked or expired account.
var denialCodes = []int{1045, 1698, 1130, 1044, 1142, 1143, 1227, 4151, 1820, 1862}

func (mariaDBDialect) isDenial(err error) bool {
	refusal, isRefusal := errors.AsType[mysql.ServerError](err)
	return isRefusal && slices.Contains(denialCodes, refusal.Code)
}

func (mariaDBDialect) listSetupQueries() []string {
	return []string{`SET sql_log_off = 1, sql_mode = ANSI_QUOTES, sql_select_limit = 1000, max_statement_time = 0, sql_big_selects = 1, sql_safe_updates = 0,
		autocommit = 1, NAMES utf8mb4`}
}

func (mariaDBDialect) newQuery(text string) protocol.Message { return mysql.NewQuery(text) }
func (mariaDBDialect) encodeQuit() []byte                    { return mysql.EncodePacket(0, []byte{mysql.CommandQuit}) }

func (mariaDBDialect) parseOutput(output protocol.Message) ([]byte, error) {
	switch output.Kind {
	case mysql.KindError:
		return nil, mysql.ParseError(output.Data)
	case mysql.KindTextRow:
		return mysql.ReadCell(mysql.OpenPacket(output.Data)), nil
	default:
		return nil, nil
	}
}

func quoteMariaDBString(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// An account that stands for one of the persona's has no password_last_changed, and either no password or one with its checksum.
const (
	storedHash     = "IFNULL(JSON_VALUE(priv, '$.authentication_string'), '')"
	isInitialLogin = "NOT JSON_EXISTS(priv, '$.password_last_changed') AND IFNULL(JSON_VALUE(priv, '$.plugin'), 'mysql_native_password') = 'mysql_native_password' AND " +
		"CRC32(" + storedHash + ") IN (0, IFNULL(JSON_VALUE(priv, '$.checksum'), 0))"
)

// codeUnknownAccount is ER_PASSWORD_NO_MATCH.
const codeUnknownAccount = 1133

var nativeHash = regexp.MustCompile(`\*[0-9A-F]{40}`)

func (mariaDBDialect) readAccount(session *sqlSession, binding protocol.Binding, user string) (sqlAccount, error) {
	const initialPrefix = "initial "
	hash, err := session.runQuery(fmt.Sprintf(`SELECT CASE
			WHEN %[1]s THEN CONCAT('%[2]s', %[3]s)
			WHEN %[3]s <> '' THEN %[3]s
			WHEN JSON_VALUE(priv, '$.plugin') <> 'mysql_native_password' THEN '%[4]s'
			ELSE '%[5]s' END
		FROM mysql.global_priv
		WHERE user = %[6]s AND ('%[7]s' LIKE host OR
			host LIKE '%%/%%' AND INET_ATON('%[7]s') & INET_ATON(SUBSTRING_INDEX(host, '/', -1)) = INET_ATON(SUBSTRING_INDEX(host, '/', 1)))
		ORDER BY host = '%[7]s' DESC, LENGTH(host) DESC LIMIT 1`,
		isInitialLogin, initialPrefix, storedHash, protocol.LockedPasswordHash, protocol.EmptyPasswordHash, quoteMariaDBString(user), binding.Source.Addr().Unmap()))
	if err == nil {
		hash, isInitial := strings.CutPrefix(hash, initialPrefix)
		return sqlAccount{hash: hash, isInitial: isInitial, hasPassword: isInitial && hash != ""}, nil
	}
	// The server keeps the accounts of a dropped table in memory.
	definition, err := session.runQuery("SHOW CREATE USER " + quoteMariaDBString(user) + "@'%'")
	if refusal, isRefusal := errors.AsType[mysql.ServerError](err); isRefusal && refusal.Code == codeUnknownAccount {
		return sqlAccount{}, nil
	}
	hash = nativeHash.FindString(definition)
	return sqlAccount{hash: hash, isInitial: hash == ""}, err
}

func (mariaDBDialect) createAccount(session *sqlSession, user string) error {
	_, err := session.runQuery(fmt.Sprintf(`IF NOT EXISTS (SELECT 1 FROM mysql.global_priv WHERE user = %[1]s AND host <> 'localhost') THEN
			CREATE USER %[1]s@'%%';
			GRANT ALL ON *.* TO %[1]s@'%%';
			UPDATE mysql.global_priv SET priv = JSON_REMOVE(priv, '$.password_last_changed') WHERE user = %[1]s AND host = '%%';
		END IF`, quoteMariaDBString(user)))
	return err
}

func (mariaDBDialect) setPassword(session *sqlSession, _ protocol.Binding, user, password string, canReplace bool) error {
	_, err := session.runQuery(fmt.Sprintf(`SET lock_wait_timeout = 0;
		IF EXISTS (SELECT 1 FROM mysql.global_priv WHERE %[2]s) THEN
			UPDATE mysql.global_priv SET priv = JSON_SET(priv, '$.authentication_string', '%[1]s', '$.checksum', CRC32('%[1]s')) WHERE %[2]s;
			FLUSH LOCAL PRIVILEGES;
		END IF`, mysql.FormatNativeHash(password),
		fmt.Sprintf("user = %s AND %s AND %[3]s <> '%[4]s' AND (%[5]t OR %[3]s = '')", quoteMariaDBString(user), isInitialLogin, storedHash, mysql.FormatNativeHash(password), canReplace)))
	return err
}

// flush closes each table without a log, which is marked as crashed while it is open. Closing a sequence would drop its cache.
// InnoDB ignores FLUSH while its commits are asynchronous. An open transaction keeps a table that it has used from being
// closed, but MyISAM writes its files whenever a statement or LOCK TABLES ends.
// The thread of INSERT DELAYED holds a lock while it is idle. It writes its rows before it ends, and the next such statement starts another.
// The process list is read only then, since that needs space for a temporary file.
func (mariaDBDialect) flush(session *sqlSession) error {
	const codeLockTimeout, codeUnknownThread = "1205", "1094"
	openTable, err := session.runQuery(`SET lock_wait_timeout = 0, @open_table = '', @wait_count = 0;
		IF @@innodb_flush_log_at_trx_commit = 0 THEN
			SET GLOBAL innodb_flush_log_at_trx_commit = 1;
			FLUSH LOCAL ENGINE LOGS;
			SET GLOBAL innodb_flush_log_at_trx_commit = 0;
		ELSE
			FLUSH LOCAL ENGINE LOGS;
		END IF;
		WHILE @wait_count < 400 AND (SELECT variable_value FROM information_schema.GLOBAL_STATUS WHERE variable_name = 'DELAYED_INSERT_THREADS') > 0 DO
			FOR p IN (SELECT id FROM information_schema.PROCESSLIST WHERE command LIKE 'Delayed_insert' AND state = 'Waiting for INSERT') DO
				BEGIN
					DECLARE CONTINUE HANDLER FOR ` + codeUnknownThread + ` DO 0;
					KILL p.id;
				END;
			END FOR;
			SET @wait_count = @wait_count + 1 + SLEEP(0.005);
		END WHILE;
		FOR d IN (SELECT schema_name FROM information_schema.SCHEMATA WHERE schema_name NOT IN ('information_schema', 'performance_schema')) DO
			FOR t IN (SELECT table_name, engine FROM information_schema.TABLES WHERE table_schema = d.schema_name AND table_type = 'BASE TABLE' AND engine NOT IN ('InnoDB', 'MEMORY')
				AND (d.schema_name NOT IN ('mysql', 'sys') OR engine = 'MyISAM')) DO
				BEGIN
					DECLARE EXIT HANDLER FOR ` + codeLockTimeout + ` IF t.engine = 'MyISAM' THEN SET @open_table = t.table_name; ELSE RESIGNAL; END IF;
					EXECUTE IMMEDIATE CONCAT('FLUSH LOCAL TABLES "', REPLACE(d.schema_name, '"', '""'), '"."', REPLACE(t.table_name, '"', '""'), '"');
				END;
			END FOR;
		END FOR;
		SELECT @open_table`)
	if err != nil || openTable == "" {
		return err
	}
	if lockedSchema, err := session.runQuery("SHOW OPEN TABLES WHERE In_use > 0"); err != nil || lockedSchema != "" {
		return errors.Join(fmt.Errorf("the table %.64q may be locked", openTable), err)
	}
	return nil
}
