package export

import (
	"errors"
	"os"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
)

func TestInterruptedPageIsCompletedWithoutARepeatedLine(t *testing.T) {
	const path = "events.json"
	for name, current := range map[string]struct {
		change   func() error
		expected string
	}{
		"unchanged":             {func() error { return nil }, "1\n2\n3\n"},
		"moved or compressed":   {func() error { return os.Rename(path, t.TempDir()+"/moved") }, ""},
		"power loss":            {func() error { return os.Truncate(path, 2) }, "1\n2\n3\n"},
		"power loss with zeros": {func() error { return errors.Join(os.Truncate(path, 5), os.Truncate(path, 6)) }, "1\n2\n3\n"},
		"renamed in a line":     {func() error { return errors.Join(os.Truncate(path, 5), os.Rename(path, path+".1")) }, "3\n"},
	} {
		t.Chdir(t.TempDir())
		file, err := OpenEventFile(path)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, errors.Join(file.AppendPage([]byte("1\n"), index.Position{}), file.writeLines([]byte("2\n3\n"), index.Position{FilePosition: 3}), file.Close(), current.change()))
		for range 2 {
			file, err = OpenEventFile(path)
			testenv.RequireNoError(t, err)
			if content, err := os.ReadFile(path); errors.Join(err, file.Close()) != nil || string(content) != current.expected || file.GetPosition().FilePosition != 3 {
				t.Errorf("%s: the file has %q at position %d, expected %q at 3; error %v", name, content, file.GetPosition().FilePosition, current.expected, err)
			}
		}
	}
}
