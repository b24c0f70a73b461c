package guest

import (
	"bytes"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// restoreContent ignores errors, since programs can replace the file at any time. It
// leaves a file with another number of lines unchanged, since that has another write.
func restoreContent(request *control.RestoreContent) {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, request.Path, &unix.OpenHow{Flags: unix.O_RDWR | unix.O_NONBLOCK | unix.O_NOCTTY | unix.O_NOATIME | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), request.Path)
	defer file.Close()
	var status unix.Stat_t
	// The files of /proc have size 0.
	if unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG || status.Size == 0 || status.Size > control.MaxPacketSize {
		return
	}
	replayed, err := io.ReadAll(io.LimitReader(file, control.MaxPacketSize))
	if err != nil || bytes.Count(replayed, []byte("\n")) != strings.Count(request.Content, "\n") {
		return
	}
	if _, err := file.WriteAt([]byte(request.Content), 0); err == nil {
		_ = file.Truncate(int64(len(request.Content)))
		_ = unix.UtimesNanoAt(unix.AT_FDCWD, request.Path, []unix.Timespec{status.Atim, status.Mtim}, unix.AT_SYMLINK_NOFOLLOW)
	}
}

// createHistory ignores errors, as bash does. It precedes the first program of a visit.
func createHistory(request *control.CreateHistory) {
	account, exists := control.FindAccount(readUntrusted("/etc/passwd"), request.User)
	var home unix.Stat_t
	if !exists || unix.Stat(account.Home, &home) != nil || int(home.Uid) != account.UID {
		return
	}
	file, err := os.OpenFile(account.Home+"/.bash_history", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	_, _ = file.WriteString(request.Content)
	_ = file.Chown(account.UID, account.GID)
	modTime := unix.NsecToTimespec(int64(request.ModTime))
	_ = unix.UtimesNano(file.Name(), []unix.Timespec{modTime, modTime})
	_ = unix.UtimesNano(account.Home, []unix.Timespec{home.Atim, home.Mtim})
}
