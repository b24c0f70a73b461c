package audit

import (
	"time"

	"golang.org/x/sys/unix"
)

// A slot inherits files from an archive, or from the deltas of other connections. Those have reported them,
// so a later chmod, which changes only the change time, is no write.

// isInherited reports whether the slot has got the file and its content from an archive or a delta.
func (r *Recorder) isInherited(status *unix.Statx_t) bool {
	isInheritedTime := func(fileTime time.Time) bool {
		return fileTime.Before(r.options.BindTime) || r.options.IsDeltaTime(fileTime)
	}
	birthTime, modTime := convertTime(status.Btime), convertTime(status.Mtime)
	return status.Mask&unix.STATX_BTIME != 0 && !birthTime.Before(r.options.BootTime) && isInheritedTime(birthTime) && (modTime.Before(birthTime) || isInheritedTime(modTime))
}

// hasInheritedPath reports whether version is of an inherited file that has not been renamed. Until the
// end of the first scan, which lists those files, only the renames of preserveMovedFile are known.
func (r *Recorder) hasInheritedPath(version fileVersion) bool {
	if !version.isInherited || r.history[version.change.Path].versionCount > 0 {
		return false
	}
	if !r.watchTime.IsZero() {
		r.inheritedPaths[version.change.Path] = version.birthTime
	}
	return r.inheritedPaths[version.change.Path] == version.birthTime
}
