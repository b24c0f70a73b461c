package decoyhost

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
)

const recordSuffix, socketSuffix = ".resident", ".socket"

// recordContent is the content of a recoveryRecord's file.
type recordContent struct {
	Header archiveHeader `json:"header"`
	// BootID is the kernel's. Records are not synced, so one of an earlier boot may be stale.
	BootID    string `json:"boot_id"`
	HasSocket bool   `json:"socket"`
	State     []byte `json:"state"`
	// FileID is that of the record's own file, if State has all of the slot and a session can still change it. The
	// visit's owners know only the generation of that session's start, so they would not notice an outdated copy.
	FileID string `json:"file_id,omitempty"`
}

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// readFileID differs between a file and its copies, and survives a rename.
func readFileID(path string) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprint(status.Ino, status.Btime.Sec, status.Btime.Nsec), os.NewSyscallError("statx", err)
}

// recoveryRecord implements decoy.RecoveryRecord with a file and a socket in a slotStore.
type recoveryRecord struct {
	pathPrefix string
	// slot is nil for the record of an earlier process.
	slot *suspendableSlot

	mutex     sync.Mutex
	content   recordContent
	isRemoved bool
	warning   sync.Once
}

// useSocketAddress avoids the limit of 108 bytes on a socket's path.
func (r *recoveryRecord) useSocketAddress(use func(*net.UnixAddr) error) error {
	directory, err := os.Open(filepath.Dir(r.pathPrefix))
	if err != nil {
		return err
	}
	defer directory.Close()
	return use(&net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("/proc/self/fd/%d/%s%s", directory.Fd(), filepath.Base(r.pathPrefix), socketSuffix)})
}

func (r *recoveryRecord) Listen() (file *os.File, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.content.HasSocket = true
	err = r.useSocketAddress(func(address *net.UnixAddr) error {
		listener, err := net.ListenUnix(address.Net, address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listener.SetUnlinkOnClose(false)
		file, err = listener.File()
		return err
	})
	return file, err
}

func (r *recoveryRecord) WriteState(state []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writeStateLocked(state)
}

// rewriteState only raises the generation.
func (r *recoveryRecord) rewriteState() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.content.State != nil {
		_ = r.writeStateLocked(r.content.State) // a record that remains has the same state
	}
}

func (r *recoveryRecord) writeStateLocked(state []byte) error {
	if r.isRemoved {
		return nil
	}
	r.slot.generation.Add(1)
	r.content.Header, r.content.State = r.slot.getHeader(), state
	r.content.Header.Version = archiveVersion
	err := r.writeFileLocked()
	defer r.slot.generations.addSlot(r.content.Header.Description)
	if err == nil {
		return nil
	}
	r.ReportFailure(err)
	return r.removeFiles(recordSuffix, partialSuffix)
}

func (r *recoveryRecord) writeFileLocked() error {
	bootID, bootErr := readBootID()
	file, err := os.OpenFile(r.pathPrefix+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	r.content.BootID, r.content.FileID = string(bootID), ""
	if !r.content.HasSocket && r.slot.useCount.Load() > 0 {
		r.content.FileID, err = readFileID(file.Name())
	}
	encoded, encodingErr := exactjson.Marshal(r.content)
	_, writeErr := file.Write(encoded)
	if err := cmp.Or(bootErr, err, encodingErr, writeErr, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), r.pathPrefix+recordSuffix)
}

// markUnused makes a copy of the record as good as the original, unless the slot has a session again.
func (r *recoveryRecord) markUnused() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRemoved && r.content.FileID != "" {
		_ = r.writeFileLocked() // a record that remains has the same state
	}
}

func (r *recoveryRecord) ReportFailure(cause error) {
	r.warning.Do(func() {
		slog.Warn("a visit's slot would not survive a crash of its host", "session", r.slot.header.Binding.SessionID, "error", cause)
	})
}

func (r *recoveryRecord) removeFiles(suffixes ...string) (err error) {
	for _, suffix := range suffixes {
		if _, statErr := os.Lstat(r.pathPrefix + suffix); !errors.Is(statErr, fs.ErrNotExist) { // a read-only disk fails each removal
			err = errors.Join(err, os.Remove(r.pathPrefix+suffix))
		}
	}
	return err
}

// Close removes the record. It accepts a nil receiver.
func (r *recoveryRecord) Close() error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRemoved = true
	return r.removeFiles(recordSuffix, socketSuffix)
}

// enableRecovery makes the slot survive a crash of this process by timeout, now and after each restore.
func (s *suspendableSlot) enableRecovery(timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store != nil && timeout > s.recoveryTimeout {
		s.recoveryTimeout = timeout
		s.applyRecoveryLocked()
	}
}

func (s *suspendableSlot) applyRecoveryLocked() {
	recoverable, isRecoverable := s.resident.(decoy.RecoverableSlot)
	if !isRecoverable || s.recoveryTimeout == 0 {
		return
	}
	if s.record.Load() == nil {
		s.record.Store(&recoveryRecord{pathPrefix: filepath.Join(s.store.directory, rand.Text()), slot: s})
	}
	recoverable.EnableRecovery(s.record.Load(), s.recoveryTimeout)
}

func (s *suspendableSlot) closeResidentLocked() error {
	err := errors.Join(s.resident.Close(), s.record.Swap(nil).Close())
	s.resident = nil
	s.changes.DropResident()
	return err
}
