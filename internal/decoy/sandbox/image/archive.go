package image

import (
	"archive/tar"
	"io"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"
)

// CreateMemoryFile returns an empty file that is in no file system.
func CreateMemoryFile(name string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// builder writes a tar archive, adds missing parent directories and keeps the
// first error.
type builder struct {
	writer      *tar.Writer
	modTime     time.Time
	directories map[string]bool
	err         error
}

func (b *builder) addEntry(header tar.Header, content string) {
	b.addDirectory(path.Dir(header.Name), 0o755, "root")
	header.ModTime, header.Size = b.modTime, int64(len(content))
	if b.err == nil {
		b.err = b.writer.WriteHeader(&header)
	}
	if b.err == nil {
		_, b.err = io.WriteString(b.writer, content)
	}
}

func (b *builder) addDirectory(name string, mode int64, owner string) {
	if name != "." && !b.directories[name] {
		b.directories[name] = true
		account := ResolveAccount(owner)
		b.addEntry(tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: mode, Uid: account.UID, Gid: account.GID}, "")
	}
}

func (b *builder) addFile(name string, mode int64, content string) {
	b.addEntry(tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: mode}, content)
}

func (b *builder) addSymlink(name, target string) {
	b.addEntry(tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}, "")
}
