package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"decoysplice/internal/base/testenv"
)

func createArchive(t *testing.T, omittedName string, extraHeaders ...*tar.Header) []byte {
	t.Helper()
	files := fstest.MapFS{
		"etc/passwd": {Data: []byte("root:x:0:0::/root:/bin/bash\n"), Mode: 0o644}, "etc/bash.bashrc": {}, "etc/hostname": {Data: []byte("builder\n")},
		"usr/bin/bash": {Data: make([]byte, 100_000)}, "usr/share/base-files/dot.bashrc": {}, "root/.ssh/id_rsa": {},
	}
	for _, name := range []string{"dev", "proc", "run", "sys", "var/log"} {
		files[name] = &fstest.MapFile{Mode: fs.ModeDir | 0o755}
	}
	for _, name := range []string{"etc", "usr", "usr/bin", "usr/share", "usr/share/base-files", "var"} {
		files[name] = files["dev"]
	}
	delete(files, omittedName)
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	testenv.RequireNoError(t, writer.AddFS(files))
	for _, header := range extraHeaders {
		testenv.RequireNoError(t, writer.WriteHeader(header))
	}
	testenv.RequireNoError(t, writer.Close())
	return archive.Bytes()
}

func prepareArchive(t *testing.T, cache Cache, archive []byte) (archivePath, layerPath string, err error) {
	t.Helper()
	archivePath = filepath.Join(t.TempDir(), "server.tar")
	testenv.RequireNoError(t, os.WriteFile(archivePath, archive, 0o644))
	layerPath, err = cache.PrepareBase(archivePath)
	return archivePath, layerPath, err
}

func TestOperatorsImageIsAdaptedOnce(t *testing.T) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(createArchive(t, ""))
	testenv.RequireNoError(t, compressor.Close())
	cache := Cache{Directory: t.TempDir()}
	archivePath, layerPath, err := prepareArchive(t, cache, compressed.Bytes())
	testenv.RequireNoError(t, err)
	for name, expected := range map[string]bool{"usr/bin/bash": true, "etc/resolv.conf": true, "etc/hostname": false, "root/.ssh/id_rsa": false} {
		if _, err := os.Stat(filepath.Join(layerPath, name)); (err == nil) != expected {
			t.Errorf("stat %s returned %v, expected existence %t", name, err, expected)
		}
	}
	marker := filepath.Join(layerPath, "marker")
	testenv.RequireNoError(t, os.WriteFile(marker, nil, 0o644))
	secondPath, err := cache.PrepareBase(archivePath)
	testenv.RequireNoError(t, err)
	_, err = os.Stat(filepath.Join(secondPath, "marker"))
	testenv.RequireNoError(t, err)
}

func TestUnusableImageIsRefusedAndLeavesNoLayer(t *testing.T) {
	outside, complete := t.TempDir(), createArchive(t, "")
	for expected, archive := range map[string][]byte{
		"invalid tar header":       bytes.Repeat([]byte("text\n"), 1000),
		"unexpected EOF":           complete[:len(complete)/2],
		"/etc/passwd is missing":   nil,
		"/usr/bin/bash is missing": createArchive(t, "usr/bin/bash"),
		"escapes": createArchive(t, "",
			&tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: outside}, &tar.Header{Typeflag: tar.TypeReg, Name: "link/file"}),
	} {
		cache := Cache{Directory: t.TempDir()}
		_, _, err := prepareArchive(t, cache, archive)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		for _, pattern := range []string{cache.Directory + "/layers/*/*", outside + "/*"} {
			if paths, _ := filepath.Glob(pattern); len(paths) > 0 {
				t.Errorf("after %q, %v exist", expected, paths)
			}
		}
	}
	t.Setenv(PathVariable, "/absent.tar")
	if _, err := Locate(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "/absent.tar") {
		t.Errorf("Locate returned %v, expected an error that names the file", err)
	}
}
