package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/analysis/index"
)

func TestEventFileResumesAfterACrashAndARotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.json")
	appendLine := func(file *EventFile, line string) error {
		_, err := io.WriteString(file, line)
		return errors.Join(err, file.SaveCheckpoint(index.Position{FilePosition: file.GetPosition().FilePosition + 1}))
	}
	for expectedPosition, step := range []func(*EventFile) error{
		func(file *EventFile) error { return appendLine(file, "1\n") },
		func(file *EventFile) error { return errors.Join(os.Rename(path, path+".1"), appendLine(file, "2\n")) },
		func(file *EventFile) error { return appendLine(file, "3\n") },
	} {
		file, err := OpenEventFile(path)
		if err != nil || file.GetPosition().FilePosition != int64(expectedPosition) {
			t.Fatalf("opened %+v, expected position %d; error %v", file, expectedPosition, err)
		}
		if _, err := OpenEventFile(path); err == nil {
			t.Fatal("a second writer opened the file")
		}
		stepErr := step(file)
		_, err = io.WriteString(file, "unsaved")
		if err := errors.Join(stepErr, err, file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	for suffix, expected := range map[string]string{".1": "1\n2\n", "": "3\nunsaved"} {
		if content, err := os.ReadFile(path + suffix); string(content) != expected {
			t.Errorf("file %q has %q, expected %q; error %v", suffix, content, expected, err)
		}
	}
}
