package labtest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

const (
	diskSize = 512 << 20
	// immutableFlag is FS_IMMUTABLE_FL.
	immutableFlag  = 0x10
	fillerFileName = "filler"
)

// Disk is an ext4 image in memory, mounted at Path.
type Disk struct {
	Path  string
	t     testing.TB
	image *os.File
}

// IsolateMounts gives the calling goroutine, and the processes that it starts, a private mount namespace. It needs root.
func IsolateMounts(t testing.TB) {
	runtime.LockOSThread() // The thread ends with the goroutine.
	testenv.RequireNoError(t, unix.Unshare(unix.CLONE_NEWNS))
	testenv.RequireNoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
}

// MountDisk creates path if necessary. It and the methods of the result need the goroutine of IsolateMounts.
func MountDisk(t testing.TB, path string) *Disk {
	d := &Disk{Path: path, t: t, image: createImage(t)}
	testenv.RequireNoError(t, os.MkdirAll(path, 0o700))
	d.runOnImage("mkfs.ext4", "-q", "-m", "0", "-J", "size=4", "-E", "lazy_itable_init=0,lazy_journal_init=0")
	d.mountImage()
	testenv.RequireNoError(t, os.Remove(filepath.Join(path, "lost+found")))
	t.Cleanup(func() { testenv.RequireNoError(t, errors.Join(unix.Unmount(path, unix.MNT_DETACH), d.image.Close())) })
	return d
}

func createImage(t testing.TB) *os.File {
	descriptor, err := unix.MemfdCreate("disk", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	testenv.RequireNoError(t, err)
	image := os.NewFile(uintptr(descriptor), "disk")
	testenv.RequireNoError(t, image.Truncate(diskSize))
	return image
}

func (d *Disk) runOnImage(program string, arguments ...string) {
	command := exec.Command(testenv.RequireProgram(d.t, program), append(arguments, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), d.image.Fd()))...)
	if output, err := command.CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func (d *Disk) mountImage() {
	d.runOnImage("mount", "--no-canonicalize", "-t", "ext4", "-o", "loop,errors=continue", "--target", d.Path, "--source")
}

// Fill allocates the free blocks.
func (d *Disk) Fill() {
	file, err := os.OpenFile(filepath.Join(d.Path, fillerFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	testenv.RequireNoError(d.t, err)
	defer file.Close()
	for offset, size := int64(0), int64(diskSize); size >= 1024; {
		if unix.Fallocate(int(file.Fd()), 0, offset, size) == nil {
			offset += size
		} else {
			size /= 2
		}
	}
}

// MakeReadOnly fails each change of a file or directory, also by root and through open descriptors.
func (d *Disk) MakeReadOnly() { d.setImmutable(immutableFlag) }

func (d *Disk) setImmutable(flag uint32) {
	testenv.RequireNoError(d.t, filepath.WalkDir(d.Path, func(path string, entry fs.DirEntry, err error) error {
		var file *os.File
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			file, err = os.Open(path)
		}
		if file != nil {
			defer file.Close()
			var flags uint32
			if flags, err = unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
				err = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags&^immutableFlag|flag))
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

// Repair undoes Fill and MakeReadOnly.
func (d *Disk) Repair() {
	d.setImmutable(0)
	testenv.RequireNoError(d.t, os.RemoveAll(filepath.Join(d.Path, fillerFileName)))
}

// FailDevice lets no further write reach the image. A program's write still enters the page cache, and its sync fails.
func (d *Disk) FailDevice() {
	_, err := unix.FcntlInt(d.image.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE)
	testenv.RequireNoError(d.t, err)
}

// Reboot follows FailDevice and the end of the disk's users. It mounts what the image has, as after a power loss.
func (d *Disk) Reboot() {
	failed := d.image
	defer failed.Close()
	d.image = createImage(d.t)
	for offset := int64(0); ; {
		start, err := failed.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		testenv.RequireNoError(d.t, err)
		offset, err = failed.Seek(start, unix.SEEK_HOLE)
		testenv.RequireNoError(d.t, err)
		_, err = io.Copy(io.NewOffsetWriter(d.image, start), io.NewSectionReader(failed, start, offset-start))
		testenv.RequireNoError(d.t, err)
	}
	testenv.RequireNoError(d.t, unix.Unmount(d.Path, unix.MNT_DETACH))
	d.mountImage()
}
