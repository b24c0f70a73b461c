package cluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/persona"
)

func TestProxyWithAnotherIdentitySecretIsNotReady(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	running := labtest.Start(t, lab.Options{ProxyCount: 3, CheapCounts: map[string]int{"modbus": 1}})
	waitForOutput := func(command, pattern string) {
		testenv.WaitUntil(t, command+" prints "+pattern, func() bool {
			output, _ := exec.CommandContext(t.Context(), running.Binary, command, "--dir", running.Directory).CombinedOutput()
			return regexp.MustCompile(pattern).Match(output)
		})
	}
	directory := filepath.Join(running.Directory, "identities")
	path := filepath.Join(directory, persona.SecretFileName)
	testenv.RequireNoError(t, os.Rename(path, path+".original"))
	_, err := persona.OpenIdentities(directory)
	testenv.RequireNoError(t, errors.Join(err, running.Restart("proxy-1")))
	waitForOutput("health", `(?s)proxy-2 is ready.*proxy-3 is ready.*"proxy-1".*the identity secret differs from that of proxy-[23]`)
	waitForOutput("flows", `proxy-1 .* 0.0% .* unready`)

	testenv.RequireNoError(t, errors.Join(os.Rename(path+".original", path), running.Restart("proxy-1")))
	running.RunCLI(t, "health", "--wait", "1m")
}
