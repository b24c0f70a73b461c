package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/cluster/config"
)

func TestInitComputesHostKeysOnRequest(t *testing.T) {
	directory := t.TempDir()
	source := bytes.Replace(config.ExampleFile, []byte("203.0.113.0/28"), []byte("203.0.113.0/31"), 1)
	if err := os.WriteFile(filepath.Join(directory, config.FileName), source, 0o600); err != nil {
		t.Fatal(err)
	}
	command := NewRootCommand()
	command.SetOut(io.Discard)
	command.SetArgs([]string{"init", directory, "--host-keys"})
	if err := command.Execute(); err != nil {
		t.Fatal(err)
	}
	// Each of two addresses has an SSH and a TLS key of two primes.
	if primes, err := os.ReadDir(filepath.Join(directory, "identities", "primes")); len(primes) != 8 {
		t.Errorf("%d primes are stored, expected 8 (error %v)", len(primes), err)
	}
}
