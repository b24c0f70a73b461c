package labtest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
)

// Replacement is one edit of a deliberately broken build.
type Replacement struct {
	// File is relative to the module's root, and contains Old exactly once.
	File, Old, New string
}

// LabCoreCount is what a lab reserves, unless its test has reserved more.
const LabCoreCount = 2

// variant is one build of a command.
type variant struct {
	command       string
	hasFailpoints bool
	replacements  []Replacement
}

// executables holds a func() (*os.File, error) for each variant that this process
// has used. An open file outlives its path, which a later build may replace.
var executables sync.Map

// Build waits until the machine has cores for a lab, and returns the path of a
// decoysplice executable that every user can run, valid until the test ends.
func Build(t testing.TB, replacements ...Replacement) string {
	t.Helper()
	return install(t, variant{command: "decoysplice", replacements: replacements})
}

// BuildBench is Build for decoybench.
func BuildBench(t testing.TB, replacements ...Replacement) string {
	t.Helper()
	return install(t, variant{command: "decoybench", replacements: replacements})
}

// install copies the executable of v to a new directory.
func install(t testing.TB, v variant) string {
	t.Helper()
	testenv.ReserveCores(t, LabCoreCount)
	overlayPath, outputDirectory := WriteOverlay(t, v.replacements), testenv.GetOutputDirectory(t)
	if len(v.replacements) > 0 {
		outputDirectory = t.TempDir()
	}
	open, _ := executables.LoadOrStore(fmt.Sprint(v), sync.OnceValues(func() (*os.File, error) { return v.compile(overlayPath, outputDirectory) }))
	executable, err := open.(func() (*os.File, error))()
	testenv.RequireNoError(t, err)

	directory, err := os.MkdirTemp("", "decoysplice-build-")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	path := filepath.Join(directory, v.command)
	// Another process writes the copy: a descriptor that is open for writing
	// here would leak into concurrent forks and make exec fail with ETXTBSY.
	if output, err := exec.Command("cp", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), executable.Fd()), path).CombinedOutput(); err != nil {
		t.Fatalf("copy %s: %v\n%s", v.command, err, output)
	}
	testenv.RequireNoError(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(path, 0o755)))
	return path
}

// compile does nothing if another process has left an up-to-date executable in outputDirectory.
func (v variant) compile(overlayPath, outputDirectory string) (*os.File, error) {
	path, tags := filepath.Join(outputDirectory, v.command), getInheritedTags()
	if v.hasFailpoints {
		path, tags = path+"-failpoints", tags+",failpoints"
	}
	lock, err := filelock.Acquire(path+".lock", unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer filelock.Release(lock)
	// The compiler uses every core, and the labs of other tests have timeouts.
	command := exec.Command("nice", "-n19", "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-w", "-tags="+tags, "-overlay", overlayPath, "-o", path, "decoysplice/cmd/"+v.command)
	command.Dir, command.Env = testenv.FindModuleRoot(), append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	if err := registerSources(); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// getInheritedTags returns the build tags of the running test, separated by commas.
func getInheritedTags() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "-tags" {
				return setting.Value
			}
		}
	}
	return ""
}

// registerSources lists the product's directories. The go command then discards
// the test's cached result when a file in them changes, imported or not.
func registerSources() (err error) {
	for _, directory := range []string{"cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(testenv.FindModuleRoot(), directory), func(_ string, _ os.DirEntry, err error) error { return err }))
	}
	return err
}

const failpointImport = `"decoysplice/internal/base/failpoint"`

var packageClause = regexp.MustCompile(`(?m)^package \w+`)

// WriteOverlay returns the path of a file for the -overlay flag of the go command.
func WriteOverlay(t testing.TB, replacements []Replacement) string {
	t.Helper()
	root, directory := testenv.FindModuleRoot(), t.TempDir()
	overlay := map[string]string{}
	for index, replacement := range replacements {
		original := filepath.Join(root, replacement.File)
		content, err := os.ReadFile(cmp.Or(overlay[original], original))
		testenv.RequireNoError(t, err)
		if count := strings.Count(string(content), replacement.Old); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", replacement.File, replacement.Old, count)
		}
		source := strings.Replace(string(content), replacement.Old, replacement.New, 1)
		if strings.Contains(replacement.New, "failpoint.") && !strings.Contains(source, failpointImport) {
			source = packageClause.ReplaceAllString(source, "$0; import "+failpointImport)
		}
		overlay[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		testenv.RequireNoError(t, os.WriteFile(overlay[original], []byte(source), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	testenv.RequireNoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	testenv.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}
