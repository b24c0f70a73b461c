package audit

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// The limits of one recording. versionLimit applies to each path.
	fileLimit, contentLimit, versionLimit = 2000, 64 << 20, 8
	// openFileLimit bounds the written files that are kept open until they are read.
	openFileLimit = 128
	// Before a recording starts, only an upload can write more than emulatedSizeLimit.
	emulatedSizeLimit = 256 << 10
	// Files above smallFileSize also count toward hostContentBudget.
	smallFileSize = 64 << 10
	// maxScannedPathLength bounds the depth of a scan, whose cost grows with its square.
	maxScannedPathLength = 512
	readFlags            = os.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_NOCTTY
)

// ignoredPath matches what logins and the slots' own servers write.
var ignoredPath = regexp.MustCompile(`^/(run/(utmp|sshd\.pid|motd\.dynamic(\.new)?)|var/log/(wtmp|lastlog|postgresql/.*\.log)|var/spool/postfix/.*|` +
	`dev/shm/PostgreSQL\.\d+|run/postgresql/(\.s\.PGSQL\.\d+\.lock|\d+-main\.pid)|` +
	`var/lib/postgresql/\d+/main/((base|global|pg_\w+)/.*|postmaster\.(pid|opts))|` +
	`var/lib/mysql/((ib|aria_log|ddl_recovery)[^/]*|.*\.(ibd|frm|opt|par|CSM|M[AY][DI])|mysql/(general|slow)_log\.CSV)|tmp/#sql-?[\w-]+\.(frm|M[AY][DI]))$`)

// serverPath matches what the late start of a server writes, and the hashes of the persona's passwords.
var serverPath = regexp.MustCompile(`^/((var/lib/(postgresql|mysql)|run/mysqld|etc/(ssh|pam\.d))/|tmp/#\d+$|etc/shadow$)`)

func (r *Recorder) isServerFile(filePath string, status *unix.Statx_t) bool {
	return ignoredPath.MatchString(filePath) || serverPath.MatchString(filePath) && r.options.IsDeltaTime(convertTime(status.Ctime))
}

// fileVersion is a file whose content has been read, unless change has an Omission.
type fileVersion struct {
	change     event.FileChange
	content    []byte
	id         fileID
	changeTime unix.StatxTimestamp
	// isProvisional marks a version that may not have run. It is reported only if the file has lost its content.
	isProvisional bool
	// isInherited is the result of Recorder.isInherited, unless a process has written or moved the file.
	isInherited bool
	// unobservedTime is the file's modification time, under the same condition.
	unobservedTime *time.Time
	birthTime      unix.StatxTimestamp
}

// pathHistory describes the latest recorded version of a path.
type pathHistory struct {
	hash         string
	changeTime   unix.StatxTimestamp
	versionCount int
}

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// addWrite keeps file open, so that it can be read even if it is deleted. The scans find the others.
func (r *Recorder) addWrite(file *os.File, status *unix.Statx_t, processID int) {
	isReplay := r.options.Causes.getLatest().flags&protocol.Repeated != 0
	if isReplay && r.options.IsReplacement {
		r.replayedTime.Store(convertTime(status.Ctime).UnixNano())
	}
	isRelevant := !isReplay && status.Mode&unix.S_IFMT == unix.S_IFREG && !r.isServerFile(r.getPath(file), status)
	var written writtenFile
	if isRelevant {
		written = r.attributeWrite(file, processID)
		written.modTime = status.Mtime
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.wakeWorker()
	switch pending, isPending := r.written[getFileID(status)]; {
	case !isRelevant || r.written == nil:
	case isPending:
		written.File = pending.File
		r.written[getFileID(status)] = written
	case status.Size > event.MaxFileSize: // an open file would keep its space after its deletion
		if !r.preserveLocked(written, false) {
			r.addUnreadVersionLocked(written, status, true)
		}
	case len(r.written) == openFileLimit:
		r.addUnreadVersionLocked(written, status, true)
	default:
		r.written[getFileID(status)] = written
		return
	}
	file.Close()
}

// versionCache remembers recent versions that have been read. It is safe for concurrent use.
type versionCache struct {
	mutex       sync.Mutex
	changeTimes map[fileID]unix.StatxTimestamp
}

func (c *versionCache) addVersion(status *unix.Statx_t) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changeTimes == nil || len(c.changeTimes) > fileLimit {
		c.changeTimes = make(map[fileID]unix.StatxTimestamp)
	}
	c.changeTimes[getFileID(status)] = status.Ctime
}

func (c *versionCache) hasVersion(status *unix.Statx_t) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changeTimes[getFileID(status)] == status.Ctime
}

// addUnreadVersionLocked remembers a version that only a scan can still find.
func (r *Recorder) addUnreadVersionLocked(file writtenFile, status *unix.Statx_t, isProvisional bool) {
	version := describeVersion(file, r.getPath(file.File), status)
	version.isProvisional, r.needsScan = isProvisional, true
	switch previous, isKnown := r.unread[version.change.Path]; {
	case isKnown && !previous.isProvisional:
		if !isProvisional && previous.changeTime != version.changeTime {
			r.loss.FileCount++
		}
	case !isKnown && len(r.unread) >= fileLimit: // The others already exceed the limit of the recording.
		r.loss.FileCount++
	default:
		r.unread[version.change.Path] = version
	}
}

// reportUnreadVersions follows a scan, and reports the name and size of each version that it has not found.
func (r *Recorder) reportUnreadVersions(unread map[string]fileVersion) {
	for _, path := range slices.Sorted(maps.Keys(unread)) {
		version, latest := unread[path], r.history[path]
		isSuperseded := latest.versionCount >= versionLimit || convertTime(latest.changeTime).After(convertTime(version.changeTime))
		if latest.changeTime != version.changeTime && (!version.isProvisional || !isSuperseded) {
			version.change.Omission = "it was gone before it could be read"
			r.reportVersion(version)
		}
	}
}

func describeVersion(file writtenFile, path string, status *unix.Statx_t) fileVersion {
	return fileVersion{id: getFileID(status), changeTime: status.Ctime, birthTime: status.Btime, change: event.FileChange{
		Origin: file.origin, Path: path, Size: int64(status.Size), Mode: fmt.Sprintf("%04o", status.Mode&^unix.S_IFMT), IsDeleted: status.Nlink == 0,
		URL: selectURL(file.urls, path),
	}}
}

func (r *Recorder) readVersion(file writtenFile, path string, isProvisional bool) fileVersion {
	status := getStatus(file.File)
	if !isProvisional && isVersionFinal(status) {
		defer r.readVersions.addVersion(status) // Until then, a program that runs it must not rely on this read.
	}
	version := describeVersion(file, path, status)
	version.isProvisional, version.change.Omission = isProvisional, r.reserveContent(status)
	if !file.hasWriter {
		version.isInherited, version.unobservedTime = r.isInherited(status), new(convertTime(status.Mtime))
	}
	if version.change.Omission == "" {
		version.content, _ = io.ReadAll(io.NewSectionReader(file, 0, version.change.Size)) // the file may have shrunk
		version.change.Size = int64(len(version.content))
	}
	return version
}

// reserveContent returns why the content of a file may not be read, or "".
func (r *Recorder) reserveContent(status *unix.Statx_t) (omission string) {
	// A replayed file has the modification time of the emulator's, which may precede the slot.
	birthTime, modTime := convertTime(status.Btime), convertTime(status.Mtime)
	switch {
	case status.Size > event.MaxFileSize:
		return "the file is too large"
	case status.Size > emulatedSizeLimit && !birthTime.Before(r.options.BindTime) && birthTime.Before(r.startTime) && modTime.Before(r.startTime):
		return "it was uploaded before the handoff"
	case status.Size <= smallFileSize:
		return ""
	}
	totalSize := r.contentSize.Add(status.Size)
	if totalSize > contentLimit {
		return "the visit has reached its limit"
	}
	isAllowed := hostContentBudget.reserveBytes(time.Now(), r.options.Source, int(status.Size))
	if !isAllowed {
		return "the host has reached its limit"
	}
	return ""
}

func convertTime(timestamp unix.StatxTimestamp) time.Time {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec))
}

// scanTree records the changed files of one writable directory, which appears at prefix.
func (r *Recorder) scanTree(directory *os.File, prefix string, isFinal bool) {
	root, err := os.OpenRoot(fmt.Sprint("/proc/self/fd/", directory.Fd()))
	if err != nil {
		return
	}
	defer root.Close()
	r.scanDirectory(root, ".", prefix, isFinal)
}

// scanDirectory ignores errors, because files vanish at any time. Unlike fs.WalkDir, it
// accepts names that are not UTF-8.
func (r *Recorder) scanDirectory(root *os.Root, directoryName, prefix string, isFinal bool) {
	directory, err := root.OpenFile(directoryName, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	entries, _ := directory.ReadDir(-1)
	directory.Close()
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	origin := r.getUnknownOrigin()
	for _, entry := range entries {
		switch name := path.Join(directoryName, entry.Name()); {
		case entry.IsDir() && len(name) <= maxScannedPathLength:
			r.scanDirectory(root, name, prefix, isFinal)
		case entry.Type().IsRegular() && !ignoredPath.MatchString(path.Join(prefix, name)):
			file, err := root.OpenFile(name, readFlags, 0)
			if err == nil {
				r.recordScannedFile(writtenFile{File: file, origin: origin}, path.Join(prefix, name), isFinal)
				file.Close()
			}
		}
	}
}

func (r *Recorder) recordScannedFile(file writtenFile, path string, isFinal bool) {
	status := getStatus(file.File)
	switch {
	case r.hasInheritedPath(fileVersion{change: event.FileChange{Path: path}, isInherited: r.isInherited(status), birthTime: status.Btime}):
	case r.isNewChange(convertTime(status.Ctime)) && !r.isWatchedWrite(status):
		r.recordFile(file, path, isFinal)
	}
}

func (r *Recorder) isWatchedWrite(status *unix.Statx_t) bool {
	return !r.watchTime.IsZero() && convertTime(status.Mtime).After(r.watchTime)
}

func (r *Recorder) recordFile(file writtenFile, path string, isFinal bool) {
	status, previous := getStatus(file.File), r.history[path]
	switch {
	case status.Mode&unix.S_IFMT != unix.S_IFREG || status.Ctime == previous.changeTime || convertTime(status.Ctime).Before(r.options.BindTime):
	case previous.versionCount >= versionLimit && !isFinal:
	case r.fileCount >= fileLimit:
		r.countLostFile()
	default:
		r.reportVersion(r.readVersion(file, path, false))
	}
}

func (r *Recorder) reportVersion(version fileVersion) {
	if r.hasInheritedPath(version) {
		return
	}
	change, previous := version.change, r.history[version.change.Path]
	if version.unobservedTime != nil && !r.watchTime.IsZero() && !version.unobservedTime.After(r.watchTime) {
		change.Origin = r.startOrigin
	}
	current := pathHistory{hash: fmt.Sprint(change.Size), changeTime: version.changeTime, versionCount: previous.versionCount}
	if change.Omission == "" {
		change.SHA256 = computeHash(version.content)
		current.hash = change.SHA256
	}
	switch {
	case current.hash == previous.hash:
	case r.fileCount >= fileLimit:
		r.countLostFile()
		return
	default:
		current.versionCount++
		r.fileCount++
		r.reportContent(change, version.content)
	}
	r.history[change.Path] = current
}

func (r *Recorder) reportContent(change event.FileChange, content []byte) {
	for _, chunk := range change.SplitContent(content) {
		isAccepted := r.options.Report(chunk)
		if !isAccepted {
			change.SHA256, change.Omission = "", "the agent did not take it"
			break
		}
	}
	isAccepted := r.options.Report(change)
	if !isAccepted {
		r.countLostFile()
	}
}

func (r *Recorder) countLostFile() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.loss.FileCount++
}

// isNewChange is false if another machine or connection has reported the change.
func (r *Recorder) isNewChange(changeTime time.Time) bool {
	return changeTime.UnixNano() > r.getReplayedTime() && !r.options.IsDeltaTime(changeTime)
}

// getReplayedTime includes the restoring of file times, which changes the change time.
func (r *Recorder) getReplayedTime() int64 {
	if r.options.IsReplacement {
		return max(r.replayedTime.Load(), r.options.GetRestoreTime())
	}
	return r.replayedTime.Load()
}
