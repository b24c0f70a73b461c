package control

import (
	"cmp"
	"strconv"
	"strings"
)

// firstUserID is the user and group id of the first login that has no account
// in the image.
const firstUserID = 1000

// Shell runs scripts, and the logins of accounts without a shell of their own.
const Shell = "/usr/bin/bash"

// DefaultLoginShell is the name of Shell in /etc/passwd.
const DefaultLoginShell = "/bin/bash"

// Account is an entry of /etc/passwd.
type Account struct {
	Name  string
	UID   int
	GID   int
	Home  string
	Shell string
}

// FindAccount looks up name in the untrusted contents of a passwd file. If it
// is absent, the result is the account that useradd would create.
func FindAccount(passwd, name string) (account Account, exists bool) {
	const lastUserID = 60000
	unusedID := firstUserID
	for line := range strings.Lines(passwd) {
		fields := strings.SplitN(line, ":", 7)
		if len(fields) < 7 {
			continue
		}
		uid, uidErr := strconv.ParseUint(fields[2], 10, 16)
		gid, gidErr := strconv.ParseUint(fields[3], 10, 16)
		switch {
		case uidErr != nil || gidErr != nil:
		case fields[0] == name:
			shell := cmp.Or(strings.TrimSuffix(fields[6], "\n"), "/bin/sh")
			return Account{Name: name, UID: int(uid), GID: int(gid), Home: fields[5], Shell: shell}, true
		case uid < lastUserID:
			unusedID = max(unusedID, int(uid)+1)
		}
	}
	return Account{Name: name, UID: unusedID, GID: unusedID, Home: "/home/" + name, Shell: DefaultLoginShell}, false
}
