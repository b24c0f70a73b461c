package visit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// identitySuffix names an empty file beside the database. It is created anew at each start, and the database
// stores its inode, its change time and the boot id. A copy of the directory, an earlier
// database, or a reboot, which may have restored an earlier disk, changes one of those.
const identitySuffix = ".identity"

// readIdentity returns "" if the file at path is missing or cannot be identified.
func readIdentity(path string) string {
	var status unix.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprint(string(bootID), status.Ino, status.Ctim.Nano())
}

// renewIdentity creates the next file beside the previous one, so that their inodes differ.
func renewIdentity(path string) (string, error) {
	if err := errors.Join(os.WriteFile(path+".next", nil, 0o600), os.Rename(path+".next", path)); err != nil {
		return "", err
	}
	return readIdentity(path), nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
