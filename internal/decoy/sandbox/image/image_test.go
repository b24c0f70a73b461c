package image

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func FuzzFindAccount(f *testing.F) {
	f.Add(basePasswd)
	f.Add("admin:x:-1:0::/:\nother:x:1004:1::/:/bin/sh")
	f.Fuzz(func(t *testing.T, passwd string) {
		created, exists := FindAccount(passwd, "admin")
		if !exists && created.UID < firstUserID {
			t.Fatalf("new account has user id %d", created.UID)
		}
		passwd += fmt.Sprintf("\nadmin:x:%d:%d::%s:/bin/bash\n", created.UID, created.GID, created.Home)
		if found, exists := FindAccount(passwd, "admin"); !exists || found != created {
			t.Fatalf("found %+v, expected %+v", found, created)
		}
	})
}

func TestIndexRefusesAPathOutsideTheRoot(t *testing.T) {
	var archive bytes.Buffer
	if err := tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "../outside"}); err != nil {
		t.Fatal(err)
	}
	if _, err := buildIndex(bytes.NewReader(archive.Bytes())); err == nil || !strings.Contains(err.Error(), "leaves the root") {
		t.Errorf("buildIndex returned %v, expected a refusal", err)
	}
}

func TestExtractRestoresFilesWithHoles(t *testing.T) {
	t.Chdir(t.TempDir())
	hole := strings.Repeat("\x00", 3*holeSize+1)
	files := map[string]string{
		"empty": "", "zeros": hole, "leading": hole + "a", "trailing": "a" + hole, "inner": "a" + hole + "b" + hole + "c",
		strings.Repeat("long/", 60) + "dense": strings.Repeat("abc", 100_000),
	}
	archive, err := CreateMemoryFile("archive")
	if err != nil {
		t.Fatal(err)
	}
	b := &builder{writer: tar.NewWriter(archive), modTime: time.Unix(1e9, 0), directories: map[string]bool{}}
	for name, content := range files {
		b.addFile(name, 0o644, content)
	}
	if err := b.writer.Close(); err != nil {
		t.Fatal(err)
	}
	image, err := New(archive)
	if err != nil {
		t.Fatal(err)
	}
	defer image.Close()
	if err := Extract(int(image.Archive.Fd()), int(image.Index.Fd()), false, nil); err != nil {
		t.Fatal(err)
	}
	for name, expected := range files {
		if actual, err := os.ReadFile(name); err != nil || string(actual) != expected {
			t.Errorf("%s differs: %d bytes and error %v, expected %d bytes", name, len(actual), err, len(expected))
		}
	}
}
