package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAttachmentMistakesNameLineAndCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts.yaml")
	const source = "version: 1\nhosts:\n- name: internet\n  tier: real\n  services:\n    redis: {}\n"
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := LoadAttachment(path)
	for _, expected := range []string{`:3: name "internet"`, `:4: tier is "real"`, "has no command", `:6: unknown protocol "redis"`, `:6: service "redis" has no port`} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
	}
}
