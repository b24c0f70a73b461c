// Package image supplies the immutable lower layers of a sandbox's root. An image
// is a tar archive of a Debian server. A layer is made from it once on each host:
// an ext4 file where loop devices are usable, and otherwise a directory.
package image

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
)

// PathVariable is the environment variable that replaces the default image.
const PathVariable = "DECOYSPLICE_IMAGE"

// systemDirectory holds the default image that root builds, which all users share.
const systemDirectory = "/var/cache/decoysplice"

// Locate returns the absolute path of an image: path, or else that of PathVariable,
// or else that of the default image, which it builds if it is missing.
func Locate(ctx context.Context, path string) (string, error) {
	path = cmp.Or(path, os.Getenv(PathVariable))
	if path != "" {
		if _, err := os.Stat(path); err != nil {
			return "", fmt.Errorf("find the slot image: %w", err)
		}
		return filepath.Abs(path)
	}
	path, err := getDefaultPath()
	// Other users can read root's image, but cannot take its lock.
	if err != nil || unix.Access(path, unix.R_OK) == nil {
		return path, err
	}
	return path, createOnce(path, func(partialPath string) error { return buildArchive(ctx, partialPath) })
}

// NeedsBuild reports whether Locate, given no path, would build the default image.
func NeedsBuild() bool {
	path, err := getDefaultPath()
	return os.Getenv(PathVariable) == "" && err == nil && unix.Access(path, unix.F_OK) != nil
}

func getDefaultPath() (string, error) {
	path := filepath.Join(systemDirectory, defaultName)
	if unix.Access(path, unix.R_OK) == nil {
		return path, nil
	}
	if unix.Access(systemDirectory, unix.W_OK) != nil && unix.Access(filepath.Dir(systemDirectory), unix.W_OK) != nil {
		directory, err := getUserDirectory()
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, defaultName)
	}
	return path, nil
}

func getUserDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("choose a cache directory for the slot image: %w", err)
	}
	return filepath.Join(directory, "decoysplice"), nil
}

// createOnce calls create unless path exists. Concurrent processes wait for the
// first, and an interrupted one leaves no incomplete result at path.
func createOnce(path string, create func(partialPath string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	lock, err := filelock.Acquire(path+".lock", unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer filelock.Release(lock)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	partialPath := path + ".partial"
	if err := os.RemoveAll(partialPath); err != nil {
		return err
	}
	if err := create(partialPath); err != nil {
		return errors.Join(fmt.Errorf("create %s: %w", path, err), os.RemoveAll(partialPath))
	}
	// Otherwise a power loss could keep the name and lose the contents. If it loses the name, create runs again.
	if err := syncFileSystem(partialPath); err != nil {
		return err
	}
	return os.Rename(partialPath, path)
}

// syncFileSystem makes the file or the tree at path durable. A test replaces it.
var syncFileSystem = func(path string) error {
	file, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}

// Cache is a directory of layers, which processes can share.
type Cache struct {
	// Directory defaults to one in the user's cache directory.
	Directory string
	// IsPrivileged is true for the host's root, whose layers keep their files' owners.
	IsPrivileged bool
	// isForGuest selects an ext4 file, which is then a virtual machine's disk.
	isForGuest bool
}

// PrepareBase returns the path of the layer of the image at archivePath.
// A guest's disk already is such a layer.
func (c Cache) PrepareBase(archivePath string) (string, error) {
	file, err := os.Open(archivePath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil || status.Mode().Type() == fs.ModeDevice {
		return archivePath, err
	}
	version := fmt.Sprintln(status.Name(), status.Size(), status.ModTime().UnixNano(), describeAdaptation())
	return c.PrepareLayer("root", version, func(output io.Writer) error {
		input, err := decompress(bufio.NewReader(file))
		if err == nil {
			defer input.Close()
			err = adaptArchive(input, output)
		}
		if err != nil {
			return fmt.Errorf("read %s as a tar, tar.gz or tar.zst archive of a Debian system: %w", archivePath, err)
		}
		return nil
	})
}

// PrepareLayer returns the path of the layer with name and version. If it is
// missing, it is made from the tar archive that writeArchive supplies.
func (c Cache) PrepareLayer(name, version string, writeArchive func(io.Writer) error) (_ string, err error) {
	if c.Directory == "" {
		c.Directory, err = getUserDirectory()
	}
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(version))
	path, err := filepath.Abs(filepath.Join(c.Directory, "layers", fmt.Sprintf("%s-%x", name, digest[:8])))
	if err != nil {
		return "", err
	}
	// An extracted layer has set-user-ID programs, which other users must not reach.
	if err := errors.Join(os.MkdirAll(c.Directory, 0o755), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return "", err
	}
	convert := func(archive io.Reader, path string) error { return extractDirectory(archive, path, c.IsPrivileged) }
	if c.isForGuest || c.IsPrivileged && unix.Access(LoopControlPath, unix.W_OK) == nil {
		path, convert = path+".ext4", writeFileSystem
	}
	return path, createOnce(path, func(partialPath string) error {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(writeArchive(writer)) }()
		if err := convert(reader, partialPath); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, reader) // reports a failure after the last entry
		return err
	})
}

func decompress(input *bufio.Reader) (io.ReadCloser, error) {
	magic, _ := input.Peek(4) // a shorter file fails as a tar archive
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		return gzip.NewReader(input)
	case string(magic) == "\x28\xb5\x2f\xfd":
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	default:
		return io.NopCloser(input), nil
	}
}
