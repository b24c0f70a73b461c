// Package audit records the programs that run in a sandbox and the files that they
// write. It watches the sandbox's mounts with fanotify, from outside, and so costs
// nothing until a recording starts. It needs the host's root.
package audit

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// watcher is shared by all recorders, because a user can have only 128 fanotify groups.
// Programs have their own group, so that none waits behind another sandbox's writes.
type watcher struct {
	programGroup, writeGroup int
	recorders                sync.Map // mount id to *Recorder
	// writeMutex is held from each read of writeGroup until its events have been handled.
	writeMutex sync.Mutex
}

var sharedWatcher struct {
	sync.Mutex
	*watcher
}

// getWatcher tries again after an error, since other processes can hold the user's groups for a while.
func getWatcher() (_ *watcher, err error) {
	sharedWatcher.Lock()
	defer sharedWatcher.Unlock()
	if sharedWatcher.watcher == nil {
		sharedWatcher.watcher, err = startWatcher()
	}
	return sharedWatcher.watcher, err
}

func startWatcher() (_ *watcher, err error) {
	const flags = unix.FAN_CLOEXEC | unix.FAN_UNLIMITED_MARKS
	const fileFlags = unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC
	var w watcher
	// The process limits bound the queue of programs.
	if w.programGroup, err = unix.FanotifyInit(flags|unix.FAN_CLASS_CONTENT|unix.FAN_REPORT_TID|unix.FAN_UNLIMITED_QUEUE, fileFlags); err == nil {
		if w.writeGroup, err = unix.FanotifyInit(flags|unix.FAN_CLASS_NOTIF|unix.FAN_NONBLOCK, fileFlags); err != nil {
			unix.Close(w.programGroup)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("create the fanotify groups: %w", err)
	}
	go func() {
		for {
			readEvents(w.programGroup, func(file *os.File, threadID int) { go w.handleProgram(file, threadID) })
		}
	}()
	go func() {
		for {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(w.writeGroup), Events: unix.POLLIN}}, -1) // after a signal, the queue may be empty
			w.handleQueuedWrites()
		}
	}()
	return &w, nil
}

// handleQueuedWrites returns once the recorders have each file that was closed before the call.
func (w *watcher) handleQueuedWrites() {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	queuedSize, _ := unix.IoctlGetInt(w.writeGroup, unix.TIOCINQ) // a group supports this request
	for queuedSize > 0 {
		queuedSize -= max(readEvents(w.writeGroup, w.handleWrite), unix.FAN_EVENT_METADATA_LEN)
	}
}

// readEvents returns the size of one batch. handle closes the file.
func readEvents(group int, handle func(file *os.File, threadID int)) (size int) {
	const batchSize = 64
	var buffer [batchSize * unix.FAN_EVENT_METADATA_LEN]byte
	size, _ = unix.Read(group, buffer[:]) // an error discards the event whose file cannot be opened
	for offset := 0; offset < size; offset += unix.FAN_EVENT_METADATA_LEN {
		var metadata unix.FanotifyEventMetadata
		_, _ = binary.Decode(buffer[offset:], binary.NativeEndian, &metadata) // the kernel returns whole events
		if metadata.Fd >= 0 {
			handle(os.NewFile(uintptr(metadata.Fd), "event"), int(metadata.Pid))
		}
	}
	return size
}

// handleProgram runs while the thread waits in execve.
func (w *watcher) handleProgram(executable *os.File, threadID int) {
	defer executable.Close()
	if recorder, status := w.findRecorder(executable); recorder != nil {
		recorder.addProgram(executable, threadID)
		if prepare := recorder.options.PreparePrivilegedProgram; prepare != nil && changesUser(status, threadID) {
			prepare(getPath(executable))
		}
	}
	allowAccess(w.programGroup, executable)
}

// changesUser takes the status of a program that the thread is about to run. The owner of a thread's directory is its effective user.
func changesUser(program *unix.Statx_t, threadID int) bool {
	var thread unix.Stat_t
	return program.Mode&unix.S_ISUID != 0 && unix.Stat(fmt.Sprint("/proc/", threadID), &thread) == nil && thread.Uid != program.Uid
}

func allowAccess(group int, file *os.File) {
	response, _ := binary.Append(nil, binary.NativeEndian, unix.FanotifyResponse{Fd: int32(file.Fd()), Response: unix.FAN_ALLOW})
	_, _ = unix.Write(group, response) // fails only if the thread was killed
}

func (w *watcher) handleWrite(file *os.File, processID int) {
	recorder, status := w.findRecorder(file)
	if recorder == nil || processID == recorder.options.PID { // process 1 writes for logins and deltas
		file.Close()
		return
	}
	recorder.addWrite(file, status, processID)
}

func (w *watcher) findRecorder(file *os.File) (*Recorder, *unix.Statx_t) {
	status := getStatus(file)
	value, _ := w.recorders.Load(status.Mnt_id)
	recorder, _ := value.(*Recorder)
	return recorder, status
}

// ignoreDevices keeps each close of /dev/null from being an event. directory is /dev.
func (w *watcher) ignoreDevices(directory *os.File) {
	const flags = unix.FAN_MARK_ADD | unix.FAN_MARK_IGNORED_MASK | unix.FAN_MARK_IGNORED_SURV_MODIFY | unix.FAN_MARK_DONT_FOLLOW
	for _, device := range control.Devices {
		// The visit may have replaced it with a file. addWrite drops the events of a device that has no mark.
		var status unix.Stat_t
		if unix.Fstatat(int(directory.Fd()), device.Name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT == unix.S_IFCHR {
			_ = unix.FanotifyMark(w.writeGroup, flags, unix.FAN_CLOSE_WRITE, int(directory.Fd()), device.Name)
		}
	}
}

// watchMount lasts as long as the mount of directory does.
func (w *watcher) watchMount(directory *os.File, recorder *Recorder) error {
	w.recorders.Store(getStatus(directory).Mnt_id, recorder)
	err := unix.FanotifyMark(w.programGroup, unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, unix.FAN_OPEN_EXEC_PERM, int(directory.Fd()), "")
	if err != nil {
		return err
	}
	return unix.FanotifyMark(w.writeGroup, unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, unix.FAN_CLOSE_WRITE, int(directory.Fd()), "")
}

// getStatus returns zeros after an error, which describe no mount and no regular file.
func getStatus(file *os.File) *unix.Statx_t {
	var status unix.Statx_t
	_ = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, &status)
	return &status
}

type fileID struct{ mount, inode uint64 }

func getFileID(status *unix.Statx_t) fileID { return fileID{mount: status.Mnt_id, inode: status.Ino} }

// getPath returns the path of file in its own mount namespace.
func getPath(file *os.File) string {
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return "(path too long)"
	}
	return strings.TrimSuffix(path, " (deleted)")
}
