// Package history defines the evidence of a benchmark run and its files. The
// checker is a function of these files alone, so a run can be scored again
// offline. Unless stated otherwise, a time is the offset from Manifest.StartTime
// on the clock of the host that recorded it.
package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Version is the version of the manifest and of all record files.
const Version = 2

// fileHeader is the first value of a record file, which is a gob stream
// compressed with zstd.
type fileHeader struct {
	Version    int
	RecordType string
}

func newFileHeader[T any]() fileHeader {
	return fileHeader{Version: Version, RecordType: fmt.Sprintf("%T", *new(T))}
}

// Writer appends records to a file. It is safe for concurrent use.
type Writer[T any] struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	encoder    *gob.Encoder
	err        error
}

// NewWriter creates the record file at path.
func NewWriter[T any](path string) (*Writer[T], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w := &Writer[T]{file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}
	w.err = w.encoder.Encode(newFileHeader[T]())
	return w, nil
}

// Append writes record. Close reports any error.
func (w *Writer[T]) Append(record *T) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(record)
	}
}

// Close completes the file and returns the first error.
func (w *Writer[T]) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.compressor.Close(), w.file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", w.file.Name(), err)
	}
	return nil
}

// ReadFile calls visit for each record of the file at path.
func ReadFile[T any](path string, visit func(*T)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("read header of %s: %w", path, err)
	}
	if expected := newFileHeader[T](); header != expected {
		return fmt.Errorf("%s: header is %+v, expected %+v", path, header, expected)
	}
	for {
		record := new(T)
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		visit(record)
	}
}
