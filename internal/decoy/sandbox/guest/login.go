package guest

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// ensureAccount returns the account of a login that the proxy has accepted, and
// creates it if it does not exist.
func (g *guest) ensureAccount(name string) (control.Account, error) {
	const maxNameLength = 32
	if strings.Trim(name, ".") == "" || len(name) > maxNameLength || strings.ContainsAny(name, ":/\n\x00") {
		return control.Account{}, fmt.Errorf("invalid user name %q", name)
	}
	account, exists := control.FindAccount(readUntrusted("/etc/passwd"), name)
	if exists || name == "root" {
		return account, nil
	}
	err := errors.Join(
		appendUntrusted("/etc/passwd", fmt.Appendf(nil, "%s:x:%d:%d::%s:/bin/bash\n", name, account.UID, account.GID, account.Home)),
		appendUntrusted("/etc/group", fmt.Appendf(nil, "%s:x:%d:\n", name, account.GID)),
		appendUntrusted("/etc/shadow", fmt.Appendf(nil, "%s:*::0:99999:7:::\n", name)))
	// Like useradd, this leaves an existing path as it is. A login without a home directory starts in the root.
	_ = os.MkdirAll(path.Dir(account.Home), 0o755)
	if err == nil && os.Mkdir(account.Home, 0o755) == nil && !g.singleID {
		err = os.Lchown(account.Home, account.UID, account.GID)
	}
	return account, err
}

// buildCredential returns nil if the sandbox has only one id.
func (g *guest) buildCredential(account control.Account) *syscall.Credential {
	if g.singleID {
		return nil
	}
	return &syscall.Credential{Uid: uint32(account.UID), Gid: uint32(account.GID), Groups: listGroupIDs(account)}
}

// listGroupIDs returns the groups of a login. Those of root grant nothing, so they are not read.
func listGroupIDs(account control.Account) []uint32 {
	ids := []uint32{uint32(account.GID)}
	if account.UID == 0 {
		return ids
	}
	for line := range strings.Lines(readUntrusted("/etc/group")) {
		fields := strings.Split(strings.TrimSpace(line), ":")
		if len(fields) != 4 || !slices.Contains(strings.Split(fields[3], ","), account.Name) {
			continue
		}
		id, err := strconv.ParseUint(fields[2], 10, 16)
		if err == nil && !slices.Contains(ids, uint32(id)) {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// buildLoginMessage returns what pam_motd prints on Debian.
func buildLoginMessage(request *control.ReadLoginMessage) string {
	name := getSystemName()
	var words []string
	for _, field := range [][]byte{name.Sysname[:], name.Nodename[:], name.Release[:], name.Version[:], name.Machine[:]} {
		words = append(words, unix.ByteSliceToString(field))
	}
	if request.KernelRelease != "" {
		words[2], words[3] = request.KernelRelease, request.KernelVersion
	}
	return strings.Join(words, " ") + "\n" + readUntrusted("/etc/motd")
}

// writeLoginRecord records a logout if login has no user. It ignores errors, as sshd
// does: the attacker may have filled the disk or removed the files.
func writeLoginRecord(login control.Login, pid int) {
	entry := control.LoginRecord{
		Type: control.RecordLogin, PID: pid, Line: fmt.Sprint("pts/", login.TerminalIndex), User: login.User, Host: login.Host, Time: login.Time,
	}
	if login.User == "" {
		entry.Type = control.RecordLogout
	}
	record := entry.Encode()
	if file, err := openUntrusted("/run/utmp", unix.O_WRONLY); err == nil {
		_, _ = file.WriteAt(record, int64((control.BootRecordCount+login.TerminalIndex)*len(record)))
		file.Close()
	}
	_ = appendUntrusted("/var/log/wtmp", record)
}
