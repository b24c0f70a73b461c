package vm

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// learnFromSSHD runs "persona learn" beside the example's sshd, in namespaces of their
// own. Root's shells there source profile.
func learnFromSSHD(t *testing.T, profile string, flags ...string) string {
	testenv.RequireRoot(t)
	directory := t.TempDir()
	loadAttachment(t, directory, "")
	server, err := os.ReadFile(filepath.Join(directory, "sshd.sh"))
	testenv.RequireNoError(t, err)
	// The script covers /tmp, so the executable is passed as a descriptor.
	script := `exec 3<"$BINARY"; ip link set lo up; ` + strings.Replace(string(server), "exec /usr/sbin/sshd -D -e", "/usr/sbin/sshd", 1) + `
		echo "$PROFILE" | tee /root/.bashrc > /root/.profile
		until [ -e /run/sshd.pid ]; do sleep 0.1; done
		shift
		/proc/self/fd/3 persona learn --output /tmp/persona.yaml --timing-rounds 3 --key /run/key "$@" ssh://root@127.0.0.1:22`
	command := exec.Command("unshare", append([]string{"--net", "--mount", "--uts", "--pid", "--mount-proc", "--kill-child", "bash", "-c", script, "bash", "22"}, flags...)...)
	command.Dir, command.Env = directory, append(os.Environ(), "BINARY="+labtest.Build(t), "PROFILE="+profile)
	return getOutput(command, "")
}

func expectContains(t *testing.T, actual string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(actual, expected) {
			t.Errorf("output lacks %q:\n%s", expected, actual)
		}
	}
}

func TestLearnerNamesWhatAMachineLacks(t *testing.T) {
	t.Parallel()
	busybox := testenv.RequireProgram(t, "busybox")
	expectContains(t, learnFromSSHD(t, `exec `+busybox+` sh -c "find() { `+busybox+` find \"\$@\"; }; $BASH_EXECUTION_STRING"`), "bash as the login shell", "GNU find")
}

func TestLearnerReportsProgressAndAPromptThatNeverComes(t *testing.T) {
	t.Parallel()
	output := learnFromSSHD(t, `[ ! -t 0 ] || read -p "Press Enter to accept: "`, "--reply-timeout", "20s")
	expectContains(t, output, "ssh: recording", "did not end within 20s", "Press Enter to accept")
}

func TestLabExplainsAHostThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	for command, expected := range map[string][]string{
		"ip address flush eth0; sleep 1d": {"a bridged guest needs set_identity"},
		"sleep 1d":                        {"--start-timeout", "waiting for a listener", "10.201.0.14:22"},
	} {
		attachment := loadAttachment(t, t.TempDir(), `- {name: own-vm, tier: full, command: [sh, -c, "`+command+`"], services: {ssh: {port: 22, password: a}}}`)
		_, err := lab.Up(t.Context(), lab.Options{
			Directory: t.TempDir(), Binary: labtest.Build(t), CheapCounts: map[string]int{"ssh": 3}, Attachment: attachment, StartTimeout: 15 * time.Second,
		})
		if err == nil {
			t.Fatalf("the lab started with the command %q", command)
		}
		expectContains(t, err.Error(), expected...)
	}
}
