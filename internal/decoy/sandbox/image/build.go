package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
)

// defaultName changes with packages, so that an upgrade builds a new image.
const defaultName = "debian-12-v1.tar.zst"

// packages extends Debian's packages of priority "important".
const packages = `dbus libpam-systemd systemd-timesyncd grub2-common openssh-server sudo
	curl wget ca-certificates openssl net-tools netcat-traditional traceroute bind9-host rsync
	psmisc lsof file bzip2 xz-utils unzip perl python3 pciutils lsb-release ncurses-term
	postgresql mariadb-server postfix libsasl2-modules`

// installationAge exceeds the uptime of every public address. Files that the build
// creates or that are newer get this age.
const installationAge = 131*24*time.Hour + 7*time.Hour

// renameHostHook keeps this host's name out of the image's keys and configuration. For
// root and for a user with subordinate ids, it runs in a UTS namespace of its own.
const renameHostHook = `echo debian >"$1/etc/hostname"; hostname debian || true`

// buildArchive downloads the default image's packages from Debian's mirrors.
func buildArchive(ctx context.Context, path string) error {
	const advice = "it needs the Debian packages mmdebstrap and, without root, fakechroot or uidmap, and access to deb.debian.org; " +
		"or copy an image from another host and set " + PathVariable
	slog.Info("building the slot image, which takes a few minutes and happens once")
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	compressor, err := zstd.NewWriter(file)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "mmdebstrap", "--variant=important", "--format=tar", "--skip=cleanup/apt/lists",
		"--setup-hook="+renameHostHook,
		"--include="+strings.Join(append(strings.Fields(packages), "linux-image-cloud-"+runtime.GOARCH), ","), "bookworm", "-")
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUTS}
	}
	var log bytes.Buffer
	command.Stdout, command.Stderr = compressor, &log
	command.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin",
		fmt.Sprint("SOURCE_DATE_EPOCH=", time.Now().Add(-installationAge).Unix()))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // it then removes its mounts
	if err := errors.Join(command.Run(), compressor.Close()); err != nil {
		const maxQuotedSize = 1024
		return fmt.Errorf("build the slot image (%s): %w\n%s", advice, err, log.Bytes()[max(log.Len()-maxQuotedSize, 0):])
	}
	return errors.Join(file.Chmod(0o644), file.Sync())
}
