package journal

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
)

// queuedEntryLimit is the queue length at which Append blocks.
const queuedEntryLimit = 1 << 14

// Writer appends entries to a journal. It is safe for concurrent use. A separate
// goroutine writes each entry at once, so that a slow disk adds no delay to
// replies and a killed process loses only the entries still queued.
type Writer struct {
	entries chan Entry
	closing chan struct{}
	stopped chan struct{}
	err     error // valid once stopped is closed
}

// NewWriter creates a journal with a unique name in directory.
func NewWriter(directory string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create journal directory: %w", err)
	}
	file, err := os.CreateTemp(directory, FilePattern)
	if err != nil {
		return nil, fmt.Errorf("create journal: %w", err)
	}
	w := &Writer{entries: make(chan Entry, queuedEntryLimit), closing: make(chan struct{}), stopped: make(chan struct{})}
	w.Append(Entry{Header: &Header{Version: Version}})
	go func() {
		defer close(w.stopped)
		if w.err = errors.Join(w.writeEntries(file), file.Close()); w.err != nil {
			slog.Error("journal is incomplete", "path", file.Name(), "error", w.err)
		}
	}()
	return w, nil
}

// Append queues entry. It discards entry after Close or a write error.
func (w *Writer) Append(entry Entry) {
	select {
	case w.entries <- entry:
	case <-w.stopped:
	}
}

// Close writes the queued entries and returns the first write error. It must be
// called once.
func (w *Writer) Close() error {
	close(w.closing)
	<-w.stopped
	return w.err
}

func (w *Writer) writeEntries(file *os.File) error {
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for {
		select {
		case entry := <-w.entries:
			err := encoder.Encode(entry)
			if err == nil && len(w.entries) == 0 {
				err = buffer.Flush()
			}
			if err != nil {
				return err
			}
		case <-w.closing:
			if len(w.entries) == 0 {
				return buffer.Flush()
			}
		}
	}
}
