package cli

import (
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestUsageErrorsNameTheirCause(t *testing.T) {
	t.Chdir(t.TempDir())
	for commandLine, expected := range map[string]string{
		"sessions lst":  `unknown command "lst"`,
		"lab stop":      `unknown command "stop"`,
		"export csv":    `unknown command "csv"`,
		"sessions show": "Usage: decoysplice sessions show ID",
		"status --jsn":  "decoysplice status --help",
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

func TestFatalErrorOfANodeIsAnEntryOfItsJSONLog(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	var output strings.Builder
	root := NewRootCommand()
	root.SetErr(&output)
	root.SetArgs([]string{"proxy", "--name", "proxy-1", "--log-format", "json", "--config", t.TempDir() + "/absent.yaml"})
	ReportError(root.ExecuteC())
	var entry struct{ Node, Error string }
	if err := json.Unmarshal([]byte(output.String()), &entry); err != nil || entry.Node != "proxy-1" || !strings.Contains(entry.Error, "absent.yaml") {
		t.Errorf("the log is %q, expected a JSON entry with the node and the error", output.String())
	}
}
