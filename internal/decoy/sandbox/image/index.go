package image

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
)

// holeSize is the unit in which a file's zero bytes are left unallocated.
const holeSize = 4096

// Image is a trusted tar archive and its index, which saves each sandbox from
// parsing the archive. Sandboxes can share it: its file offsets are not used.
type Image struct {
	Archive *os.File
	// Index is never stored, so its writer and reader come from the same build.
	Index *os.File
}

// entry is an element of an index.
type entry struct {
	name, linkTarget string
	typeFlag         int64
	mode, uid, gid   int64
	modTime          int64 // in Unix nanoseconds
	size             int64
	// dataOffset is the offset of the file's content in the archive.
	dataOffset int64
	// extents covers all bytes of the file that are not zero.
	extents []extent
}

type extent struct{ offset, length int64 }

// New indexes archive and takes ownership of it, even if it fails.
func New(archive *os.File) (Image, error) {
	image := Image{Archive: archive}
	index, err := buildIndex(archive)
	if err == nil {
		image.Index, err = CreateMemoryFile("index")
	}
	if err == nil {
		_, err = image.Index.Write(index)
	}
	if err != nil {
		image.Close()
		return Image{}, fmt.Errorf("index %s: %w", archive.Name(), err)
	}
	return image, nil
}

// Close closes both files.
func (i Image) Close() {
	i.Archive.Close()
	i.Index.Close()
}

func buildIndex(archive io.ReaderAt) (index []byte, err error) {
	section := io.NewSectionReader(archive, 0, math.MaxInt64)
	reader := tar.NewReader(section)
	var content bytes.Buffer
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return index, nil
		}
		if err != nil {
			return nil, err
		}
		if !filepath.IsLocal(header.Name) {
			return nil, fmt.Errorf("path %q leaves the root", header.Name)
		}
		dataOffset, _ := section.Seek(0, io.SeekCurrent) // the arguments are valid
		content.Reset()
		if _, err := content.ReadFrom(reader); err != nil {
			return nil, err
		}
		index = appendEntry(index, &entry{
			name: header.Name, linkTarget: header.Linkname, typeFlag: int64(header.Typeflag),
			mode: header.Mode, uid: int64(header.Uid), gid: int64(header.Gid), modTime: header.ModTime.UnixNano(),
			size: header.Size, dataOffset: dataOffset, extents: findExtents(content.Bytes()),
		})
	}
}

func findExtents(content []byte) (extents []extent) {
	var offset int64
	for block := range slices.Chunk(content, holeSize) {
		switch last := len(extents) - 1; {
		case bytes.Count(block, []byte{0}) == len(block):
		case last >= 0 && extents[last].offset+extents[last].length == offset:
			extents[last].length += int64(len(block))
		default:
			extents = append(extents, extent{offset, int64(len(block))})
		}
		offset += holeSize
	}
	return extents
}

func (e *entry) listNumbers() [7]*int64 {
	return [...]*int64{&e.typeFlag, &e.mode, &e.uid, &e.gid, &e.modTime, &e.size, &e.dataOffset}
}

func appendEntry(index []byte, e *entry) []byte {
	for _, text := range []string{e.name, e.linkTarget} {
		index = append(binary.AppendVarint(index, int64(len(text))), text...)
	}
	for _, number := range e.listNumbers() {
		index = binary.AppendVarint(index, *number)
	}
	index = binary.AppendVarint(index, int64(len(e.extents)))
	for _, part := range e.extents {
		index = binary.AppendVarint(binary.AppendVarint(index, part.offset), part.length)
	}
	return index
}

// decodeIndex trusts index to be a result of buildIndex.
func decodeIndex(index []byte) iter.Seq[*entry] {
	readNumber := func() int64 {
		number, size := binary.Varint(index)
		index = index[size:]
		return number
	}
	readText := func() string {
		length := readNumber()
		text := string(index[:length])
		index = index[length:]
		return text
	}
	return func(yield func(*entry) bool) {
		for len(index) > 0 {
			e := &entry{name: readText(), linkTarget: readText()}
			for _, number := range e.listNumbers() {
				*number = readNumber()
			}
			for range readNumber() {
				e.extents = append(e.extents, extent{readNumber(), readNumber()})
			}
			if !yield(e) {
				return
			}
		}
	}
}
