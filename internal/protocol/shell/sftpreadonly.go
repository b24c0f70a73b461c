package shell

import "slices"

var sftpReadOnlyExtensions = []string{
	"limits@openssh.com", "statvfs@openssh.com", "fstatvfs@openssh.com", "expand-path@openssh.com", "users-groups-by-id@openssh.com", "home-directory",
}

// IsSFTPReadOnly reports whether request, with its length prefix, changes no file.
func IsSFTPReadOnly(request []byte) bool {
	const initType, readFlag = 1, 1
	packet, ok := parseSFTP(request)
	if !ok {
		return false
	}
	switch request[4] {
	case initType, sftpClose, sftpRead, sftpLstat, sftpFstat, sftpOpendir, sftpReaddir, sftpRealpath, sftpStat, sftpReadlink:
		return true
	case sftpOpen:
		return packet.number == readFlag
	default:
		return slices.Contains(sftpReadOnlyExtensions, packet.extension)
	}
}
