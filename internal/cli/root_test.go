package cli

import (
	"io"
	"strings"
	"testing"
)

func TestUsageErrorsNameTheirCause(t *testing.T) {
	t.Chdir(t.TempDir())
	for commandLine, expected := range map[string]string{
		"sessions lst":  `unknown command "lst"`,
		"lab stop":      `unknown command "stop"`,
		"export csv":    `unknown command "csv"`,
		"sessions list": "name a lab with --dir",
	} {
		root := NewRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields(commandLine))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v, expected an error with %q", commandLine, err, expected)
		}
	}
}
