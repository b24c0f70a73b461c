package checker_test

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestGuaranteesNameExistingTests(t *testing.T) {
	repository := os.DirFS("../..")
	var sources []byte
	for _, directory := range []string{"internal", "test"} {
		err := fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			sources = append(sources, source...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := fs.ReadFile(repository, "docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
		if !bytes.Contains(sources, []byte("func "+name+"(")) {
			t.Errorf("docs/guarantees.md names %s, which does not exist", name)
		}
	}
}
