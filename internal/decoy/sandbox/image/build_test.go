package image

import (
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
)

// BenchmarkBuild downloads about 300 MB. Run it as another user for the rootless build.
func BenchmarkBuild(b *testing.B) {
	for b.Loop() {
		path := filepath.Join(b.TempDir(), defaultName)
		testenv.RequireNoError(b, buildArchive(b.Context(), path))
		layer, err := Cache{Directory: b.TempDir()}.PrepareBase(path)
		testenv.RequireNoError(b, err)
		_, err = os.Stat(filepath.Join(layer, "usr/sbin/mariadbd"))
		testenv.RequireNoError(b, err)
	}
}
