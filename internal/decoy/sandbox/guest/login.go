package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/image"
)

// ensureAccount returns the account of a login that the proxy has accepted, and
// creates it if it does not exist.
func ensureAccount(name string, singleID bool) (image.Account, error) {
	const maxNameLength = 32
	if strings.Trim(name, ".") == "" || len(name) > maxNameLength || strings.ContainsAny(name, ":/\n\x00") {
		return image.Account{}, fmt.Errorf("invalid user name %q", name)
	}
	account, exists := image.FindAccount(readUntrusted("/etc/passwd"), name)
	if exists {
		return account, nil
	}
	err := errors.Join(
		appendUntrusted("/etc/passwd", fmt.Appendf(nil, "%s:x:%d:%d::%s:/bin/bash\n", name, account.UID, account.GID, account.Home)),
		appendUntrusted("/etc/group", fmt.Appendf(nil, "%s:x:%d:\n", name, account.GID)),
		appendUntrusted("/etc/shadow", fmt.Appendf(nil, "%s:*::0:99999:7:::\n", name)),
		os.MkdirAll(account.Home, 0o755))
	if err == nil && !singleID {
		err = os.Lchown(account.Home, account.UID, account.GID)
	}
	return account, err
}

// buildLoginMessage returns what pam_motd prints on Debian.
func buildLoginMessage() string {
	name := getSystemName()
	var words []string
	for _, field := range [][]byte{name.Sysname[:], name.Nodename[:], name.Release[:], name.Version[:], name.Machine[:]} {
		words = append(words, unix.ByteSliceToString(field))
	}
	return strings.Join(words, " ") + "\n" + readUntrusted("/etc/motd")
}

// encodeLoginRecord returns glibc's struct utmp. A login without a user records a logout.
func encodeLoginRecord(login control.Login, pid int) []byte {
	const userProcess, deadProcess = 7, 8
	size, timeOffset := 400, 344
	if runtime.GOARCH == "amd64" { // it keeps the layout of 32-bit x86
		size, timeOffset = 384, 340
	}
	record := make([]byte, size)
	if record[0] = userProcess; login.User == "" {
		record[0] = deadProcess
	}
	line := fmt.Sprintf("pts/%d", login.TerminalIndex)
	binary.LittleEndian.PutUint32(record[4:], uint32(pid))
	copy(record[8:40], line)
	copy(record[40:44], line[len(line)-4:])
	copy(record[44:76], login.User)
	copy(record[76:332], login.Host)
	binary.LittleEndian.PutUint32(record[timeOffset:], uint32(login.Time))
	return record
}

// writeLoginRecord ignores errors, as sshd does: the attacker may have filled the
// disk or removed the files.
func writeLoginRecord(login control.Login, pid int) {
	record := encodeLoginRecord(login, pid)
	if file, err := openUntrusted("/run/utmp", unix.O_WRONLY); err == nil {
		_, _ = file.WriteAt(record, int64(login.TerminalIndex*len(record)))
		file.Close()
	}
	_ = appendUntrusted("/var/log/wtmp", record)
}
