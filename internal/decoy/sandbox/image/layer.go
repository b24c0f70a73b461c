package image

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/Microsoft/hcsshim/ext4/tar2ext4"
	"golang.org/x/sys/unix"
)

// LoopControlPath is the device that allocates loop devices.
const LoopControlPath = "/dev/loop-control"

// writeFileSystem gives equal inode numbers, sizes and directory orders on all
// hosts, which a persona records.
func writeFileSystem(archive io.Reader, outputPath string) error {
	file, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	return errors.Join(tar2ext4.ConvertTarToExt4(archive, file), file.Sync(), file.Close())
}

func extractDirectory(archive io.Reader, outputPath string, preservesOwners bool) error {
	if err := os.Mkdir(outputPath, 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(outputPath)
	if err != nil {
		return err
	}
	defer root.Close()
	var directories []*tar.Header
	reader := tar.NewReader(archive)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		header.Name = path.Clean(header.Name)
		err = errors.Join(root.MkdirAll(path.Dir(header.Name), 0o755), createEntry(root, header, reader))
		if header.Typeflag == tar.TypeDir {
			directories = append(directories, header) // later entries would change its time
		} else if err == nil && header.Typeflag != tar.TypeLink {
			err = setAttributes(root, header, preservesOwners)
		}
		if err != nil {
			return fmt.Errorf("extract %s: %w", header.Name, err)
		}
	}
	for _, header := range directories {
		if err := setAttributes(root, header, preservesOwners); err != nil {
			return fmt.Errorf("extract %s: %w", header.Name, err)
		}
	}
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd())))
}

func createEntry(root *os.Root, header *tar.Header, content io.Reader) error {
	switch header.Typeflag {
	case tar.TypeDir:
		return root.MkdirAll(header.Name, 0o755)
	case tar.TypeSymlink:
		return root.Symlink(header.Linkname, header.Name)
	case tar.TypeLink:
		return root.Link(header.Linkname, header.Name)
	case tar.TypeReg:
		file, err := root.Create(header.Name)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	default:
		return fmt.Errorf("unsupported entry type %q", header.Typeflag)
	}
}

func setAttributes(root *os.Root, header *tar.Header, preservesOwners bool) error {
	parent, err := root.Open(path.Dir(header.Name))
	if err != nil {
		return err
	}
	defer parent.Close()
	if preservesOwners {
		err = root.Lchown(header.Name, header.Uid, header.Gid)
	}
	if header.Typeflag != tar.TypeSymlink {
		err = errors.Join(err, root.Chmod(header.Name, header.FileInfo().Mode()))
	}
	modTime := unix.NsecToTimespec(header.ModTime.UnixNano())
	return errors.Join(err, unix.UtimesNanoAt(int(parent.Fd()), path.Base(header.Name), []unix.Timespec{modTime, modTime}, unix.AT_SYMLINK_NOFOLLOW))
}
