package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
)

func TestEventFileResumesAfterACrashAndARotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.json")
	appendLine := func(file *EventFile, line string) error {
		return file.AppendPage([]byte(line), index.Position{FilePosition: file.GetPosition().FilePosition + 1})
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
		_, err = io.WriteString(file.file, "unsaved")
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

func TestRotationAfterACrashKeepsNoUnsavedEvent(t *testing.T) {
	const line = `{"eventid":"cowrie.session.connect"}` + "\n"
	for _, rotatedName := range []string{"events.json.1", "old/events.json"} {
		t.Chdir(t.TempDir())
		file, err := OpenEventFile("events.json")
		testenv.RequireNoError(t, err)
		writeLine := func() error { _, err := io.WriteString(file.file, line); return err }
		testenv.RequireNoError(t, errors.Join(file.AppendPage([]byte(line), index.Position{}), writeLine(), file.Close(), os.Mkdir("old", 0o700), os.Rename("events.json", rotatedName)))
		file, err = OpenEventFile("events.json")
		testenv.RequireNoError(t, err)
		if content, err := os.ReadFile(rotatedName); errors.Join(err, file.Close()) != nil || string(content) != line {
			t.Errorf("%s has %q, expected one line; error %v", rotatedName, content, err)
		}
	}
}

func TestIdleFileFollowsARotationAndKeepsItsFilter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.json")
	file, err := OpenEventFile(path)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, errors.Join(file.BindFilter("port=22"), os.Remove(path), file.FollowRotation()))
	testenv.RequireNoError(t, errors.Join(file.AppendPage([]byte("line"), index.Position{}), file.Close()))
	if content, err := os.ReadFile(path); string(content) != "line" {
		t.Errorf("the new file has %q; error %v", content, err)
	}
	file, err = OpenEventFile(path)
	testenv.RequireNoError(t, err)
	defer file.Close()
	if file.BindFilter("") == nil || file.BindFilter("port=22") != nil {
		t.Error("expected only the checkpoint's filter to be accepted")
	}
}
