package visits

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// waitForTranscript returns the visitor's only session once its transcript has lastText.
func (v visitor) waitForTranscript(lastText string) (id, transcript string) {
	v.t.Helper()
	defer func() { v.t.Logf("the transcript starts:\n%.3000s", transcript) }()
	testenv.WaitUntil(v.t, "the transcript has "+lastText, func() bool {
		var session struct{ ID string }
		if err := json.Unmarshal(v.RunCLI(v.t, "sessions", "list", "--json", "--target", v.Address.String()), &session); err != nil {
			return false
		}
		id, transcript = session.ID, string(v.RunCLI(v.t, "sessions", "show", "--full", session.ID))
		return strings.Contains(transcript, lastText)
	})
	return id, transcript
}

func expectCounts(t testing.TB, text string, expectedCounts map[string]int) {
	t.Helper()
	for part, expected := range expectedCounts {
		if count := strings.Count(text, part); count != expected {
			t.Errorf("%q appears %d times, expected %d", part, count, expected)
		}
	}
}

func TestProgramsAndFilesAreRecorded(t *testing.T) {
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3, "postgres": 3}})
	t.Run("script that erases itself", func(t *testing.T) { testErasedScript(c.newVisitor(t, "ssh")) })
	t.Run("limits", func(t *testing.T) {
		v := c.newVisitor(t, "ssh")
		v.expectOnce(trigger+`; /bin/true $(seq 9999); truncate -s 17M /tmp/large; mkfifo /tmp/pipe; ln -s /etc/shadow /tmp/link
			sleep 3; for name in {1..2100}; do echo > /var/tmp/$name; done`, triggerReply)
		_, transcript := v.waitForTranscript("files were not recorded")
		expectCounts(t, transcript, map[string]int{
			"(truncated)": 1, "/tmp/large: 17825792 bytes, mode 0644, no content because the file is too large": 1, "wrote /tmp/link": 0, "* wrote ": 2000,
		})
	})
	t.Run("program of a database", func(t *testing.T) {
		v := c.newVisitor(t, "postgres")
		v.expectOnce("COPY (SELECT 42) TO PROGRAM 'tee /tmp/exported'", "")
		_, transcript := v.waitForTranscript("wrote /tmp/exported: 3 bytes")
		expectCounts(t, transcript, map[string]int{": tee /tmp/exported": 1, "* wrote": 1, "* ran": 2})
	})
	t.Run("replay on a second machine", func(t *testing.T) {
		v := c.newVisitor(t, "ssh")
		shell := v.openClient()
		shell.expectLine("chmod +x /root; echo first > /tmp/first; echo done", "done")
		v.waitForTranscript("wrote /tmp/first")
		var session struct{ Decoy string }
		testenv.RequireNoError(t, json.Unmarshal(v.RunCLI(t, "sessions", "list", "--json", "--target", v.Address.String()), &session))
		testenv.RequireNoError(t, c.Kill(strings.Replace(session.Decoy, "full", "full-host", 1)))
		shell.expectLine("cat /tmp/first | tee /tmp/second", "first")
		_, transcript := v.waitForTranscript("wrote /tmp/second")
		expectCounts(t, transcript, map[string]int{"ran /usr/bin/chmod": 1, "wrote /tmp/first": 1})
		expectCounts(t, string(v.RunCLI(t, "export", "cowrie")), map[string]int{`"destfile":"/tmp/first"`: 1})
	})
}

func testErasedScript(v visitor) {
	const script = "#!/bin/sh\nseq 200000 > /dev/shm/.data\nenv printf '%s' 'two words' \"$(printf '\\351\\033')\" > /dev/null\nrm /dev/shm/.data\necho erased > $0; rm $0\n"
	t, data := v.t, []byte{}
	for number := range 200_000 {
		data = fmt.Appendln(data, number+1)
	}
	expectEqual(t, runCommand(v.newSSHCommand("ssh", "target", "cd /tmp; cat > .run; chmod +x .run; ./.run --flag; sleep 2; echo > /etc/last"), script), "")
	id, transcript := v.waitForTranscript("wrote /etc/last")
	expectCounts(t, transcript, map[string]int{
		"ran /tmp/.run in /tmp: ./.run --flag": 1, "ran /usr/bin/seq in /tmp: seq 200000": 1, `ran /usr/bin/printf in /tmp: printf %s "two words"`: 1,
		"ld-linux": 0, "/etc/passwd": 0, "\x1b": 0,
	})
	directory, events := t.TempDir(), string(v.RunCLI(t, "export", "cowrie", "--target", v.Address.String()))
	v.RunCLI(t, "export", "files", "--output", directory)
	for _, expected := range []string{script, string(data)} {
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(expected)))
		content, err := os.ReadFile(filepath.Join(directory, hash))
		if err != nil || string(content) != expected {
			t.Errorf("the export of %.20q has %d bytes (error %v)", expected, len(content), err)
		}
		expectContains(t, string(v.RunCLI(t, "sessions", "list", "--file-hash", hash)), id)
		expectContains(t, events, `"shasum":"`+hash)
	}
	expectCounts(t, events, map[string]int{`"arguments":["seq","200000"]`: 1, `"destfile":"/dev/shm/.data"`: 1})
	expectContains(t, string(v.RunCLI(t, "sessions", "list", "--command", "/usr/bin/seq 200000")), id)
}
