package visit

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
)

// changeLog holds the changes that a store's database may still lack. An entry that is
// not synced adds no disk wait to a reply, and survives only a crash of the process.
type changeLog struct {
	mutex sync.Mutex
	// files has the current file first. The other has the changes of the running transaction.
	files    [2]*os.File
	syncFile func(*os.File) error
}

// open passes the entries of an earlier process to load, in no particular order.
func (l *changeLog) open(pathPrefix string, load func(storedEntry)) (err error) {
	for index := range l.files {
		if l.files[index], err = os.OpenFile(fmt.Sprint(pathPrefix, ".", index), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
		var validSize int64
		for decoder := json.NewDecoder(l.files[index]); ; validSize = decoder.InputOffset() {
			var stored storedEntry
			if decoder.Decode(&stored) != nil {
				break
			}
			load(stored)
		}
		// An incomplete last entry would hide all that are appended to it.
		if err := l.files[index].Truncate(validSize); err != nil {
			return err
		}
	}
	return nil
}

func (l *changeLog) appendEntry(stored storedEntry, needsSync bool) error {
	l.mutex.Lock()
	file := l.files[0]
	err := json.NewEncoder(file).Encode(stored)
	l.mutex.Unlock()
	if err != nil || !needsSync {
		return err
	}
	return l.syncFile(file)
}

// rotate returns the file that can be emptied once all changes so far are in the database.
func (l *changeLog) rotate() *os.File {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files[0], l.files[1] = l.files[1], l.files[0]
	return l.files[1]
}

func (l *changeLog) close() error { return errors.Join(l.files[0].Close(), l.files[1].Close()) }
