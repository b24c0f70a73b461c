package console

import (
	"io/fs"
	"os/exec"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestBrowserCodePassesTheTypeCheck(t *testing.T) {
	if output, err := exec.Command(testenv.RequireProgram(t, "tsc"), "--project", ".").CombinedOutput(); err != nil {
		t.Fatalf("tsc: %v\n%s", err, output)
	}
}

func TestBrowserCodeNeverParsesStrings(t *testing.T) {
	parser := regexp.MustCompile(`innerHTML|outerHTML|insertAdjacentHTML|document\.write|DOMParser|srcdoc|\beval\(|new Function`)
	paths, _ := fs.Glob(embedded, "web/*.js")
	for _, path := range paths {
		if source, err := embedded.ReadFile(path); err != nil || parser.Match(source) {
			t.Errorf("%s uses %q; error %v", path, parser.Find(source), err)
		}
	}
}
