package labtest

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/lab"
)

// startWithSharedPersona is lab.Up, except that only the first lab with the same build, slot image
// and protocols learns the persona. A lab with guests or attached hosts always learns its own.
func startWithSharedPersona(t testing.TB, options lab.Options) (*lab.Lab, error) {
	if len(options.Attachment.Hosts)+options.VMCount+options.WholeVMCount > 0 {
		return lab.Up(t.Context(), options)
	}
	sharedPath := filepath.Join(testenv.GetOutputDirectory(t, "personas"), computePersonaKey(t, options)+".yaml")
	labPath := filepath.Join(options.Directory, lab.PersonaFileName)
	lock, err := filelock.Acquire(sharedPath+".lock", unix.LOCK_EX)
	testenv.RequireNoError(t, err)
	content, err := os.ReadFile(sharedPath)
	if err == nil {
		filelock.Release(lock)
		testenv.RequireNoError(t, lab.Generate(t.Context(), options))
		testenv.RequireNoError(t, os.WriteFile(labPath, content, 0o644))
		return lab.Start(t.Context(), options)
	}

	defer filelock.Release(lock)
	running, err := lab.Up(t.Context(), options)
	if err != nil {
		return nil, err
	}
	if content, err = os.ReadFile(labPath); err == nil {
		err = atomicfile.Write(sharedPath, content, 0o644)
	}
	if err != nil {
		t.Errorf("share the persona: %v", err)
	}
	return running, nil
}

func computePersonaKey(t testing.TB, options lab.Options) string {
	imagePath, err := image.Locate(t.Context(), "")
	testenv.RequireNoError(t, err)
	imageInfo, err := os.Stat(imagePath)
	testenv.RequireNoError(t, err)
	// A persona also has facts of the host, such as its kernel and processors.
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	testenv.RequireNoError(t, err)
	executable, err := os.Open(options.Binary)
	testenv.RequireNoError(t, err)
	defer executable.Close()

	digest := sha256.New()
	_, err = io.Copy(digest, executable)
	testenv.RequireNoError(t, err)
	fmt.Fprintln(digest, imagePath, imageInfo.ModTime().UnixNano(), string(bootID), runtime.NumCPU(), os.Geteuid(), options.Real, options.Variety, options.AllServices, options.ListDecoyProtocols())
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}
