package audit

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"

	"decoysplice/internal/decoy/sandbox/control"

	"golang.org/x/sys/unix"
)

// A shell starts no program for a script that it sources. So in a sandbox with a shell, the first
// read of each version of a file waits for the recorder.

var shellPath = regexp.MustCompile(`/(?:(?:ba|da|a|k|z)?sh|busybox)$`)

func (r *Recorder) watchReads() {
	r.readWatchOnce.Do(func() {
		for name, directory := range r.mounts {
			if name == control.DeviceMount { // An event opens its file, and fails the read if it cannot.
				continue
			}
			if err := r.watcher.watchReads(directory); err != nil {
				slog.Debug("sourced scripts are not recorded", "mount", name, "error", err)
			}
		}
	})
}

// addRead runs while the thread waits in a read of file. It must not lock r.mutex for a thread of this process.
func (r *Recorder) addRead(file *os.File, status *unix.Statx_t, threadID int) {
	isUnrecorded := status.Mode&unix.S_IFMT != unix.S_IFREG || ignoredPath.MatchString(r.getPath(file))
	if isUnrecorded || convertTime(status.Ctime).Before(r.options.BindTime) {
		r.watcher.ignoreReads(file, isUnrecorded)
		return
	}
	directory := fmt.Sprintf("/proc/%d/", threadID)
	executablePath, _ := os.Readlink(directory + "exe") // empty for a killed thread
	if !shellPath.MatchString(strings.TrimSuffix(executablePath, " (deleted)")) {
		if status.Size > smallFileSize || !r.isOwnThread(threadID) {
			r.watcher.ignoreReads(file, false)
		}
		return
	}
	r.watcher.ignoreReads(file, false) // It precedes the read, so that it does not outlast the version.
	input, inputErr := os.Stat(directory + "fd/0")
	script, err := file.Stat()
	isInput := inputErr == nil && err == nil && os.SameFile(input, script)
	if !isInput && r.options.Causes.getLatest().flags == 0 && !r.isServerFile(r.getPath(file), status) {
		r.preserveUnreadFile(writtenFile{File: file, origin: r.buildOrigin(r.options.Causes.findCause(threadID, nil))}, false)
	}
}

// isOwnThread reports whether the thread is of this process or of the sandbox's process 1.
func (r *Recorder) isOwnThread(threadID int) bool {
	return unix.Tgkill(os.Getpid(), threadID, 0) == nil || unix.Tgkill(r.options.PID, threadID, 0) == nil
}
