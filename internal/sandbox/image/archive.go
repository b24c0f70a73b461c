package image

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"path/filepath"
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

// Extract unpacks a trusted archive into the working directory. The umask must
// be 0. It uses plain descriptors, because it runs once for every slot and
// os.File would add system calls for each entry.
func Extract(archive io.ReaderAt, preserveOwners bool) error {
	const bufferSize = 64 << 10
	reader := tar.NewReader(bufio.NewReaderSize(io.NewSectionReader(archive, 0, math.MaxInt64), bufferSize))
	buffer := make([]byte, bufferSize)
	var directories []*tar.Header
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return fmt.Errorf("read image: %w", err)
		}
		err = createEntry(header, reader, buffer)
		if err == nil && preserveOwners && (header.Uid != 0 || header.Gid != 0) {
			err = unix.Lchown(header.Name, header.Uid, header.Gid)
		}
		if header.Typeflag == tar.TypeDir {
			directories = append(directories, header) // later entries would change its time
		} else if err == nil {
			err = setModTime(header)
		}
		if err != nil {
			return fmt.Errorf("extract %s: %w", header.Name, err)
		}
	}
	for _, header := range directories {
		if err := setModTime(header); err != nil {
			return fmt.Errorf("set time of %s: %w", header.Name, err)
		}
	}
	return nil
}

func createEntry(header *tar.Header, content io.Reader, buffer []byte) error {
	if !filepath.IsLocal(header.Name) {
		return errors.New("path leaves the root")
	}
	switch header.Typeflag {
	case tar.TypeDir:
		if err := unix.Mkdir(header.Name, uint32(header.Mode)); !errors.Is(err, unix.EEXIST) {
			return err
		}
		return nil
	case tar.TypeSymlink:
		return unix.Symlink(header.Linkname, header.Name)
	case tar.TypeReg:
		descriptor, err := unix.Open(header.Name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, uint32(header.Mode))
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		_, err = io.CopyBuffer(descriptorWriter(descriptor), content, buffer)
		return err
	default:
		return fmt.Errorf("unsupported entry type %q", header.Typeflag)
	}
}

type descriptorWriter int

func (w descriptorWriter) Write(data []byte) (int, error) { return unix.Write(int(w), data) }

func setModTime(header *tar.Header) error {
	modTime := unix.NsecToTimespec(header.ModTime.UnixNano())
	return unix.UtimesNanoAt(unix.AT_FDCWD, header.Name, []unix.Timespec{modTime, modTime}, unix.AT_SYMLINK_NOFOLLOW)
}
