package segment

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
)

// Source calls read with the stored bytes of segment id, compressed or not.
type Source func(id ID, read func(file *io.SectionReader) error) error

// Location identifies a segment in the archive.
type Location struct {
	Directory string `json:"directory"`
	ID        ID     `json:"id"`
}

// NewDirectorySource returns the Source of a node's directory.
func NewDirectorySource(directory fs.FS) Source {
	return func(id ID, read func(*io.SectionReader) error) error {
		file, err := directory.Open(id.FileName())
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		seekable, ok := file.(io.ReaderAt)
		if !ok {
			return fmt.Errorf("file %s does not implement io.ReaderAt", id.FileName())
		}
		return read(io.NewSectionReader(seekable, 0, info.Size()))
	}
}

// NewMemorySource returns the Source of one segment whose file holds content.
func NewMemorySource(content []byte) Source {
	return func(_ ID, read func(*io.SectionReader) error) error {
		return read(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	}
}

func (s Source) decodeSegment(id ID, decode func(*decoder) error) error {
	return s(id, func(file *io.SectionReader) error {
		original, err := id.decompressFile(file)
		if err != nil {
			return err
		}
		return decode(&decoder{id: id, file: original, isCompressed: original != file})
	})
}
