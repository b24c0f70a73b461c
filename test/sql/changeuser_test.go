package sql

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const otherUserStatements = `assert library.mysql_query(conn, b"GRANT SELECT ON *.* TO reader@'%' IDENTIFIED BY 'secret'") == 0
for account in (b"reader", password), (b"reader", b"secret"), (user, b"secret"), (user, password):
    library.mysql_change_user(conn, *account, None)
    print(library.mysql_errno(conn), end=" ")
    assert library.mysql_query(conn, b"SELECT substring_index(current_user(), '@', 1)") == 0
    print(library.mysql_fetch_row(ctypes.c_void_p(library.mysql_store_result(conn)))[0].decode())
`

func TestChangeUserReachesAnotherAccount(t *testing.T) {
	t.Parallel()
	running := labtest.Start(t, lab.Options{CheapCounts: map[string]int{"mysql": 1}, ReturnTTL: time.Hour})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	g := &target{Lab: running, Service: status.Services[0], t: t}
	prologue, _, _ := strings.Cut(changeUserScript, "for database")
	g.startProgram(python, "-c", prologue+otherUserStatements, g.Address.String(), g.User, g.Password, "0").
		expectLines("", "1045 "+g.User, "0 reader", "1045 reader", "0 "+g.User)
}
