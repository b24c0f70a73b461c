// Package layout describes the files of a sandbox that are not in its image: those
// that a boot creates, those that identify the host, and the synthetic part of /proc.
package layout

import (
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/protocol"
)

// Values of control.File.Delay.
const (
	installDelay = -(9*24*3600 + 5*3600 + 1234)
	startDelay   = 3
)

const shadowGID, utmpGID = 42, 43

const hostsFormat = `127.0.0.1	localhost
127.0.1.1	%s

# The following lines are desirable for IPv6 capable hosts
::1     localhost ip6-localhost ip6-loopback
ff02::1 ip6-allnodes
ff02::2 ip6-allrouters
`

// directories lists parents first. Those of the root that programs usually write
// to are here, so that a reset can remove their new entries.
var directories = []struct {
	mode, delay int
	owner       string
	paths       string
}{
	{0o755, installDelay, "root", "/ /home /var"},
	{0o700, installDelay, "root", "/root /root/.ssh"},
	{0o755, startDelay, "root", `/etc /var/log /dev /dev/pts /dev/block /dev/char /dev/disk /dev/input /dev/mapper /dev/net /dev/hugepages
		/run /run/credentials /run/dbus /run/log /run/mount /run/network /run/sshd /run/udev /run/user
		/run/systemd /run/systemd/system /run/systemd/units`},
	{0o1777, startDelay, "root", "/tmp /var/tmp /run/lock /dev/mqueue /dev/shm"},
	{0o755, startDelay, "mysql", "/run/mysqld"},
	{0o775, startDelay, "postgres", "/run/postgresql"},
}

var symlinks = [][2]string{
	{"/dev/core", "/proc/kcore"}, {"/dev/fd", "/proc/self/fd"}, {"/dev/ptmx", "pts/ptmx"},
	{"/dev/stdin", "/proc/self/fd/0"}, {"/dev/stdout", "/proc/self/fd/1"}, {"/dev/stderr", "/proc/self/fd/2"}, {"/run/shm", "/dev/shm"},
}

// Layout holds what the descriptions need from an image.
type Layout struct {
	passwd, group, shadow, groupShadow, bashrc, profile string
	hostKeyComment                                      string
	kernel                                              *protocol.Kernel
	installTime                                         time.Time
}

// New reads the files of an image.
func New(image fs.FS) (*Layout, error) {
	status, err := fs.Stat(image, "etc/passwd-")
	if err != nil {
		return nil, fmt.Errorf("read the slot image: %w", err)
	}
	l := &Layout{installTime: status.ModTime(), hostKeyComment: readHostKeyComment(image), kernel: readKernel(image)}
	for path, field := range map[string]*string{
		"etc/passwd-": &l.passwd, "etc/group-": &l.group, "etc/shadow-": &l.shadow, "etc/gshadow-": &l.groupShadow,
		"usr/share/base-files/dot.bashrc": &l.bashrc, "usr/share/base-files/dot.profile": &l.profile,
	} {
		content, err := fs.ReadFile(image, path)
		if err != nil {
			return nil, fmt.Errorf("read the slot image: %w", err)
		}
		*field = string(content)
	}
	return l, nil
}

// ResolveAccount returns the account that name has after logging in to a new sandbox.
func (l *Layout) ResolveAccount(name string) control.Account {
	account, _ := control.FindAccount(l.passwd, name)
	return account
}

// GetFileTime returns the time to which the delays of files are added.
func (l *Layout) GetFileTime(binding protocol.Binding) time.Time {
	if !binding.BootTime.IsZero() {
		return binding.BootTime
	}
	return l.installTime.Add(-installDelay * time.Second)
}

func newFile(path string, mode, delay int, content string) control.File {
	return control.File{Path: path, Mode: unix.S_IFREG | mode, Delay: delay, Content: content}
}

func newDirectory(path string, mode int) control.File {
	return control.File{Path: path, Mode: unix.S_IFDIR | mode}
}

func newSymlink(path, target string) control.File {
	return control.File{Path: path, Mode: unix.S_IFLNK, Content: target}
}

// ListSkeleton returns the files that last as long as the sandbox. Only the
// synthetic ones, which are read-only, have content.
func (l *Layout) ListSkeleton() []control.File {
	var files []control.File
	for _, group := range directories {
		owner, exists := control.FindAccount(l.passwd, group.owner)
		for path := range strings.FieldsSeq(group.paths) {
			if exists {
				files = append(files, control.File{Path: path, Mode: unix.S_IFDIR | group.mode, UID: owner.UID, GID: owner.GID, Delay: group.delay})
			}
		}
	}
	for _, link := range symlinks {
		files = append(files, newSymlink(link[0], link[1]))
	}
	mounts, mountInfo := formatMountTables()
	files = append(files, l.describeProcess(initProcess)...)
	files = append(files,
		newFile("1/mountinfo", 0o444, 0, mountInfo),
		newFile("locks", 0o444, 0, ""), // the real one shows the host's open file description locks
		newFile("swaps", 0o444, 0, "Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority\n"),
		newFile("mounts", 0o444, 0, mounts),
		newFile("cmdline", 0o444, 0, kernelCommandLine+"\n"),
		newFile(control.BootIDPath, 0o444, 0, ""),
		newDirectory(control.SysPath, 0o555),
		newDirectory(control.EmptyPath, 0o555))
	return slices.Concat(files, listDiskFiles(), ListHardwareFiles(hardware.Default))
}

// DerivePasswordHash has the form of a yescrypt hash, and is root's initial entry in /etc/shadow.
// While the entry of user has its salt, the persona decides which passwords work.
func DerivePasswordHash(binding protocol.Binding, user string) string {
	label := "password " + binding.Hostname
	if user != "root" {
		label += " " + user
	}
	encoding := base64.NewEncoding("./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz")
	digest := sha512.Sum512([]byte(label))
	text := encoding.EncodeToString(digest[:])
	return fmt.Sprintf("$y$j9T$%s/$%s%d", text[:21], text[21:63], digest[63]%10)
}

var serverUnits = map[string]string{"mysql": "mariadb.service", "postgres": "postgresql.service", "smtp": "postfix.service"}

// ListIdentityFiles returns the regular files that each binding creates.
func (l *Layout) ListIdentityFiles(binding protocol.Binding) []control.File {
	host := hostmodel.NewHost(binding)
	files := []control.File{
		newFile("/etc/hostname", 0o644, installDelay, binding.Hostname+"\n"),
		newFile("/etc/hosts", 0o644, installDelay, fmt.Sprintf(hostsFormat, binding.Hostname)),
		newFile("/etc/machine-id", 0o444, installDelay, host.GetMachineID()+"\n"),
		newFile("/etc/passwd", 0o644, installDelay, l.passwd),
		newFile("/etc/group", 0o644, installDelay, l.group),
		{Path: "/etc/shadow", Mode: unix.S_IFREG | 0o640, GID: shadowGID, Delay: installDelay, Content: strings.Replace(l.shadow, "root:*:", "root:"+DerivePasswordHash(binding, "root")+":", 1)},
		{Path: "/etc/gshadow", Mode: unix.S_IFREG | 0o640, GID: shadowGID, Delay: installDelay, Content: l.groupShadow},
		newFile("/root/.bashrc", 0o644, installDelay, l.bashrc),
		newFile("/root/.profile", 0o644, installDelay, l.profile),
		newFile("/run/systemd/session", 0o644, startDelay, "RANDOM=$$\n"),
		{Path: "/run/utmp", Mode: unix.S_IFREG | 0o664, GID: utmpGID, Delay: startDelay, Content: EncodeBootRecords(binding)},
		{Path: "/var/log/wtmp", Mode: unix.S_IFREG | 0o664, GID: utmpGID, Delay: startDelay, Content: EncodeBootRecords(binding) + encodePastLogins(binding)},
		newFile(control.BootIDPath, 0o444, 0, host.GetBootID()+"\n"),
	}
	for protocolName, unit := range serverUnits {
		if slices.ContainsFunc(binding.Listeners, func(listener protocol.Listener) bool { return listener.Protocol == protocolName }) {
			files = append(files, newFile("/run/systemd/units/"+unit, 0o644, startDelay, "0\n")) // systemctl then reports it as active.
		}
	}
	return files
}
