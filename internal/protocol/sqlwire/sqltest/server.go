// Package sqltest runs real database servers and the SQL adapters in tests, on
// the loopback interface.
package sqltest

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
)

// The login of the servers and of a Host.
const (
	User     = "tester"
	Password = "test-password"
	Database = "scratch"
)

// The users of PostgreSQL's other password schemes.
const (
	MD5User       = "md5_user"
	CleartextUser = "cleartext_user"
)

const postgresScript = `"${PROGRAM%/*}/initdb" -D data --username=postgres --locale=C.UTF-8 --no-sync
printf 'host all %s all %s\n' md5_user md5 cleartext_user password all scram-sha-256 >data/pg_hba.conf
"$PROGRAM" --single -F -D data postgres <<END
CREATE DATABASE scratch
CREATE USER tester SUPERUSER PASSWORD 'test-password'
SET password_encryption = md5
CREATE USER md5_user PASSWORD 'test-password'
CREATE USER cleartext_user PASSWORD 'test-password'
END
exec "$PROGRAM" -F -D data -h 127.0.0.1 -p "$PORT" -k ''`

// mariaDBScript leaves one account, because the server refuses an unknown user
// in the manner of an arbitrary account.
const mariaDBScript = `options="--no-defaults --datadir=$PWD/data --tmpdir=$PWD --innodb-log-file-size=4M --skip-name-resolve --debug-no-sync"
mariadb-install-db $options --skip-test-db
cat >init.sql <<END
CREATE DATABASE scratch;
GRANT ALL ON *.* TO tester@'%' IDENTIFIED BY 'test-password';
DELETE FROM mysql.global_priv WHERE user <> 'tester';
FLUSH PRIVILEGES;
END
exec "$PROGRAM" $options --init-file="$PWD/init.sql" --socket="$PWD/socket" --bind-address=127.0.0.1 --port="$PORT" \
	--character-set-server=utf8mb4 --max-allowed-packet=64M`

// StartPostgres starts PostgreSQL without TLS and returns its address.
func StartPostgres(t testing.TB) string {
	return startServer(t, "/usr/lib/postgresql/*/bin/postgres", postgresScript, "ready to accept connections", syscall.SIGQUIT)
}

// StartMariaDB starts MariaDB without TLS and returns its address.
func StartMariaDB(t testing.TB) string {
	return startServer(t, "/usr/sbin/mariadbd", mariaDBScript, "ready for connections", syscall.SIGKILL)
}

func startServer(t testing.TB, programPattern, script, readyText string, stopSignal syscall.Signal) string {
	t.Helper()
	programs, _ := filepath.Glob(programPattern) // The pattern is well-formed.
	testenv.Require(t, len(programs) > 0, "the test needs the program "+programPattern)
	// Another user cannot enter the parent of t.TempDir.
	directory, err := os.MkdirTemp("", "sqltest")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	log, err := os.Create(filepath.Join(directory, "log"))
	testenv.RequireNoError(t, err)
	defer log.Close()
	address := reserveAddress(t)

	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	command.Env = []string{"PATH=/usr/sbin:/usr/bin:/bin", "TZ=Etc/UTC", "PROGRAM=" + slices.Max(programs), fmt.Sprint("PORT=", address.Port)}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: stopSignal}
	if os.Geteuid() == 0 {
		const nobody = 65534
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		testenv.RequireNoError(t, os.Chown(directory, nobody, nobody))
	}
	testenv.RequireNoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The server ends by a signal.
		close(exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Signal(stopSignal) // It may have exited.
		<-exited
	})
	testenv.WaitUntil(t, "the server is ready", func() bool {
		output, err := os.ReadFile(log.Name())
		testenv.RequireNoError(t, err)
		select {
		case <-exited:
			t.Fatalf("the server exited:\n%s", output)
		default:
		}
		return bytes.Contains(output, []byte(readyText))
	})
	return address.String()
}

// reserveAddress binds a port without listening. Other tests then cannot draw
// it, but a server that sets SO_REUSEADDR can listen on it.
func reserveAddress(t testing.TB) *net.TCPAddr {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { syscall.Close(socket) })
	loopback := [4]byte{127, 0, 0, 1}
	testenv.RequireNoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: loopback}))
	testenv.RequireNoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	bound, err := syscall.Getsockname(socket)
	testenv.RequireNoError(t, err)
	return &net.TCPAddr{IP: loopback[:], Port: bound.(*syscall.SockaddrInet4).Port}
}
