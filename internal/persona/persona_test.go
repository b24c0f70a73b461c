package persona

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/base/testenv"
)

func TestLoadReturnsWhatSaveWrote(t *testing.T) {
	saved := &Persona{
		Version: Version, Name: "web", Hostname: "vm", BootTime: time.Unix(1700000000, 0).UTC(), Accounts: []Account{{Protocol: "ssh", User: "root", Password: "123"}, {Protocol: "mysql", User: "root"}},
		Services: map[string]map[string]string{"ssh": {
			"indented": "  a\n\tb \n\n", "control": "\x1b[0m\r\n", "binary": "\xff\x00", "empty": "", "tab": "\ta\n", "newline": "\n",
		}},
		Latencies: map[string]map[string]Samples{"ssh": {"exec +fork": {1, 20}}},
	}
	path := filepath.Join(t.TempDir(), "web.yaml")
	testenv.RequireNoError(t, saved.Save(path))
	loaded, err := Load(path)
	testenv.RequireNoError(t, err)
	if diff := cmp.Diff(saved, loaded); diff != "" {
		t.Error(diff)
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	for file, expected := range map[string]string{
		"version: 1\naccounts:\n- {protocol: ssh, user: a, password: null}":       "web.yaml:3: the password",
		"version: 1\naccounts:\n- protocol: ssh\n  user: a\n  password: #1qaz":    "web.yaml:5: the password",
		"version: 1\naccounts:\n- protocol: ssh\n  user: a\n  password: !QAZ2wsx": "web.yaml:5: ",
		"version: 1\naccounts:\n- protocol: ssh\n  user: a\n  password: !":        "web.yaml:5: ",
		"version: 3":                                     "version is 3, expected 1 to 2",
		"version: 1\nlogins: []":                         "web.yaml:2",
		"version: 1\naccounts: [{user: root}]":           "accounts[0]",
		"version: 1\nlatencies_us: {ssh: {login: [-5]}}": "latencies_us.ssh.login",
	} {
		if _, err := Parse("web.yaml", []byte(file)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected one with %q", file, err, expected)
		}
	}
}
