package labtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
)

// Replacement is one edit of a deliberately broken build.
type Replacement struct {
	// File is relative to the module's root, and contains Old exactly once.
	File, Old, New string
}

// builds holds each executable of this process by its replacements. The files
// are unlinked, so none outlives the process.
var builds = struct {
	sync.Mutex
	files map[string]*os.File
}{files: map[string]*os.File{}}

// Build returns the path of a decoysplice executable that every user can run,
// valid until the test ends. Each set of replacements is compiled once.
func Build(t testing.TB, replacements ...Replacement) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "decoysplice-build-")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testenv.RequireNoError(t, os.Chmod(directory, 0o755))
	path := filepath.Join(directory, "decoysplice")

	builds.Lock()
	defer builds.Unlock()
	key := fmt.Sprintf("%q", replacements)
	if cached, ok := builds.files[key]; ok {
		// Another process writes the copy: a descriptor that is open for writing
		// here would leak into concurrent forks and make exec fail with ETXTBSY.
		runTool(t, "cp", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), cached.Fd()), path)
	} else {
		registerSources(t)
		runTool(t, "go", "build", "-buildvcs=false", "-overlay", WriteOverlay(t, replacements), "-o", path, "decoysplice/cmd/decoysplice")
		built, err := os.Open(path)
		testenv.RequireNoError(t, err)
		builds.files[key] = built
	}
	testenv.RequireNoError(t, os.Chmod(path, 0o755))
	return path
}

// registerSources lists the product's directories. The go command then discards
// the test's cached result when a file in them changes, imported or not.
func registerSources(t testing.TB) {
	root := filepath.Dir(runTool(t, "go", "env", "GOMOD"))
	for _, directory := range []string{"cmd", "internal"} {
		testenv.RequireNoError(t, filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ os.DirEntry, err error) error { return err }))
	}
}

// WriteOverlay returns the path of a file for the -overlay flag of the go command.
func WriteOverlay(t testing.TB, replacements []Replacement) string {
	t.Helper()
	root, directory := filepath.Dir(runTool(t, "go", "env", "GOMOD")), t.TempDir()
	overlay := map[string]string{}
	for index, replacement := range replacements {
		original := filepath.Join(root, replacement.File)
		content, err := os.ReadFile(cmp.Or(overlay[original], original))
		testenv.RequireNoError(t, err)
		if count := strings.Count(string(content), replacement.Old); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", replacement.File, replacement.Old, count)
		}
		overlay[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		testenv.RequireNoError(t, os.WriteFile(overlay[original], []byte(strings.Replace(string(content), replacement.Old, replacement.New, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	testenv.RequireNoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	testenv.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func runTool(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	command := exec.Command(name, arguments...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}
