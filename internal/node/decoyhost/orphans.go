package decoyhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/link"
)

// orphanWaitTimeout exceeds the dump and the shutdown of an orphan. Later logins no longer wait for it.
const orphanWaitTimeout = 45 * time.Second

// orphanedSlot is the sandbox of a crashed process, which has not been saved yet.
type orphanedSlot struct {
	record  *recoveryRecord
	sandbox *sandbox.Orphan
	// waitDeadline is orphanWaitTimeout after the connection to sandbox.
	waitDeadline time.Time
	// done is closed once the slot has an archive, or is lost.
	done chan struct{}
}

// recoverSlots reads the records of a crashed process, and waits for no sandbox. It turns those that hold
// a whole slot into archives, which it adds to headers, and returns the others.
func (s *slotStore) recoverSlots(headers map[string]archiveHeader) (orphans []*orphanedSlot, _ error) {
	savedGenerations := listLatestGenerations(headers)
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		suffix := filepath.Ext(entry.Name())
		record := &recoveryRecord{pathPrefix: filepath.Join(s.directory, strings.TrimSuffix(entry.Name(), suffix))}
		if _, statErr := os.Lstat(record.pathPrefix + recordSuffix); suffix == socketSuffix && statErr != nil {
			_ = record.Close() // A socket without a record is never used.
		}
		if suffix != recordSuffix {
			continue
		}
		orphan, recoveryErr := s.recoverRecord(record, savedGenerations, headers)
		if recoveryErr != nil {
			logLostSlot(record, recoveryErr)
		}
		if orphan == nil {
			err = errors.Join(err, record.Close())
			continue
		}
		orphans = append(orphans, &orphanedSlot{record: record, sandbox: orphan, waitDeadline: time.Now().Add(orphanWaitTimeout), done: make(chan struct{})})
		for path, header := range headers {
			if header.Description.ID == record.content.Header.Description.ID {
				delete(headers, path)
				err = errors.Join(err, s.removeArchive(path))
			}
		}
	}
	return orphans, err
}

func logLostSlot(record *recoveryRecord, reason error) {
	slog.Warn("a visit's slot has ended with its host", "session", record.content.Header.Binding.SessionID, "reason", reason)
}

// recoverRecord returns the sandbox of record, if that is newer than each archive of its slot.
func (s *slotStore) recoverRecord(record *recoveryRecord, savedGenerations map[uint64]uint64, headers map[string]archiveHeader) (orphan *sandbox.Orphan, err error) {
	if err := record.loadContent(); err != nil {
		return nil, err
	}
	content := record.content
	if content.HasSocket {
		err = record.useSocketAddress(func(address *net.UnixAddr) error {
			socket, err := net.DialUnix(address.Net, nil, address)
			if err == nil {
				orphan = sandbox.NewOrphan(socket)
			}
			return err
		})
	}
	switch isSaved := savedGenerations[content.Header.Description.ID] >= content.Header.Description.Generation; { // a record has at least 1
	case isSaved:
		if orphan != nil {
			orphan.Close()
		}
		return nil, nil //nolint:nilnil // The archive stands for the record.
	case content.HasSocket:
		return orphan, err
	}
	path, err := s.saveRecord(context.Background(), record, nil)
	if err == nil {
		headers[path] = content.Header
	}
	return nil, err
}

// loadContent fails for a record that may be older than its slot.
func (r *recoveryRecord) loadContent() error {
	content := &r.content
	bootID, bootErr := readBootID()
	encoded, err := os.ReadFile(r.pathPrefix + recordSuffix)
	if err := cmp.Or(bootErr, err, exactjson.Unmarshal(encoded, content)); err != nil {
		return err
	}
	if content.Header.Version != archiveVersion {
		return fmt.Errorf("the record has version %d, expected %d", content.Header.Version, archiveVersion)
	}
	if content.BootID != string(bootID) {
		return errors.New("the machine has been rebooted")
	}
	if fileID, _ := readFileID(r.pathPrefix + recordSuffix); content.FileID != "" && content.FileID != fileID {
		return errors.New("the record is a copy that was made during a connection")
	}
	return nil
}

// saveRecord returns the path of a new archive. orphan is nil if record has no socket.
func (s *slotStore) saveRecord(ctx context.Context, record *recoveryRecord, orphan *sandbox.Orphan) (string, error) {
	return s.writeArchive(record.content.Header, true, func(archive io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, archiveTimeout) // The wait for an encoder does not count.
		defer cancel()
		return full.RecoverSlot(ctx, record.content.State, orphan, func(write func(io.Writer) error) error { return write(archive) })
	})
}

// saveOrphan makes the slot a suspended one. It waits for the sandbox for as long as the slot is retained, and
// meanwhile holds nothing that other slots need. If hostContext ends first, it leaves the sandbox to the next process.
func (s *leasedSlot) saveOrphan(hostContext context.Context) {
	orphan := s.orphan
	defer close(orphan.done)
	var path string
	err := orphan.sandbox.WaitForShutdown(s.lifetime)
	if err == nil {
		path, err = s.store.saveRecord(s.lifetime, orphan.record, orphan.sandbox)
	}
	if err != nil && hostContext.Err() != nil {
		orphan.sandbox.Detach()
		return
	}
	orphan.sandbox.Close()
	_ = orphan.record.Close() // The next process prefers the archive to a record that remains.
	s.suspendableSlot.mutex.Lock()
	defer s.suspendableSlot.mutex.Unlock()
	switch {
	case hostContext.Err() != nil:
	case err != nil:
		logLostSlot(orphan.record, err)
		s.isLost.Store(true)
	case s.lifetime.Err() != nil: // Close may have run.
		_ = s.store.removeArchive(path) // Otherwise it expires in the next process.
	default:
		s.archivePath = path
	}
}

// waitUntilSaved accepts a nil receiver. After progressInterval, its error wraps link.ErrHostNotReady.
// After waitDeadline it wraps link.ErrResumptionFailed, for which a proxy restores a current archive.
func (o *orphanedSlot) waitUntilSaved(ctx context.Context) error {
	if o == nil {
		return nil
	}
	select {
	case <-o.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(progressInterval):
	}
	if time.Now().After(o.waitDeadline) {
		return fmt.Errorf("%w: it has not been saved within %s after the crash of its host", link.ErrResumptionFailed, orphanWaitTimeout)
	}
	return fmt.Errorf("the slot is being saved after the crash of its host: %w", link.ErrHostNotReady)
}
