package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/sandbox/image"
)

// The search paths that Debian's sshd sets.
const (
	rootSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	userSearchPath = "/usr/local/bin:/usr/bin:/bin:/usr/games"
)

// ensureAccount returns the account of a login that the proxy has accepted, and
// creates it if it does not exist.
func ensureAccount(name string, singleID bool) (image.Account, error) {
	const maxNameLength = 32
	if strings.Trim(name, ".") == "" || len(name) > maxNameLength || strings.ContainsAny(name, ":/\n\x00") {
		return image.Account{}, fmt.Errorf("invalid user name %q", name)
	}
	if name == "root" {
		return image.ResolveAccount(name), nil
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

// buildEnvironment returns the variables that sshd sets for every channel.
func buildEnvironment(binding protocol.Binding, account image.Account) []string {
	searchPath := userSearchPath
	if account.UID == 0 {
		searchPath = rootSearchPath
	}
	source := fmt.Sprintf("%s %d", binding.Source.Addr().Unmap(), binding.Source.Port())
	return []string{
		"USER=" + account.Name,
		"LOGNAME=" + account.Name,
		"HOME=" + account.Home,
		"PATH=" + searchPath,
		"SHELL=/bin/bash",
		"MOTD_SHOWN=pam",
		fmt.Sprintf("SSH_CLIENT=%s %d", source, binding.Target.Port()),
		fmt.Sprintf("SSH_CONNECTION=%s %s %d", source, binding.Target.Addr().Unmap(), binding.Target.Port()),
	}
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

// loginRecord is an entry of utmp and wtmp, which w, who and last read. One
// without a user records a logout.
type loginRecord struct {
	terminalIndex int
	pid           int
	user          string
	host          string
	time          time.Time
}

// encode returns glibc's struct utmp.
func (r loginRecord) encode() []byte {
	const userProcess, deadProcess = 7, 8
	size, timeOffset := 400, 344
	if runtime.GOARCH == "amd64" { // it keeps the layout of 32-bit x86
		size, timeOffset = 384, 340
	}
	record := make([]byte, size)
	if record[0] = userProcess; r.user == "" {
		record[0] = deadProcess
	}
	line := fmt.Sprintf("pts/%d", r.terminalIndex)
	binary.LittleEndian.PutUint32(record[4:], uint32(r.pid))
	copy(record[8:40], line)
	copy(record[40:44], line[len(line)-4:])
	copy(record[44:76], r.user)
	copy(record[76:332], r.host)
	binary.LittleEndian.PutUint32(record[timeOffset:], uint32(r.time.Unix()))
	return record
}

// write ignores errors, as sshd does: the attacker may have filled the disk or
// removed the files.
func (r loginRecord) write() {
	record := r.encode()
	if file, err := openUntrusted("/run/utmp", unix.O_WRONLY); err == nil {
		_, _ = file.WriteAt(record, int64(r.terminalIndex*len(record)))
		file.Close()
	}
	_ = appendUntrusted("/var/log/wtmp", record)
}
