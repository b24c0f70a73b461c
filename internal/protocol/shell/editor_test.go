package shell

import "testing"

// editorCases maps keys to the last line that they submit.
var editorCases = map[string]string{
	"ls -l\r":                        "ls -l",
	"lé\x7fs\n":                      "ls",
	"get x\x01w\x05y\r":              "wget xy",
	"ac\x1b[Db\x1b[3~\r":             "ab",
	"junk\x15id\r":                   "id",
	"a/b c/d \x17\x01\x19\r":         "c/d a/b ",
	"one two\x1bb\x0bthree\r":        "one three",
	"a/b\x1b\x7fc\r":                 "a/c",
	"junk\x03id\r":                   "id",
	"one\rtwo\rtwo\r\x1b[A\x1bOA\r":  "two",
	"one\r two\r\x10\r":              " two",
	"one\rdraft\x10\x0e\r":           "draft",
	"\x1b[200~a\rb\x1b[201~\r":       "a\nb",
	"\x1b[200~\x1b[2\x1b\x1b[201~\r": "\x1b[2\x1b",
	"\x16\x01\r":                     "\x01",
	"id\x1b\r":                       "id",
}

func TestLineEditor(t *testing.T) {
	for keys, expected := range editorCases {
		var editor LineEditor
		var line string
		for _, key := range []byte(keys) {
			line, _ = editor.Feed(key)
		}
		if line != expected {
			t.Errorf("keys %q submitted %q, expected %q", keys, line, expected)
		}
	}
}

func FuzzLineEditor(f *testing.F) {
	for keys := range editorCases {
		f.Add([]byte(keys))
	}
	f.Fuzz(func(t *testing.T, keys []byte) {
		var editor LineEditor
		for _, key := range keys {
			editor.Feed(key)
			if len(editor.Line) > MaxLineSize || editor.Cursor > len(editor.Line) || editor.HistorySize > MaxHistorySize {
				t.Fatalf("line of %d bytes, cursor %d, history of %d bytes", len(editor.Line), editor.Cursor, editor.HistorySize)
			}
		}
	})
}
