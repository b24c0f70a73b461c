package packaging_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func readProse(t *testing.T, manual fs.FS, name string) string {
	text, err := fs.ReadFile(manual, name)
	testenv.RequireNoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}

func listAnchors(prose string) (anchors []string) {
	for _, match := range heading.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestInstalledManualHasNoBrokenLink(t *testing.T) {
	root := t.TempDir()
	runProgram(t, "make", "-C", "../..", "install-manual", "DESTDIR="+root, "PREFIX=/usr")
	manual, linkCount := os.DirFS(root+"/usr/share/doc/decoysplice"), 0
	testenv.RequireNoError(t, fs.WalkDir(manual, ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" || strings.HasPrefix(page, "journal/") {
			return err
		}
		for _, link := range localLink.FindAllStringSubmatch(readProse(t, manual, page), -1) {
			linkCount++
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if _, err := fs.Stat(manual, target); err != nil {
				t.Errorf("%s links to %s, which is not installed", page, target)
			} else if anchor != "" && !slices.Contains(listAnchors(readProse(t, manual, target)), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
			}
		}
		return nil
	}))
	if linkCount == 0 {
		t.Error("the installed manual has no link")
	}
}
