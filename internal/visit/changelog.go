package visit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
)

const (
	// logReserve is allocated for each file of a change log, so that a disk that has filled up still takes some thousand changes.
	logReserve = 4 << 20
	// logRotationSize is the size from which a store starts the next file.
	logRotationSize = logReserve / 4
)

// entryPrefix starts each encoded storedEntry. No JSON string contains it.
const entryPrefix = `{"key":{`

var errNoLogFile = errors.New("the change log has not been created")

// changeLog holds the changes that a store's database may still lack. The entries
// that arrive during one sync share the next.
type changeLog struct {
	mutex sync.Mutex
	// current is nil before the first setFile.
	current *openLogFile
	// nextBatch is nil unless an entry waits.
	nextBatch *logBatch
	hasWriter bool
}

type logFile interface {
	io.WriteCloser
	Sync() error
}

// openLogFile is guarded by the mutex of its changeLog.
type openLogFile struct {
	file logFile
	size int
	// err ends the use of the file: after a failed sync, the kernel reports success for pages that it has not written.
	err error
	// writes counts the batches in progress.
	writes sync.WaitGroup
}

type logBatch struct {
	data []byte
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// getLogPath takes an index of 0 or 1.
func getLogPath(databasePath string, index int) string { return fmt.Sprint(databasePath, ".", index) }

// readLogFiles returns the entries of an earlier process, in no particular order.
func readLogFiles(databasePath string) (entries []storedEntry, err error) {
	for index := range 2 {
		data, err := os.ReadFile(getLogPath(databasePath, index))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		entries = append(entries, decodeEntries(data)...)
	}
	return entries, nil
}

// decodeEntries skips what a failed write has left, wherever that is.
func decodeEntries(data []byte) (entries []storedEntry) {
	for {
		start := bytes.Index(data, []byte(entryPrefix))
		if start < 0 {
			return entries
		}
		var stored storedEntry
		if decoder := json.NewDecoder(bytes.NewReader(data[start:])); decoder.Decode(&stored) == nil {
			entries, data = append(entries, stored), data[start+int(decoder.InputOffset()):]
		} else {
			data = data[start+1:]
		}
	}
}

func encodeEntries(entries ...storedEntry) []byte {
	var buffer bytes.Buffer
	for _, stored := range entries {
		_ = json.NewEncoder(&buffer).Encode(stored) // Every storedEntry has an encoding.
	}
	return buffer.Bytes()
}

// createLogFile replaces the file at path by an empty one with logReserve.
func createLogFile(path string) (logFile, error) {
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	err = os.NewSyscallError("fallocate "+path, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, logReserve))
	if err == nil || errors.Is(err, errors.ErrUnsupported) {
		err = errors.Join(file.Sync(), atomicfile.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return atomicfile.LinkedFile{File: file}, nil
}

// appendEntries returns nil once entries are synced.
func (l *changeLog) appendEntries(entries ...storedEntry) error {
	data := encodeEntries(entries...)
	l.mutex.Lock()
	if l.nextBatch == nil {
		l.nextBatch = &logBatch{done: make(chan struct{})}
	}
	batch := l.nextBatch
	batch.data = append(batch.data, data...)
	if !l.hasWriter {
		l.hasWriter = true
		go l.writeBatches()
	}
	l.mutex.Unlock()
	<-batch.done
	return batch.err
}

func (l *changeLog) writeBatches() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.nextBatch != nil {
		batch, current := l.nextBatch, l.current
		l.nextBatch = nil
		if batch.err = current.getError(); batch.err == nil {
			current.writes.Add(1)
			l.mutex.Unlock()
			if _, batch.err = current.file.Write(batch.data); batch.err == nil {
				batch.err = current.file.Sync()
			}
			current.writes.Done()
			l.mutex.Lock()
			current.size, current.err = current.size+len(batch.data), batch.err
		}
		close(batch.done)
	}
	l.hasWriter = false
}

// getError accepts a nil f.
func (f *openLogFile) getError() error {
	if f == nil {
		return errNoLogFile
	}
	return f.err
}

// getStatus returns the size of the current file, or why it takes no entries.
func (l *changeLog) getStatus() (size int, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.current.getError(); err != nil {
		return 0, err
	}
	return l.current.size, nil
}

// setFile directs further entries to next, or fails them if that is nil, and closes the previous file.
func (l *changeLog) setFile(next logFile) {
	l.mutex.Lock()
	previous := l.current
	if l.current = nil; next != nil {
		l.current = &openLogFile{file: next}
	}
	l.mutex.Unlock()
	if previous != nil {
		previous.writes.Wait()
		_ = previous.file.Close() // Each batch has had the result of its sync.
	}
}
