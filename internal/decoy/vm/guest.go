package vm

import (
	"debug/elf"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cavaliergopher/cpio"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/sandbox/image"
)

// The contract with package vmguest.
const (
	// GuestCommand is the subcommand that runs as process 1.
	GuestCommand = "guest"
	// ModuleDirectory holds kernel modules, whose names give the order of loading.
	ModuleDirectory = "/modules"
	// SinkholeDirectory is a copy of the deployment's.
	SinkholeDirectory = "/sinkhole"
	// A guest prints BootMessage when process 1 starts, and ReadyMessage when it listens.
	BootMessage  = "guest: kernel is running"
	ReadyMessage = "guest: accepting connections"
)

const executablePath = "/proc/self/exe"

// formatKernelArguments tells a guest only what it needs, so no other host and no secret.
func formatKernelArguments(host config.DecoyHost) string {
	encoded, _ := json.Marshal(config.DecoyHost{ // every field can be encoded
		Name: host.Name, Address: host.Address, Port: host.Port, Real: host.Real, Decoys: host.Decoys, VM: &config.VM{Whole: host.IsSingleSlot()},
	})
	// A failed timer check, as on a busy hypervisor, would panic.
	return "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests -- " + GuestCommand + " " + base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeGuestSettings parses the argument of GuestCommand.
func DecodeGuestSettings(argument string) (host config.DecoyHost, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(argument)
	if err == nil {
		err = json.Unmarshal(encoded, &host)
	}
	if err != nil {
		return host, fmt.Errorf("decode the guest's settings %q: %w", argument, err)
	}
	return host, nil
}

func getHardwareAddress(host config.DecoyHost) net.HardwareAddr {
	return append([]byte{0x52, 0x54}, host.Address.AsSlice()...)
}

// writeInitrd writes the initial file system, whose process 1 is this executable.
// An agent and its guests therefore have the same version.
func writeInitrd(output io.Writer, boot image.Boot, sinkholeDirectory string) error {
	if err := checkExecutable(); err != nil {
		return err
	}
	archive := cpio.NewWriter(output)
	err := errors.Join(
		addFile(archive, "init", executablePath),
		archive.WriteHeader(&cpio.Header{Name: ModuleDirectory, Mode: cpio.TypeDir | 0o755}))
	for _, path := range boot.Modules {
		err = errors.Join(err, addFile(archive, filepath.Join(ModuleDirectory, filepath.Base(path)), path))
	}
	return errors.Join(err, addSinkholeFiles(archive, sinkholeDirectory), archive.Close())
}

// addSinkholeFiles copies directory, if it exists, to SinkholeDirectory.
func addSinkholeFiles(archive *cpio.Writer, directory string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, guestPath := filepath.Join(directory, name), filepath.Join(SinkholeDirectory, name)
		switch {
		case entry == nil || err == nil && entry.IsDir():
			return archive.WriteHeader(&cpio.Header{Name: guestPath, Mode: cpio.TypeDir | 0o755})
		case err != nil:
			return err
		case entry.Type() != fs.ModeSymlink:
			return addFile(archive, guestPath, sourcePath)
		}
		target, err := os.Readlink(sourcePath)
		err = errors.Join(err, archive.WriteHeader(&cpio.Header{Name: guestPath, Mode: cpio.TypeSymlink | 0o777, Size: int64(len(target))}))
		_, writeErr := io.WriteString(archive, target)
		return errors.Join(err, writeErr)
	})
}

func checkExecutable() error {
	if runtime.GOARCH != "amd64" {
		return fmt.Errorf("the architecture is %s, but the bundled guest needs amd64", runtime.GOARCH)
	}
	file, err := elf.Open(executablePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if slices.ContainsFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP }) {
		return errors.New("a guest needs a static executable: build decoysplice with make, or with CGO_ENABLED=0")
	}
	return nil
}

func addFile(archive *cpio.Writer, name, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	status, err := source.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&cpio.Header{Name: name, Mode: cpio.TypeReg | 0o755, Size: status.Size()}); err != nil {
		return err
	}
	_, err = io.Copy(archive, source)
	return err
}
