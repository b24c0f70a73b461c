package layout

import (
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strconv"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

var (
	// versionPattern has the groups release, builder and version.
	versionPattern  = regexp.MustCompile(`^(\S+) (\(\S+\)) (#[^\x00]+)\x00`)
	compilerPattern = regexp.MustCompile(`(?s)\nCONFIG_CC_VERSION_TEXT="([^"]*)".*\nCONFIG_LD_VERSION=(\d+)`)
)

// readKernel returns the last kernel in the image's /boot. It is nil unless that is an x86
// bzImage, whose header has its version (Documentation/arch/x86/boot.rst).
func readKernel(image fs.FS) *protocol.Kernel {
	const setupOffset, pointerOffset, maxHeaderSize = 0x200, 0x20e, 1<<16 + 0x400
	paths, _ := fs.Glob(image, "boot/vmlinuz-*") // The pattern is well-formed.
	if len(paths) == 0 {
		return nil
	}
	file, err := image.Open(paths[len(paths)-1])
	if err != nil {
		return nil
	}
	defer file.Close()
	header := make([]byte, maxHeaderSize)
	if _, err := io.ReadFull(file, header); err != nil || string(header[setupOffset+2:][:4]) != "HdrS" {
		return nil
	}
	match := versionPattern.FindSubmatch(header[setupOffset+int(binary.LittleEndian.Uint16(header[pointerOffset:])):])
	if match == nil {
		return nil
	}
	release, builder, version := string(match[1]), string(match[2]), string(match[3])
	settings, _ := fs.ReadFile(image, "boot/config-"+release) // The banner then lacks the tools.
	if tools := compilerPattern.FindSubmatch(settings); tools != nil {
		linkerVersion, _ := strconv.Atoi(string(tools[2]))
		builder += fmt.Sprintf(" (%s, GNU ld (GNU Binutils for Debian) %d.%d)", tools[1], linkerVersion/10000, linkerVersion/100%100)
	}
	return &protocol.Kernel{Release: release, Version: version, Banner: fmt.Sprint("Linux version ", release, " ", builder, " ", version)}
}

// GetKernel returns the image's kernel, or nil if that is unknown.
func (l *Layout) GetKernel() *protocol.Kernel { return l.kernel }

// ListKernelFiles returns /proc/version for a sandbox that cannot have package procfiles.
func (l *Layout) ListKernelFiles() []control.File {
	if l.kernel == nil {
		return nil
	}
	return []control.File{newFile("version", 0o444, 0, l.kernel.Banner+"\n")}
}
