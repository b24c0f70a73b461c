package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/decoy/sandbox/intercept"
)

// Layer is a read-only file tree below the overlay of sandboxes.
type Layer struct {
	// Files is the content of the layer.
	Files fs.FS
	path  string
	// directory is where the thread of sharedMounts finds the files.
	directory    string
	preloadOnce  sync.Once
	getStatPatch func() *intercept.StatPatch
}

// openLayers holds each layer until the process ends, so that all its machines
// share one page cache.
var openLayers = struct {
	mutex  sync.Mutex
	byPath map[string]*Layer
}{byPath: map[string]*Layer{}}

// OpenLayer returns the layer at path, a result of image.Cache.
func OpenLayer(path string) (*Layer, error) {
	openLayers.mutex.Lock()
	defer openLayers.mutex.Unlock()
	if layer := openLayers.byPath[path]; layer != nil {
		return layer, nil
	}
	layer := &Layer{Files: os.DirFS(path), path: path, directory: fmt.Sprint("layer", len(openLayers.byPath))}
	layer.getStatPatch = sync.OnceValue(layer.loadStatPatch)
	if HasIDRanges() {
		shared, err := getSharedMounts()
		if err == nil {
			err = shared.callInNamespace(layer.mount)
		}
		if err != nil {
			return nil, fmt.Errorf("mount %s: %w", path, err)
		}
	}
	openLayers.byPath[path] = layer
	return layer, nil
}

// GetPath returns the argument of OpenLayer.
func (l *Layer) GetPath() string { return l.path }

func (l *Layer) mount() error {
	status, err := os.Stat(l.path)
	if err != nil {
		return err
	}
	source, kind, flags := l.path, "ext4", uintptr(unix.MS_RDONLY|unix.MS_NODEV)
	if status.IsDir() {
		kind, flags = "", unix.MS_BIND
	} else if status.Mode().IsRegular() {
		device, err := attachLoopDevice(l.path)
		if err != nil {
			return err
		}
		defer device.Close()
		source = device.Name()
	}
	if err := errors.Join(os.MkdirAll(l.directory, 0o755), unix.Mount(source, l.directory, kind, flags, "")); err != nil {
		return err
	}
	root, err := os.OpenRoot(l.directory)
	if err == nil {
		l.Files = root.FS()
	}
	return err
}

// attachLoopDevice returns a read-only device that the kernel frees after its last use.
func attachLoopDevice(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	allocator, err := os.Open(image.LoopControlPath)
	if err != nil {
		return nil, err
	}
	defer allocator.Close()
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_READ_ONLY | unix.LO_FLAGS_AUTOCLEAR}}
	for {
		index, err := unix.IoctlRetInt(int(allocator.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, fmt.Errorf("allocate a loop device: %w", err)
		}
		device, err := os.Open(fmt.Sprint("/dev/loop", index))
		if err != nil {
			return nil, err
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &config)
		if err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) { // EBUSY means that another process took the device
			return nil, fmt.Errorf("configure %s: %w", device.Name(), err)
		}
	}
}

// sharedMounts is a mount namespace with the mounts that sandboxes get clones of.
type sharedMounts struct {
	hasProcFiles bool
	// calls run on the only thread in the namespace.
	calls chan func()
}

// getSharedMounts needs HasIDRanges.
var getSharedMounts = sync.OnceValues(func() (*sharedMounts, error) {
	s := &sharedMounts{calls: make(chan func())}
	startOwnThread(s.serveCalls)
	if err := s.callInNamespace(enterNewMountNamespace); err != nil {
		return nil, err
	}
	s.mountProcFiles()
	return s, nil
})

// startOwnThread returns once run has a thread, which ends with it. That is
// never the main thread, whose namespaces /proc/self shows.
func startOwnThread(run func()) {
	started := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() {
			defer runtime.UnlockOSThread()
			startOwnThread(run)
			close(started)
			return
		}
		close(started)
		run()
	}()
	<-started
}

func (s *sharedMounts) serveCalls() {
	for call := range s.calls {
		call()
	}
}

func (s *sharedMounts) callInNamespace(call func() error) error {
	result := make(chan error, 1)
	s.calls <- func() { result <- call() }
	return <-result
}

// enterNewMountNamespace makes an empty tmpfs the thread's working directory.
func enterNewMountNamespace() error {
	const directory = "/sys" // it exists everywhere, and no layer is below it
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop mount propagation: %w", err)
	}
	if err := errors.Join(unix.Mount("none", directory, "tmpfs", 0, "size=0"), unix.Chdir(directory)); err != nil {
		return fmt.Errorf("mount tmpfs on %s: %w", directory, err)
	}
	return nil
}
