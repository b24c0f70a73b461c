package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol/event"
)

// hashedSizeLimit bounds the bytes that a recording hashes of executed files above smallFileSize.
const hashedSizeLimit = 256 << 20

// hashCache has the hashes of the large files that have run. It is safe for concurrent use.
type hashCache struct {
	mutex      sync.Mutex
	hashes     map[hashedVersion]string
	hashedSize uint64
}

type hashedVersion struct {
	id         fileID
	changeTime unix.StatxTimestamp
}

// computeFileHash returns "" past hashedSizeLimit.
func (c *hashCache) computeFileHash(file *os.File, status *unix.Statx_t) string {
	if status.Size <= smallFileSize {
		return hashPrefix(file, status.Size)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version := hashedVersion{id: getFileID(status), changeTime: status.Ctime}
	if hash, isKnown := c.hashes[version]; isKnown || status.Size > hashedSizeLimit-c.hashedSize {
		return hash
	}
	isFinal := convertTime(status.Ctime).Before(GetFileClock()) // A write in the same tick can keep the change time.
	hash := hashPrefix(file, status.Size)
	if c.hashedSize += status.Size; isFinal {
		c.hashes[version] = hash
	}
	return hash
}

func hashPrefix(file *os.File, size uint64) string {
	digest := sha256.New()
	_, _ = io.Copy(digest, io.NewSectionReader(file, 0, int64(size))) // the file may have shrunk
	return hex.EncodeToString(digest.Sum(nil))
}

// addExecutedFile records file, and adds it to program unless it is the image's. The program's thread must be waiting.
func (r *Recorder) addExecutedFile(program *event.Program, file *os.File) {
	r.preserveUnreadFile(writtenFile{File: file, origin: program.Origin}, false)
	if status := getStatus(file); !convertTime(status.Ctime).Before(r.options.BootTime) {
		program.ExecutedFiles = append(program.ExecutedFiles, event.ExecutedFile{Path: r.getPath(file), SHA256: r.executedHashes.computeFileHash(file, status)})
	}
}
