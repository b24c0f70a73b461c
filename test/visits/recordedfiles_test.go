package visits

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestViewsOmitNoRecords(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	runChecks(t, lab.Options{}, map[string]map[string]func(visitor){"ssh": {
		"restored content": checkTranscriptHasRestoredContent, "cheap session": checkExportHasFilesOfCheapSession, "age": checkCheckpointRefusesMovedBound,
		"download": checkDownloadHasItsURL, "upload names": checkUploadsAreNamedAfterTheirFiles,
	}})
}

func (v visitor) waitForExportedText(text string, expectedCount int) {
	testenv.WaitUntil(v.t, "the log has "+text, func() bool {
		return strings.Count(string(v.RunCLI(v.t, "export", "cowrie", "--target", v.Address.String())), text) >= expectedCount
	})
}

func checkTranscriptHasRestoredContent(v visitor) {
	shell := v.openClient()
	shell.expectLine(trigger, triggerReply)
	reportCounts := map[string]int{}
	for _, content := range []string{"first", "second", "first"} {
		shell.expectLine("printf "+content+" > /tmp/state; echo written", "written")
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
		reportCounts[hash]++
		v.waitForExportedText(`"shasum":"`+hash, reportCounts[hash])
	}
	_, transcript := v.waitForTranscript("wrote /tmp/state")
	expectCounts(v.t, transcript, reportCounts)
}

func checkExportHasFilesOfCheapSession(v visitor) {
	v.expectOnce("echo content > /tmp/cheap", "")
	v.waitForExportedText(fmt.Sprintf(`"shasum":"%x`, sha256.Sum256([]byte("content\n"))), 1)
	expectContains(v.t, string(v.RunCLI(v.t, "export", "files", "--tier", "cheap", "--target", v.Address.String(), "--output", v.t.TempDir())), `"name":"/tmp/cheap"`)
}

func checkDownloadHasItsURL(v visitor) {
	v.expectOnce("wget -q http://192.0.2.8/a", "")
	v.waitForExportedText(`"url":"http://192.0.2.8/a"`, 1)
	runCommand(v.newSSHCommand("ssh", "-o", "SetEnv=LANG=C", "-tt", "target", "true"), "")
	v.waitForExportedText(`"eventid":"cowrie.client.size"`, 1)
	v.waitForExportedText(`"value":"C"`, 1)
}

func checkUploadsAreNamedAfterTheirFiles(v visitor) {
	source := filepath.Join(v.t.TempDir(), "a.txt")
	testenv.RequireNoError(v.t, os.WriteFile(source, []byte("by scp\n"), 0o600))
	runCommand(v.newSSHCommand("scp", "-O", source, "target:/tmp/b.txt"), "")
	v.waitForExportedText(`"filename":"/tmp/b.txt"`, 1)
	runCommand(v.newSSHCommand("ssh", "target", "hostname > /dev/null; cat > /tmp/payload"), "on stdin\n")
	v.waitForExportedText(`"filename":"/tmp/payload"`, 1)
}

func checkCheckpointRefusesMovedBound(v visitor) {
	for until, canResume := range map[string]bool{"1h": false, "2027-01-08": true} {
		arguments := []string{"export", "cowrie", "--until", until, "--output", filepath.Join(v.t.TempDir(), "cowrie.json")}
		v.RunCLI(v.t, arguments...)
		output, err := exec.Command(v.Binary, append(arguments, "--dir", v.Directory)...).CombinedOutput()
		if (err == nil) != canResume || strings.Contains(string(output), "has the filters") == canResume {
			v.t.Errorf("the second export with --until %s has the error %v and the output %q", until, err, output)
		}
	}
}
