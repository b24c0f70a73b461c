package vm

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/isolation"
)

const (
	// allRights are those of Landlock in Linux 6.2.
	allRights    = unix.LANDLOCK_ACCESS_FS_TRUNCATE<<1 - 1
	fileRights   = unix.LANDLOCK_ACCESS_FS_READ_FILE
	deviceRights = fileRights | unix.LANDLOCK_ACCESS_FS_WRITE_FILE
	treeRights   = fileRights | unix.LANDLOCK_ACCESS_FS_READ_DIR | unix.LANDLOCK_ACCESS_FS_EXECUTE
)

// listSystemRights returns the rights that the QEMU at programPath needs, by path.
func listSystemRights(programPath string) map[string]uint64 {
	rights := map[string]uint64{
		"/proc": treeRights, "/sys": treeRights, "/etc/ld.so.cache": fileRights, "/dev/urandom": fileRights, "/dev/kvm": deviceRights, os.DevNull: deviceRights,
	}
	resolvedPath, _ := filepath.EvalSymlinks(programPath) // The start reports a missing program.
	for _, prefix := range []string{"/", "/usr", "/usr/local", filepath.Dir(filepath.Dir(resolvedPath))} {
		for _, name := range []string{"bin", "lib", "lib64", "libexec", "share"} {
			rights[filepath.Join("/", prefix, name)] = treeRights
		}
	}
	rights[resolvedPath] = fileRights | unix.LANDLOCK_ACCESS_FS_EXECUTE
	return rights
}

// restrictThread lets the calling thread and its children open only QEMU's installation and
// readableFiles. QEMU has the user id of an agent that is not root, which owns the agent's key.
func restrictThread(programPath string, readableFiles []*os.File) (err error) {
	attributes := unix.LandlockRulesetAttr{Handled_access_fs: allRights}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		return isolation.CheckWeakness(fmt.Errorf("QEMU's file access is not restricted, because Landlock is unavailable (%w)", errno))
	}
	defer unix.Close(int(ruleset))
	for path, rights := range listSystemRights(programPath) {
		if file, openErr := os.OpenFile(path, unix.O_PATH, 0); openErr == nil {
			err = errors.Join(err, allowAccess(ruleset, file, rights), file.Close())
		}
	}
	for _, file := range readableFiles {
		err = errors.Join(err, allowAccess(ruleset, file, fileRights))
	}
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
		return fmt.Errorf("restrict file access: %w", errno)
	}
	return nil
}

func allowAccess(ruleset uintptr, file *os.File, rights uint64) error {
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights, Parent_fd: int32(file.Fd())}
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("allow access to %s: %w", file.Name(), errno)
	}
	return nil
}
