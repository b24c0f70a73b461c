package export

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// modificationTimeSlack covers coarse timestamps, and a slow write of the pending file.
const modificationTimeSlack = time.Minute

// measureRotatedCopy returns how much of page is in a copy that a rotation has made of
// a file that it then removed or truncated. Only a whole line of page identifies such a copy.
func (f *EventFile) measureRotatedCopy(page pendingPage) (writtenSize int, isFound bool) {
	pending, err := os.Stat(f.getPendingPath())
	if err != nil || len(page.lines) == 0 {
		return 0, false
	}
	for _, path := range f.listNearbyFiles() {
		status, err := os.Stat(path)
		if err != nil || !status.Mode().IsRegular() || !isRotatedName(filepath.Base(path), filepath.Base(f.path)) ||
			pending.ModTime().Sub(status.ModTime()) > modificationTimeSlack {
			continue
		}
		if _, err := os.Stat(path + CheckpointSuffix); err == nil {
			continue // Another export may have the same lines.
		}
		if count, err := countEqualBytes(path, page.Start.Size, page.lines); err == nil {
			writtenSize = max(writtenSize, count)
		}
	}
	return writtenSize, bytes.IndexByte(page.lines[:writtenSize], '\n') >= 0
}

// isRotatedName reports whether name starts with original, with or without a number or a date before its extension.
func isRotatedName(name, original string) bool {
	extension := filepath.Ext(original)
	rest, hasStem := strings.CutPrefix(name, strings.TrimSuffix(original, extension))
	infix, _, hasExtension := strings.Cut(rest, extension)
	return hasStem && hasExtension && strings.Trim(infix, "0123456789.-_") == ""
}

// openContentAt returns the content of file from offset on, which it decompresses if it is in gzip, bzip2, xz or Zstandard format.
func openContentAt(file *os.File, offset int64) (content io.Reader, err error) {
	var magic [2]byte
	_, _ = file.ReadAt(magic[:], 0) // A shorter file is not compressed.
	switch string(magic[:]) {
	case "\x1f\x8b":
		content, err = gzip.NewReader(file)
	case "BZ":
		content = bzip2.NewReader(file)
	case "\xfd7":
		content, err = xz.NewReader(bufio.NewReader(file))
	case "\x28\xb5", "\x50\x2a": // pzstd starts with a skippable frame.
		content, err = zstd.NewReader(file, zstd.WithDecoderConcurrency(1)) // It starts no goroutine, so it needs no Close.
	}
	if content == nil || err != nil {
		_, err = file.Seek(offset, io.SeekStart)
		return file, err
	}
	_, err = io.CopyN(io.Discard, content, offset)
	return content, err
}
