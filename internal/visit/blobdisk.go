package visit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
)

const (
	blobDirectoryName = "visits"
	// memoryCapacity bounds the blobs of an owner without a store.
	memoryCapacity = 256 << 20
)

// blobName identifies a blob on its owner.
type blobName struct {
	key Key
	id  uint64
}

type blobFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// blobDisk is safe for concurrent use. An open file outlives its removal.
type blobDisk interface {
	// openFile creates a missing file if flag has os.O_CREATE.
	openFile(name blobName, flag int) (blobFile, error)
	removeFile(name blobName) error
	// measureCapacity returns the bytes that blobs may take, of which they have usedBytes.
	measureCapacity(usedBytes int64) int64
}

// blobDirectory is the path of a directory with one file for each blob.
type blobDirectory string

func (d blobDirectory) getPath(name blobName) string {
	return filepath.Join(string(d), fmt.Sprintf("%016x,%s,%s,%s", name.id, name.key.Source, name.key.Target, url.PathEscape(name.key.Protocol)))
}

func parseBlobName(fileName string) (name blobName, err error) {
	fields := strings.SplitN(fileName, ",", 4)
	if len(fields) < 4 {
		return name, fmt.Errorf("the name %q has %d fields, expected 4", fileName, len(fields))
	}
	var errs [2]error
	name.id, errs[0] = strconv.ParseUint(fields[0], 16, 64)
	name.key.Protocol, errs[1] = url.PathUnescape(fields[3])
	name.key.Source, _ = netip.ParseAddr(fields[1]) // The zero Addr has a text that does not parse.
	name.key.Target, _ = netip.ParseAddr(fields[2])
	return name, errors.Join(errs[:]...)
}

// listFiles returns the size of each blob.
func (d blobDirectory) listFiles() (map[blobName]int64, error) {
	files, err := os.ReadDir(string(d))
	sizes := map[blobName]int64{}
	for _, file := range files {
		name, nameErr := parseBlobName(file.Name())
		if info, err := file.Info(); err == nil && nameErr == nil {
			sizes[name] = info.Size()
		}
	}
	return sizes, err
}

func (d blobDirectory) openFile(name blobName, flag int) (blobFile, error) {
	file, err := os.OpenFile(d.getPath(name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, syncName: sync.OnceValue(func() error { return atomicfile.SyncDirectory(string(d)) })}, nil
}

func (d blobDirectory) removeFile(name blobName) error { return os.Remove(d.getPath(name)) }

// measureCapacity leaves half of the available space to the node's other files.
func (d blobDirectory) measureCapacity(usedBytes int64) int64 {
	var status unix.Statfs_t
	if unix.Statfs(string(d), &status) != nil {
		return math.MaxInt64 // A write reports the error.
	}
	return (usedBytes + int64(status.Bavail)*status.Bsize) / 2
}

type diskFile struct {
	*os.File
	syncName func() error
}

func (f *diskFile) Sync() error { return errors.Join(f.File.Sync(), f.syncName()) }

// memoryDisk maps each blobName to its *memoryFile.
type memoryDisk struct{ files sync.Map }

func (d *memoryDisk) openFile(name blobName, flag int) (blobFile, error) {
	if flag&os.O_CREATE != 0 {
		d.files.LoadOrStore(name, &memoryFile{})
	}
	file, found := d.files.Load(name)
	if !found {
		return nil, fs.ErrNotExist
	}
	return file.(*memoryFile), nil
}

func (d *memoryDisk) removeFile(name blobName) error {
	d.files.Delete(name)
	return nil
}

func (*memoryDisk) measureCapacity(int64) int64 { return memoryCapacity }

type memoryFile struct {
	mutex sync.Mutex
	data  []byte
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	return copy(f.data[offset:], data), nil
}

func (*memoryFile) Sync() error  { return nil }
func (*memoryFile) Close() error { return nil }
