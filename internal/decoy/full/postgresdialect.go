package full

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
)

// postgresDialect recognizes a role that stands for one of the persona's accounts by its salt, which the server would choose at random.
type postgresDialect struct{ postgres.Adapter }

func (postgresDialect) getSocketPath() string { return "/run/postgresql/.s.PGSQL.5432" }

func (postgresDialect) listLogins(user, database string) (logins []protocol.Login) {
	// These override the defaults that the visit has given a role or a database.
	settings := map[string]string{
		"role": "none", "search_path": "pg_catalog", "statement_timeout": "0", "idle_session_timeout": "0", "client_encoding": "SQL_ASCII",
		"default_transaction_read_only": "off", "session_preload_libraries": "", "local_preload_libraries": "", "client_min_messages": "error",
	}
	databases := []string{database}
	if database == "" {
		databases = []string{"postgres", "template1", "scratch"}
	}
	for _, database := range databases {
		logins = append(logins, protocol.Login{User: user, Database: database, Parameters: settings})
	}
	return logins
}

// isDenial covers the class of invalid authorizations, a missing privilege, and a database that is missing or closed.
func (postgresDialect) isDenial(err error) bool {
	report, isReport := errors.AsType[postgres.Report](err)
	return isReport && (strings.HasPrefix(report.Code, "28") || slices.Contains([]string{"42501", "3D000", "55000"}, report.Code))
}

func (postgresDialect) listSetupQueries() []string            { return nil }
func (postgresDialect) newQuery(text string) protocol.Message { return postgres.NewQuery(text) }
func (postgresDialect) encodeQuit() []byte                    { return postgres.EncodeFrame(postgres.TypeTerminate) }

func (postgresDialect) parseOutput(output protocol.Message) ([]byte, error) {
	switch frameType, payload := postgres.OpenFrame(output.Data); frameType {
	case postgres.TypeError:
		return nil, postgres.ParseReport(output.Data)
	case postgres.TypeDataRow:
		payload.ReadUint(2)
		return postgres.ReadCell(payload), nil
	default:
		return nil, nil
	}
}

func quotePostgresString(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

func quotePostgresName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// formatUnknownSecret returns a secret of no known password, whose salt is the digest of keys. The template has one too.
func formatUnknownSecret(keys string) string {
	salt := md5.Sum([]byte(keys))
	return "SCRAM-SHA-256$4096:" + base64.StdEncoding.EncodeToString(salt[:]) + "$" + keys
}

// deriveSalt returns the salt of a password of the persona.
func deriveSalt(binding protocol.Binding, user string) []byte {
	digest := sha256.Sum256(fmt.Append(nil, binding.Target.Addr(), user))
	return digest[:md5.Size]
}

func (postgresDialect) readAccount(session *sqlSession, binding protocol.Binding, user string) (sqlAccount, error) {
	secret, err := session.runQuery(fmt.Sprintf(`SELECT CASE WHEN rolpassword IS NULL OR rolvaliduntil < now() THEN '%s' ELSE rolpassword END
		FROM pg_authid WHERE rolname = %s`, protocol.LockedPasswordHash, quotePostgresString(user)))
	hasPassword := strings.Contains(secret, ":"+base64.StdEncoding.EncodeToString(deriveSalt(binding, user))+"$")
	isUnknown := secret == formatUnknownSecret(secret[strings.LastIndexByte(secret, '$')+1:])
	return sqlAccount{hash: secret, isInitial: hasPassword || isUnknown, hasPassword: hasPassword}, err
}

func (postgresDialect) createAccount(session *sqlSession, user string) error {
	if found, err := session.runQuery("SELECT 1 FROM pg_roles WHERE rolname = " + quotePostgresString(user)); found != "" || err != nil {
		return err
	}
	generateKey := func() string {
		key := sha256.Sum256([]byte(rand.Text()))
		return base64.StdEncoding.EncodeToString(key[:])
	}
	_, err := session.runQuery(fmt.Sprintf("CREATE ROLE %s LOGIN SUPERUSER PASSWORD '%s'", quotePostgresName(user), formatUnknownSecret(generateKey()+":"+generateKey())))
	return err
}

func (d postgresDialect) setPassword(session *sqlSession, binding protocol.Binding, user, password string, canReplace bool) error {
	account, err := d.readAccount(session, binding, user)
	if err != nil || !account.isInitial || account.hasPassword && !canReplace {
		return err
	}
	secret, err := postgres.FormatSCRAMSecret(password, deriveSalt(binding, user))
	if err != nil {
		return err
	}
	// Unlike ALTER ROLE, this takes no transaction id if the secret is equal, and cannot undo a concurrent change.
	_, err = session.runQuery(fmt.Sprintf("SET lock_timeout = 100; UPDATE pg_authid SET rolpassword = '%s' WHERE rolname = %s AND rolpassword <> '%[1]s' AND rolpassword = %[3]s",
		secret, quotePostgresString(user), quotePostgresString(account.hash)))
	return err
}

// flush covers asynchronous commits, and keeps a recovery from advancing sequences.
func (postgresDialect) flush(session *sqlSession) error {
	_, err := session.runQuery("CHECKPOINT")
	return err
}
