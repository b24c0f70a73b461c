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

// TimeCorrection gives files the change and birth times of a real machine, which no system call can set.
type TimeCorrection struct {
	// CorrectTimes must keep a change time that precedes StartTime or equals the modification time.
	CorrectTimes func(FileTimes) FileTimes
	StartTime    time.Time
	// ObserveProgram is called early in each shell.
	ObserveProgram func()
	// GetStatPatch returns nil if the image has none.
	GetStatPatch func() *StatPatch
}

// SetTimeCorrection replaces that of an earlier binding.
func (h *Handler) SetTimeCorrection(correction TimeCorrection) { h.timeCorrection.Store(&correction) }

// answerStatx leaves every error, and each file with correct times, to the kernel.
func (h *Handler) answerStatx(caller *process, arguments [6]uint64) response {
	correction := h.timeCorrection.Load()
	if correction == nil {
		return continueResponse
	}
	userID := caller.getUserID()
	file, err := caller.openStatxTarget(arguments, userID, userID == h.RootHostID)
	if err != nil {
		return continueResponse
	}
	defer unix.Close(file)
	var status unix.Statx_t
	if unix.Statx(file, "", unix.AT_EMPTY_PATH, int(uint32(arguments[3]))|unix.STATX_BASIC_STATS, &status) != nil {
		return continueResponse
	}
	actual := FileTimes{ModTime: decodeTime(status.Mtime), ChangeTime: decodeTime(status.Ctime), BirthTime: decodeTime(status.Btime)}
	actual.Path, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", file)) // It is empty if it is too long.
	shown := correction.CorrectTimes(actual)
	if shown == actual || !h.translateOwner(&status) {
		return continueResponse
	}
	status.Ctime, status.Btime = encodeTime(shown.ChangeTime), encodeTime(shown.BirthTime)
	caller.writeMemory(int64(arguments[4]), unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status)))
	return response{}
}

// translateOwner replaces the host's ids in status by the sandbox's.
func (h *Handler) translateOwner(status *unix.Statx_t) (isMapped bool) {
	hostID, idCount := uint32(h.IDs.HostID), uint32(h.IDs.IDCount)
	if idCount == 1 {
		isMapped = status.Uid == hostID && int(status.Gid) == os.Getegid()
		status.Uid, status.Gid = uint32(h.IDs.Account.UID), uint32(h.IDs.Account.GID)
		return isMapped
	}
	status.Uid, status.Gid = status.Uid-hostID, status.Gid-hostID
	return idCount == 0 || status.Uid < idCount && status.Gid < idCount
}

// openStatxTarget fails unless the caller, whose id on the host is userID, would reach the same file.
func (p *process) openStatxTarget(arguments [6]uint64, userID int, isRoot bool) (int, error) {
	target, origin := p.readPath(arguments[1]), fmt.Sprint("fd/", int32(arguments[0]))
	if int32(arguments[0]) == unix.AT_FDCWD {
		origin = "cwd"
	}
	if target == "" && arguments[2]&unix.AT_EMPTY_PATH != 0 {
		return p.openEntry(origin)
	}
	if !path.IsAbs(target) && strings.Contains(target, "..") { // It may leave origin.
		if originPath := p.readLink(origin); path.IsAbs(originPath) && p.readLink("root") == "/" {
			// originPath has no symbolic link, so its parents need no resolution.
			for target == ".." || strings.HasPrefix(target, "../") {
				originPath, target = path.Dir(originPath), strings.TrimLeft(target[len(".."):], "/")
			}
			target = originPath + "/" + target
		}
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_MAGICLINKS}
	if path.IsAbs(target) {
		origin, how.Resolve = "root", unix.RESOLVE_IN_ROOT|unix.RESOLVE_NO_MAGICLINKS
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
		if how.Resolve |= unix.RESOLVE_NO_SYMLINKS; !isSearchable(directory, target, how, userID) {
			return -1, unix.EACCES
		}
	}
	return openConfined(directory, target, how)
}

// openConfined repeats a resolution of "..", which fails if any rename or mount of the host overlaps it.
func openConfined(directory int, target string, how unix.OpenHow) (int, error) {
	const attemptLimit = 64
	for attempt := 1; ; attempt++ {
		if file, err := unix.Openat2(directory, target, &how); err != unix.EAGAIN || attempt == attemptLimit {
			return file, err
		}
	}
}

// isSearchable reports whether origin and each directory in target let its owner userID, or all users, search it.
func isSearchable(origin int, target string, how unix.OpenHow, userID int) bool {
	const maxDepth = 16
	if strings.Count(target, "/") > maxDepth {
		return false
	}
	for index, character := range "./" + target {
		if character != '/' {
			continue
		}
		directory, err := openConfined(origin, ("./" + target)[:index+1], how)
		if err != nil {
			return false
		}
		var status unix.Stat_t
		err = unix.Fstat(directory, &status)
		requiredMode := uint32(0o111)
		if int(status.Uid) == userID {
			requiredMode = 0o100
		}
		if unix.Close(directory); err != nil || status.Mode&requiredMode != requiredMode {
			return false
		}
	}
	return true
}

func decodeTime(value unix.StatxTimestamp) time.Time { return time.Unix(value.Sec, int64(value.Nsec)) }

func encodeTime(value time.Time) unix.StatxTimestamp {
	return unix.StatxTimestamp{Sec: value.Unix(), Nsec: uint32(value.Nanosecond())}
}
