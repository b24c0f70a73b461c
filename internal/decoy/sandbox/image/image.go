// Package image builds and extracts the root file system of a sandbox: that of
// a small Debian server, without /usr. From the host it takes only what
// describes /usr: packaged defaults, the linker cache and the alternatives.
package image

import (
	"archive/tar"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// Shell is the login shell of every account.
const Shell = "/usr/bin/bash"

var (
	//go:embed all:rootfs
	rootFiles embed.FS
	//go:embed rootfs/etc/passwd
	basePasswd string
)

// Devices lists the character devices in /dev, which an archive cannot create.
var Devices = []struct {
	Name         string
	Major, Minor uint32
}{{"full", 1, 7}, {"null", 1, 3}, {"random", 1, 8}, {"tty", 5, 0}, {"urandom", 1, 9}, {"zero", 1, 5}}

// directories lists the directories that are empty or have a special mode,
// parents first. The guest keeps entries of usr and proc on top of the mounts
// there, so usr/local and usr/src hide the host's.
var directories = []struct {
	mode  int64
	owner string
	names string
}{
	{0o1777, "root", "tmp var/tmp run/lock"},
	{0o700, "root", "root lost+found"},
	{0o1733, "root", "var/spool/cron/crontabs"},
	{0o755, "postgres", "run/postgresql var/lib/postgresql var/log/postgresql"},
	{0o755, "mysql", "etc/mysql run/mysqld var/lib/mysql var/log/mysql"},
	{0o755, "root", `boot home media mnt opt srv etc/cron.d etc/cron.daily etc/cron.hourly etc/init.d etc/profile.d etc/ssh
		etc/systemd/system run/sshd run/systemd usr/local/bin usr/local/etc usr/local/lib usr/local/sbin usr/local/share usr/src
		var/backups var/cache var/lib var/local var/log var/mail var/opt`},
}

var symlinks = []struct{ name, target string }{
	{"dev/fd", "/proc/self/fd"},
	{"dev/ptmx", "pts/ptmx"},
	{"dev/stdin", "/proc/self/fd/0"},
	{"dev/stdout", "/proc/self/fd/1"},
	{"dev/stderr", "/proc/self/fd/2"},
	{"etc/localtime", "/usr/share/zoneinfo/Etc/UTC"},
	{"etc/mtab", "../proc/mounts"},
	{"etc/os-release", "../usr/lib/os-release"},
	{"var/lock", "/run/lock"},
	{"var/run", "/run"},
}

// copiedFiles are left out if the host lacks their source.
var copiedFiles = []struct{ name, source string }{
	{"etc/ld.so.cache", "/etc/ld.so.cache"},
	{"etc/motd", "/usr/share/base-files/motd"},
	{"etc/nsswitch.conf", "/usr/share/libc-bin/nsswitch.conf"},
	{"etc/profile", "/usr/share/base-files/profile"},
	{"etc/ssh/sshd_config", "/usr/share/openssh/sshd_config"},
	{"root/.bashrc", "/usr/share/base-files/dot.bashrc"},
	{"root/.profile", "/usr/share/base-files/dot.profile"},
}

// Options selects a variant of the base image.
type Options struct {
	// RunsSSHD leaves the synthetic sshd out of the process list.
	RunsSSHD bool
}

// BuildBase returns the image that every sandbox starts from. It is equal
// on hosts that have the same packages.
func BuildBase(options Options) (Image, error) {
	release, err := os.Stat("/usr/lib/os-release")
	if err != nil {
		return Image{}, err
	}
	file, err := CreateMemoryFile("image")
	if err != nil {
		return Image{}, err
	}
	b := &builder{writer: tar.NewWriter(file), modTime: release.ModTime(), directories: map[string]bool{}}
	b.addSkeleton()
	b.addHostDefaults()
	b.addDaemons(options)
	if err := errors.Join(b.addEmbeddedFiles(), b.writer.Close()); err != nil {
		file.Close()
		return Image{}, fmt.Errorf("build sandbox image: %w", err)
	}
	return New(file)
}

func (b *builder) addSkeleton() {
	b.addEntry(tar.Header{Typeflag: tar.TypeDir, Name: "."}, "") // sets the root's time
	for _, group := range directories {
		for name := range strings.FieldsSeq(group.names) {
			b.addDirectory(name, group.mode, group.owner)
		}
	}
	for _, symlink := range symlinks {
		b.addSymlink(symlink.name, symlink.target)
	}
	const shadowGID, utmpGID = 42, 43
	var shadow strings.Builder
	for line := range strings.Lines(basePasswd) {
		name, _, _ := strings.Cut(line, ":")
		fmt.Fprintf(&shadow, "%s:*:%d:0:99999:7:::\n", name, b.modTime.Unix()/(24*60*60))
	}
	b.addEntry(tar.Header{Name: "etc/shadow", Mode: 0o640, Gid: shadowGID}, shadow.String())
	b.addEntry(tar.Header{Name: "run/utmp", Mode: 0o664, Gid: utmpGID}, "")
	b.addEntry(tar.Header{Name: "var/log/wtmp", Mode: 0o664, Gid: utmpGID}, "")
}

func (b *builder) addHostDefaults() {
	for _, name := range []string{"bin", "lib", "lib64", "sbin"} {
		if _, err := os.Stat("/usr/" + name); err == nil {
			b.addSymlink(name, "usr/"+name)
		}
	}
	for _, file := range copiedFiles {
		if content, err := os.ReadFile(file.source); err == nil {
			b.addFile(file.name, 0o644, string(content))
		}
	}
	// Programs such as awk and which are links through /etc/alternatives.
	alternatives, _ := os.ReadDir("/etc/alternatives")
	for _, entry := range alternatives {
		name := "etc/alternatives/" + entry.Name()
		if target, err := os.Readlink("/" + name); err == nil && !strings.Contains(target, "/man/") {
			b.addSymlink(name, target)
		}
	}
}

func (b *builder) addEmbeddedFiles() error {
	return fs.WalkDir(rootFiles, "rootfs", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := rootFiles.ReadFile(name)
		b.addFile(strings.TrimPrefix(name, "rootfs/"), 0o644, string(content))
		return errors.Join(err, b.err)
	})
}
