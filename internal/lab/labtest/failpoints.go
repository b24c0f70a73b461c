package labtest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/testenv"
)

// Failpoints is an executable with failpoints, whose settings belong to one test.
// A name has the form NAME or NAME=KEY; see package failpoint.
type Failpoints struct {
	Binary string
	t      testing.TB
}

// BuildWithFailpoints is Build with the build tag failpoints. Code in replacements can
// call failpoint.IsSet, so that one executable serves for many deliberate defects.
func BuildWithFailpoints(t testing.TB, replacements ...Replacement) Failpoints {
	t.Helper()
	f := Failpoints{Binary: install(t, variant{command: "decoysplice", hasFailpoints: true, replacements: replacements}), t: t}
	testenv.RequireNoError(t, os.Mkdir(f.getPath(""), 0o755))
	return f
}

func (f Failpoints) getPath(name string) string {
	return filepath.Join(filepath.Dir(f.Binary), "failpoints", name)
}

// Set makes failpoint.IsSet true, and failpoint.Reach block until Clear.
func (f Failpoints) Set(name string) { f.SetText(name, "") }

// SetText sets the duration of failpoint.Reach or the pattern of failpoint.Trace.
func (f Failpoints) SetText(name, text string) {
	f.t.Helper()
	testenv.RequireNoError(f.t, atomicfile.Write(f.getPath(name), []byte(text), 0o644))
}

// Override sets the result of failpoint.Override.
func (f Failpoints) Override(name string, value int64) { f.SetText(name, fmt.Sprint(value)) }

// Clear undoes the other methods.
func (f Failpoints) Clear(name string) {
	f.t.Helper()
	testenv.RequireNoError(f.t, os.Remove(f.getPath(name)))
}
