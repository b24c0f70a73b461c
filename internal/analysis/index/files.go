package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// UpdateFiles hashes the uploads that were durable before the call. Only one
// process hashes, from its first call until Close; in others the call does nothing.
func (x *Index) UpdateFiles(ctx context.Context) error {
	var filesTime time.Time
	err := x.hashUploads(ctx)
	if errors.Is(err, errCleared) {
		err = x.hashUploads(ctx)
	}
	err = cmp.Or(err, x.runRead(ctx, func(t *transaction) { t.loadState(uploadTimeKey, &filesTime) }))
	x.filesTime.Store(&filesTime)
	return err
}

// AwaitFiles is UpdateFiles, but waits while another process hashes. If that does not
// catch up within warningLag, the error wraps reader.ErrIncomplete.
func (x *Index) AwaitFiles(ctx context.Context) error {
	for startTime := time.Now(); time.Since(startTime) < warningLag; sleep.For(ctx, PollInterval/5) {
		err := x.UpdateFiles(ctx)
		if err != nil || !x.filesTime.Load().Before(startTime) {
			return err
		}
	}
	return x.newHashingError()
}

func (x *Index) newHashingError() error {
	return fmt.Errorf("%w: another process is still hashing the uploads in %s", reader.ErrIncomplete, x.directory)
}

// HashDuring keeps hashing while action blocks, because other processes may wait for this one.
func (x *Index) HashDuring(ctx context.Context, action func() error) error {
	var hashing sync.WaitGroup
	defer hashing.Wait()
	blocked, cancel := context.WithCancel(ctx)
	defer cancel()
	hashing.Go(func() {
		for sleep.For(blocked, PollInterval) {
			_ = x.UpdateFiles(ctx) // The caller's next update reports a lasting failure.
		}
	})
	return action()
}

func (x *Index) hashUploads(ctx context.Context) error {
	x.hasherMutex.Lock()
	defer x.hasherMutex.Unlock()
	if x.hasher == nil {
		var err error
		if x.hasher, err = openHasher(ctx, x); errors.Is(err, unix.EWOULDBLOCK) {
			return nil
		} else if err != nil {
			return err
		}
	}
	startTime := time.Now()
	err := x.hasher.processLog(ctx)
	if err == nil {
		err = x.runWrite(ctx, func(t *transaction) {
			x.hasher.checkGeneration(t)
			t.saveState(uploadTimeKey, startTime)
		})
	}
	if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		x.closeHasher() // The next call resumes from the stored state.
	}
	return err
}

func (x *Index) closeHasher() {
	if x.hasher != nil {
		x.hasher.lock.Close()
		x.hasher = nil
	}
}

// saveFiles is idempotent, because a session may be extracted again.
func (t *transaction) saveFiles(files []upload.File) {
	postings := postingBuffer{}
	var replaced []upload.File
	for _, file := range files {
		previous, position := t.scanFiles(`SELECT position, file FROM files WHERE id = ? AND file_number = ?`, file.Session[:], file.Number)
		// A consumer reads a new position again.
		if len(previous) > 0 && previous[0].SHA256 == file.SHA256 && previous[0].Partial == file.Partial && previous[0].Time.Equal(file.Time) {
			t.executeQuery(`UPDATE files SET file = ?1 WHERE position = ?2 AND file != ?1`, t.encodeJSON(file), position)
		} else {
			t.executeQuery(`INSERT OR REPLACE INTO files (id, file_number, file) VALUES (?, ?, ?)`, file.Session[:], file.Number, t.encodeJSON(file))
		}
		if len(previous) > 0 && (previous[0].SHA256 != file.SHA256 || previous[0].Name != file.Name || !previous[0].Time.Equal(file.Time)) {
			replaced = append(replaced, previous[0])
			t.removeDigestUse(previous[0].SHA256, previous[0].Time, uploadRank)
		}
		t.updateSession(file.Session, file.Time, func(state *sessionState) {
			t.saveDigest(Content{SHA256: file.SHA256, Name: file.Name, Size: file.Size, Type: file.Type}, state.number/blockSize, file.Time, uploadRank)
			postings.addTerms(state.number, newFileTerm(termFile, file.SHA256), newFileTerm(termUpload, file.SHA256))
		})
	}
	postings.savePostings(t)
	for _, file := range replaced {
		if state, _ := t.findSession(file.Session); !t.hasUpload(file.Session, file.SHA256) {
			t.removeTerm(state.number, newFileTerm(termUpload, file.SHA256))
			if !t.scanRow(`SELECT 1 FROM path_uses WHERE number = ? AND +content = ? LIMIT 1`, []any{state.number, file.SHA256}, new(int)) {
				t.removeTerm(state.number, newFileTerm(termFile, file.SHA256))
			}
		}
	}
}

func (t *transaction) hasUpload(id record.SessionID, hash string) bool {
	return t.scanRow(`SELECT 1 FROM files WHERE id = ? AND +(file ->> 'sha256') = ? LIMIT 1`, []any{id[:], hash}, new(int))
}

// scanFiles runs a query for the columns position and file.
func (t *transaction) scanFiles(query string, arguments ...any) (files []upload.File, lastPosition int64) {
	var encoded []byte
	t.scanRows(query, arguments, []any{&lastPosition, &encoded}, func() {
		var file upload.File
		t.checkError(exactjson.Unmarshal(encoded, &file))
		files = append(files, file)
	})
	return files, lastPosition
}

// ListFiles returns the hashed uploads of the session id.
func (x *Index) ListFiles(ctx context.Context, id record.SessionID) (files []upload.File, err error) {
	err = x.runRead(ctx, func(t *transaction) { files = t.listFiles(id) })
	return files, err
}

func (t *transaction) listFiles(id record.SessionID) []upload.File {
	files, _ := t.scanFiles(`SELECT position, file FROM files WHERE id = ? ORDER BY file_number`, id[:])
	return files
}
