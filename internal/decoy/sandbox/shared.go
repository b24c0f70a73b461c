package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/image"
)

// SharedFiles is one extracted copy of images. Sandboxes mount directories of it
// instead of extracting them: proc read-only, and any other below an overlay.
type SharedFiles struct {
	directories  []string
	hasProcFiles bool
	// calls run on the only thread whose mount namespace has the files.
	calls  chan func()
	ctx    context.Context
	cancel context.CancelFunc
}

// ShareFiles needs HasIDRanges. writableDirectories are relative to the images'
// root, and are shared only if the kernel has overlayfs.
func ShareFiles(images []image.Image, writableDirectories []string) (*SharedFiles, error) {
	s := &SharedFiles{directories: []string{"proc"}, calls: make(chan func())}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if overlay, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC); err == nil {
		unix.Close(overlay)
		s.directories = append(s.directories, writableDirectories...)
	}
	go s.serveCalls()
	if err := s.callInNamespace(func() error { return extractInNewNamespace(images) }); err != nil {
		s.Close()
		return nil, fmt.Errorf("extract shared files: %w", err)
	}
	s.mountProcFiles()
	return s, nil
}

// serveCalls leaves its thread locked, so that the runtime ends it.
func (s *SharedFiles) serveCalls() {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() { // the main thread cannot end, and /proc/self shows its namespaces
		defer runtime.UnlockOSThread()
		go s.serveCalls()
		_ = s.callInNamespace(func() error { return nil })
		return
	}
	for {
		select {
		case call := <-s.calls:
			call()
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *SharedFiles) callInNamespace(call func() error) error {
	result := make(chan error, 1)
	select {
	case s.calls <- func() { result <- call() }:
		return <-result
	case <-s.ctx.Done():
		return os.ErrClosed
	}
}

func extractInNewNamespace(images []image.Image) error {
	const directory = "/tmp"
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop mount propagation: %w", err)
	}
	// df omits a file system without a size.
	if err := errors.Join(unix.Mount("none", directory, "tmpfs", 0, "size=0"), unix.Chdir(directory)); err != nil {
		return fmt.Errorf("mount tmpfs on %s: %w", directory, err)
	}
	unix.Umask(0)
	for _, layer := range images {
		if err := image.Extract(int(layer.Archive.Fd()), int(layer.Index.Fd()), true, nil); err != nil {
			return err
		}
	}
	return nil
}

// addMounts adds a read-only mount of each directory to mounts.
func (s *SharedFiles) addMounts(mounts map[string]*os.File, userNamespace *os.File) error {
	return s.callInNamespace(func() (err error) {
		for _, directory := range s.directories {
			if mounts[directory], err = createMappedMount(directory, userNamespace); err != nil {
				return err
			}
		}
		return s.addProcFilesMount(mounts)
	})
}

// Close frees the files once the last sandbox that uses them has ended.
func (s *SharedFiles) Close() { s.cancel() }
