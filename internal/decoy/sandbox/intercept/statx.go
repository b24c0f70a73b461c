package intercept

import (
	"fmt"
	"os"
	"path"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FileTimes is what statx(2) reports about the file at Path.
type FileTimes struct {
	Path                           string
	ModTime, ChangeTime, BirthTime time.Time
}

// SetTimeCorrection sets the function that gives a file the change and birth times of a
// real machine, which no system call can set. It requires that the sandbox has a range of ids.
func (h *Handler) SetTimeCorrection(correct func(FileTimes) FileTimes) {
	h.correctTimes.Store(&correct)
}

// answerStatx leaves every error, and each file with correct times, to the kernel.
func (h *Handler) answerStatx(caller *process, arguments [6]uint64) response {
	const idCount = 1 << 16
	correct := h.correctTimes.Load()
	if correct == nil || h.RootHostID < 0 {
		return continueResponse
	}
	file, err := caller.openStatxTarget(arguments, caller.getUserID() == h.RootHostID)
	if err != nil {
		return continueResponse
	}
	defer unix.Close(file)
	var status unix.Statx_t
	if unix.Statx(file, "", unix.AT_EMPTY_PATH, int(uint32(arguments[3])), &status) != nil {
		return continueResponse
	}
	actual := FileTimes{ModTime: decodeTime(status.Mtime), ChangeTime: decodeTime(status.Ctime), BirthTime: decodeTime(status.Btime)}
	actual.Path, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", file)) // It is empty if it is too long.
	shown := (*correct)(actual)
	status.Uid, status.Gid = status.Uid-uint32(h.RootHostID), status.Gid-uint32(h.RootHostID)
	if shown == actual || status.Uid >= idCount || status.Gid >= idCount {
		return continueResponse
	}
	status.Ctime, status.Btime = encodeTime(shown.ChangeTime), encodeTime(shown.BirthTime)
	caller.writeMemory(int64(arguments[4]), unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status)))
	return response{}
}

// openStatxTarget fails unless the caller would reach the same file.
func (p *process) openStatxTarget(arguments [6]uint64, isRoot bool) (int, error) {
	target, origin := p.readPath(arguments[1]), fmt.Sprint("fd/", int32(arguments[0]))
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_MAGICLINKS}
	if path.IsAbs(target) {
		origin, how.Resolve = "root", unix.RESOLVE_IN_ROOT|unix.RESOLVE_NO_MAGICLINKS
	} else if int32(arguments[0]) == unix.AT_FDCWD {
		origin = "cwd"
	}
	if arguments[2]&unix.AT_SYMLINK_NOFOLLOW != 0 {
		how.Flags |= unix.O_NOFOLLOW
	}
	directory, err := p.openEntry(origin)
	if err != nil {
		return -1, err
	}
	defer unix.Close(directory)
	if !isRoot {
		if how.Resolve |= unix.RESOLVE_NO_SYMLINKS; !isSearchableByAll(directory, target, how) {
			return -1, unix.EACCES
		}
	}
	return unix.Openat2(directory, target, &how)
}

// isSearchableByAll checks the modes of origin, and of the directories in target.
func isSearchableByAll(origin int, target string, how unix.OpenHow) bool {
	const maxDepth = 16
	if strings.Count(target, "/") > maxDepth {
		return false
	}
	for index, character := range "./" + target {
		if character != '/' {
			continue
		}
		directory, err := unix.Openat2(origin, ("./" + target)[:index+1], &how)
		if err != nil {
			return false
		}
		var status unix.Stat_t
		err = unix.Fstat(directory, &status)
		if unix.Close(directory); err != nil || status.Mode&0o111 != 0o111 {
			return false
		}
	}
	return true
}

func decodeTime(value unix.StatxTimestamp) time.Time { return time.Unix(value.Sec, int64(value.Nsec)) }

func encodeTime(value time.Time) unix.StatxTimestamp {
	return unix.StatxTimestamp{Sec: value.Unix(), Nsec: uint32(value.Nanosecond())}
}
