package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRulesTestPrintsOneVerdictPerPair(t *testing.T) {
	const pairs = `{"id": "a", "protocol": "ssh-exec", "input": "echo $$", "reply_a": "50\n", "reply_b": "61\n", "expected": "diverge"}
{"id": "b", "protocol": "ssh-exec", "input": "nproc", "reply_a": "50\n", "reply_b": "61\n", "expected": "match"}
{"id": "c", "protocol": "other", "encoding": "base64", "input": "", "reply_a": "AA==", "reply_b": "AQ=="}
`
	const expected = `{"id":"a","verdict":"match"}
{"id":"b","verdict":"diverge"}
{"id":"c","verdict":"diverge"}
`
	path := filepath.Join(t.TempDir(), "pairs.jsonl")
	if err := os.WriteFile(path, []byte(pairs), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	command := NewRootCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"rules", "test", path})
	if err := command.Execute(); err != nil || output.String() != expected {
		t.Errorf("the output is %q, expected %q (error %v)", output.String(), expected, err)
	}
}
