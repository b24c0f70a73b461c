package export

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
)

// sampleMode lets only the owner read a saved upload, and nobody execute it.
const sampleMode = 0o400

type pendingFile struct {
	file *os.File
	// buffer keeps the first write error until it is flushed.
	buffer *bufio.Writer
}

// SaveFiles saves the session's uploads in outputDirectory, named by their
// SHA-256, and returns their descriptions. If onlyHash is not empty, it saves
// only that file.
func SaveFiles(ctx context.Context, outputDirectory string, session view.Session, onlyHash string) (saved []upload.File, saveErr error) {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return nil, err
	}
	pending := make(map[int]pendingFile)
	extractor := upload.Extractor{
		OpenContent: func(number int) io.Writer {
			file, err := os.CreateTemp(outputDirectory, ".upload-*")
			if saveErr = cmp.Or(saveErr, err); err != nil {
				return io.Discard
			}
			pending[number] = pendingFile{file: file, buffer: bufio.NewWriter(file)}
			return pending[number].buffer
		},
		ReportFile: func(described upload.File) {
			current, ok := pending[described.Number]
			if !ok {
				return
			}
			delete(pending, described.Number)
			defer os.Remove(current.file.Name())
			saveErr = cmp.Or(saveErr, current.buffer.Flush(), current.file.Chmod(sampleMode), current.file.Sync(), current.file.Close())
			if saveErr == nil && (onlyHash == "" || onlyHash == described.SHA256) {
				if saveErr = os.Rename(current.file.Name(), filepath.Join(outputDirectory, described.SHA256)); saveErr == nil {
					saved = append(saved, session.NameFile(described))
				}
			}
		},
	}
	err := session.ReadRecords(ctx, func(entry reader.Entry) error {
		extractor.AddRecord(entry.Record)
		return saveErr
	})
	if !errors.Is(err, reader.ErrIncomplete) {
		saveErr = err // A file that an error has cut short is discarded.
	}
	extractor.Finish()
	return saved, cmp.Or(saveErr, err)
}

// WriteFile writes the content of the session's upload with that upload.File.Number.
func WriteFile(ctx context.Context, output io.Writer, session view.Session, number int) error {
	buffered, found := bufio.NewWriter(output), false
	extractor := upload.Extractor{ReportFile: func(upload.File) {}, OpenContent: func(opened int) io.Writer {
		if opened != number {
			return io.Discard
		}
		found = true
		return buffered
	}}
	err := session.ReadRecords(ctx, func(entry reader.Entry) error {
		extractor.AddRecord(entry.Record)
		return nil
	})
	extractor.Finish()
	if err == nil && !found {
		return fmt.Errorf("session %s has no upload with number %d: %w", session.ID, number, fs.ErrNotExist)
	}
	return cmp.Or(err, buffered.Flush())
}
