package sandbox

import (
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// The programs that sessions run most, and their libraries.
const (
	commonPrograms  = "bash dash cat chmod cp crontab curl cut df echo free gawk grep head id ls lscpu mkdir mktemp nproc ps rm sed stat tail uname uptime w wc wget whoami"
	commonLibraries = `ld-linux* libc libtinfo libselinux libpcre2-8 libproc2 libsystemd libcap libgcrypt libgpg-error liblz4 liblzma libzstd libz libm
		libacl libsmartcols libreadline libmpfr libgmp libgnutls libp11-kit libunistring libnettle libhogweed libcrypto libssl libcurl`
)

// Preload reads the common programs of a base layer into large folios. The first
// sessions then wait for no disk, and each exec maps and unmaps fewer folios.
func (l *Layer) Preload() {
	l.preloadOnce.Do(func() {
		for name := range strings.FieldsSeq(commonPrograms) {
			l.preloadFile("usr/bin/" + name)
		}
		for name := range strings.FieldsSeq(commonLibraries) {
			paths, _ := fs.Glob(l.Files, "usr/lib/*-linux-gnu/"+name+".so.*") // the pattern is well-formed
			for _, path := range paths {
				l.preloadFile(path)
			}
		}
	})
}

// preloadFile ignores errors, after which the file is read on demand.
func (l *Layer) preloadFile(path string) {
	file, err := l.Files.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return
	}
	content, err := unix.Mmap(int(file.(*os.File).Fd()), 0, int(status.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return
	}
	_ = unix.Madvise(content, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(content, unix.MADV_POPULATE_READ)
	_ = unix.Munmap(content)
}
