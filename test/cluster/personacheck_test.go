package cluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestPersonaMistakesAreRejected(t *testing.T) {
	t.Parallel()
	running := labtest.Start(t, lab.Options{})
	running.RunCLI(t, "config", "check")
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	path := deployment.Personas[deployment.Services[0].Persona]
	learned := string(readFile(t, path))
	for _, mistake := range []struct{ old, new, expected string }{
		{"\n  ssh:\n", "\n  ssh:\n    max_auth_tries: many\n", `max_auth_tries is "many"`},
		{"\n  ssh:\n", "\n  ssh:\n    max_auth_try: '3'\n", `unknown key "max_auth_try"`},
		{"\n  ssh:\n", "\n  ssh:\n    authorized_keys.root: ssh-ed25519 AAAA\n", "expected a public key"},
		{"protocol: ssh", "protocol: SSH", `unknown protocol "SSH"`},
		{"\n  mysql:\n", "\n  mariadb:\n", `unknown protocol "mariadb"`},
		{"\n  mysql:\n", "\n  mysql:\n    tls: 'no'\n", `tls is "no"`},
		{"\n  postgres:\n", "\n  postgres:\n    authentication: trust\n", `authentication is "trust"`},
		{"\n  smtp:\n", "\n  smtp:\n    banner: hello\n", "no reply code"},
		{"\n  modbus:\n", "\n  modbus:\n    reply.00: zz\n", `"reply.00"`},
		{"\n  s7comm:\n", "\n  s7comm:\n    rack: '00'\n", `unknown key "rack"`},
	} {
		testenv.RequireNoError(t, os.WriteFile(path, []byte(strings.Replace(learned, mistake.old, mistake.new, 1)), 0o644))
		for _, subcommand := range []string{"check", "apply"} {
			output, err := exec.Command(running.Binary, "config", subcommand, "--dir", running.Directory).CombinedOutput()
			if err == nil || !strings.Contains(string(output), mistake.expected) || !strings.Contains(string(output), filepath.Base(path)+":") {
				t.Errorf("config %s with %q gives %v and %q, expected the file name and %q", subcommand, mistake.new, err, output, mistake.expected)
			}
		}
	}
}
