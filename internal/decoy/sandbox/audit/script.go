package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol/event"
)

// A program can overwrite its own file or its script, and so can the next command. The
// recorder therefore reads a new file while the thread that names it waits in execve.

const (
	// inputFileLimit bounds the arguments of a program that are looked up as files.
	inputFileLimit = 16
	pathFlags      = unix.O_PATH | unix.O_CLOEXEC
)

var shellPath = regexp.MustCompile(`/(?:(?:ba|da|a|k|z)?sh|busybox)$`)

// openRegularFile takes the result of opening a path with pathFlags, which has no effect on a device or
// a pipe. It returns nil for anything but a regular file on a mount that the recorder watches.
func (r *Recorder) openRegularFile(descriptor int, err error) (file *os.File) {
	if err != nil {
		return nil
	}
	reference := os.NewFile(uintptr(descriptor), "reference")
	defer reference.Close()
	status := getStatus(reference)
	if _, isWatched := r.mountPoints.Load(status.Mnt_id); isWatched && status.Mode&unix.S_IFMT == unix.S_IFREG {
		file, _ = os.OpenFile(fmt.Sprint("/proc/self/fd/", descriptor), readFlags, 0)
	}
	return file
}

// openPath resolves name, and the links in it, inside the sandbox.
func (r *Recorder) openPath(name string) *os.File {
	const attemptLimit = 100 // Any concurrent rename or mount on the host fails a path with "..".
	descriptor, err := -1, error(unix.EAGAIN)
	for attempt := 0; attempt < attemptLimit && errors.Is(err, unix.EAGAIN); attempt++ {
		descriptor, err = unix.Openat2(int(r.mounts["."].Fd()), name, &unix.OpenHow{Flags: pathFlags, Resolve: unix.RESOLVE_IN_ROOT})
	}
	return r.openRegularFile(descriptor, err)
}

// preserveInputFiles takes the first operand of an interpreter, or else its standard input, for its script.
// Any other file may be passed on to an interpreter, as in "cat FILE | sh", or be the script of one under another name.
func (r *Recorder) preserveInputFiles(program *event.Program, threadID int) {
	arguments := program.Arguments[min(1, len(program.Arguments)):min(1+inputFileLimit, len(program.Arguments))]
	needsScript, readsInput := program.IsInterpreter(), false
	if path.Base(program.Path) == "busybox" && len(program.Arguments) > 0 && !strings.HasSuffix(program.Arguments[0], "sh") {
		if needsScript = len(arguments) > 0 && strings.HasSuffix(arguments[0], "sh"); needsScript {
			arguments = arguments[1:]
		}
	}
	isShell, isMove := shellPath.MatchString(program.Path), path.Base(program.Path) == "mv"
	preserveFile := func(file *os.File, isScript, isMoved bool) {
		switch status := getStatus(file); {
		case isScript:
			r.addExecutedFile(program, file)
			needsScript = false
		case r.isServerFile(r.getPath(file), status):
			isMoved = false
		case status.Size <= smallFileSize:
			r.preserveUnreadFile(writtenFile{File: file, origin: program.Origin}, true)
		}
		if isMoved {
			r.preserveMovedFile(writtenFile{File: file, origin: program.Origin, hasWriter: true})
		} else {
			file.Close()
		}
	}
	for index, name := range arguments {
		needsScript = needsScript && (readsInput || !program.IsInlineOption(name) && (!isShell || name != "-n"))
		readsInput = readsInput || isShell && name == "-s" || slices.Contains([]string{"-", "/dev/stdin"}, name)
		filePath := name
		if !path.IsAbs(name) {
			filePath = program.Directory + "/" + name
		}
		if file := r.openPath(filePath); file != nil {
			preserveFile(file, needsScript && !readsInput, isMove)
		} else if !readsInput && !isOption(name) && (index == 0 || !isOption(arguments[index-1])) {
			needsScript = false // The script does not exist.
		}
	}
	if file := r.openRegularFile(unix.Open(fmt.Sprintf("/proc/%d/fd/0", threadID), pathFlags, 0)); file != nil {
		preserveFile(file, needsScript, false)
	}
}

func isOption(argument string) bool {
	return strings.HasPrefix(argument, "-") || strings.HasPrefix(argument, "+")
}

// preserveUnreadFile reads file now, if the visit has changed it since its last read.
func (r *Recorder) preserveUnreadFile(file writtenFile, isProvisional bool) {
	status := getStatus(file.File)
	changeTime := convertTime(status.Ctime)
	if !isProvisional && !convertTime(status.Mtime).Before(r.startTime) && !r.readVersions.hasVersion(status) && !r.isPending(status) {
		r.watcher.handleQueuedWrites() // The file's close may be queued, which alone names its writer.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, isPending := r.written[getFileID(status)]
	if file.origin.Cause.Input = 0; isPending {
		file.origin, file.urls, file.hasWriter = pending.origin, pending.urls, true
	}
	isChanged := isPending || !changeTime.Before(r.options.BindTime) && r.isNewChange(changeTime)
	if !isChanged || r.readVersions.hasVersion(status) || isProvisional && r.hasProvisionalVersionLocked(status) {
		return
	}
	if hasCapacity := r.preserveLocked(file, isProvisional); !hasCapacity && !isProvisional {
		r.addUnreadVersionLocked(file, status, false)
	}
	r.wakeWorker()
}

// isPending reports whether the recorder has the close of the file's latest write.
func (r *Recorder) isPending(status *unix.Statx_t) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, isPending := r.written[getFileID(status)]
	return isPending && pending.modTime == status.Mtime
}

func (r *Recorder) hasProvisionalVersionLocked(status *unix.Statx_t) bool {
	return isVersionFinal(status) && slices.ContainsFunc(r.preserved, func(version fileVersion) bool {
		return version.id == getFileID(status) && version.changeTime == status.Ctime
	})
}

// isVersionFinal reports whether a later write changes the file's time. That of a large file counts as final, because its reads are limited.
func isVersionFinal(status *unix.Statx_t) bool {
	return status.Size > smallFileSize || convertTime(status.Ctime).Before(GetFileClock())
}

// preserveLocked leaves half of the capacity to the versions that are not provisional.
func (r *Recorder) preserveLocked(written writtenFile, isProvisional bool) (hasCapacity bool) {
	sizeLimit, countLimit := event.MaxFileSize, fileLimit
	if isProvisional {
		sizeLimit, countLimit = sizeLimit/2, countLimit/2
	}
	if r.preservedSize > sizeLimit || len(r.preserved) >= countLimit {
		return false
	}
	version := r.readVersion(written, r.getPath(written.File), isProvisional)
	r.preserved, r.preservedSize = append(r.preserved, version), r.preservedSize+len(version.content)
	return true
}

// isRedundant reports whether version is provisional, and its content or its path's limit makes it unnecessary.
func (r *Recorder) isRedundant(version fileVersion, written map[fileID]writtenFile) bool {
	if !version.isProvisional {
		return false
	}
	if r.history[version.change.Path].versionCount >= versionLimit {
		return true
	}
	file := written[version.id].File
	if file == nil {
		if file = r.openPath(version.change.Path); file == nil {
			return false
		}
		defer file.Close()
	}
	prefix, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(len(version.content)))) // the file may have shrunk
	return bytes.Equal(prefix, version.content)
}
