package visit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"decoysplice/internal/base/atomicfile"
)

// changeLog holds the changes that a store's database may still lack. The entries
// that arrive during one sync share the next.
type changeLog struct {
	mutex sync.Mutex
	// files has the current file first. The other has the changes of the running transaction.
	files [2]logFile
	// nextBatch is nil unless an entry waits.
	nextBatch *logBatch
	hasWriter bool
}

type logFile interface {
	io.WriteCloser
	Sync() error
	Truncate(size int64) error
}

type logBatch struct {
	data []byte
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// open passes the entries of an earlier process to load, in no particular order.
func (l *changeLog) open(pathPrefix string, load func(storedEntry)) error {
	for index := range l.files {
		file, err := os.OpenFile(fmt.Sprint(pathPrefix, ".", index), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		l.files[index] = file
		// An incomplete last entry would hide all that are appended to it. A process may have crashed before its sync.
		if err := errors.Join(file.Truncate(decodeEntries(file, load)), file.Sync()); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(filepath.Dir(pathPrefix))
}

func decodeEntries(reader io.Reader, load func(storedEntry)) (validSize int64) {
	for decoder := json.NewDecoder(reader); ; validSize = decoder.InputOffset() {
		var stored storedEntry
		if decoder.Decode(&stored) != nil {
			return validSize
		}
		load(stored)
	}
}

func encodeEntries(entries ...storedEntry) []byte {
	var buffer bytes.Buffer
	for _, stored := range entries {
		_ = json.NewEncoder(&buffer).Encode(stored) // Every storedEntry has an encoding.
	}
	return buffer.Bytes()
}

// appendEntries returns once entries are synced.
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
		batch, file := l.nextBatch, l.files[0]
		l.nextBatch = nil
		l.mutex.Unlock()
		if _, batch.err = file.Write(batch.data); batch.err == nil {
			batch.err = file.Sync()
		}
		close(batch.done)
		l.mutex.Lock()
	}
	l.hasWriter = false
}

// rotate returns the file that can be emptied once all changes so far are in the database.
func (l *changeLog) rotate() logFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files[0], l.files[1] = l.files[1], l.files[0]
	return l.files[1]
}

func (l *changeLog) close() error { return errors.Join(l.files[0].Close(), l.files[1].Close()) }
