package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
)

func (a *analysis) checkAsciicast(t *testing.T) {
	testenv.RequireProgram(t, "asciinema")
	path := filepath.Join(t.TempDir(), "session.cast")
	a.RunCLI(t, "export", "asciicast", a.committedID, "--output", path)
	// The player needs a terminal, which script provides.
	player := exec.Command("env", "HOME="+t.TempDir(), "LC_ALL=C.UTF-8", "script", "-qec", "asciinema play -s 1000 "+path, os.DevNull)
	expectSubstrings(t, (&target{t: t}).run(player, nil), "uname -a", "stage two\r")
	expectSubstrings(t, string(readFile(t, path)), `"m","vote `, `"m","handoff committed`)
}

func (a *analysis) checkPcapng(t *testing.T) {
	tshark, packets := testenv.RequireProgram(t, "tshark"), a.RunCLI(t, "export", "pcapng")
	readPackets := func(arguments ...string) string {
		command := exec.Command(tshark, append([]string{"-n", "-r", "-", "-d", "tcp.port==22,echo", "-o", "tcp.check_checksum:TRUE"}, arguments...)...)
		command.Stdin = bytes.NewReader(packets)
		output, err := command.Output()
		if err != nil {
			t.Fatal(err)
		}
		return string(output)
	}
	// The last events of an open session have no packet to attach to but a duplicate ACK.
	expectEqual(t, readPackets("-Y", "(tcp.analysis.flags && !(tcp.analysis.duplicate_ack && frame.comment)) || _ws.malformed || tcp.checksum.status != 1"), "")
	expectSubstrings(t, readPackets("-T", "fields", "-e", "frame.comment"), "synthesized from session "+a.committedID, "handoff committed", "handoff aborted")
	expectSubstrings(t, readPackets("-q", "-z", "follow,tcp,ascii,0"), "uid=0(root)")
}

func (a *analysis) checkSTIX(t *testing.T) {
	testenv.Require(t, exec.Command("/usr/bin/python3", "-c", "import jsonschema").Run() == nil, "python3-jsonschema is not installed")
	bundle := a.RunCLI(t, "export", "stix")
	expectSubstrings(t, string(bundle), "[ipv4-addr:value = '", "[url:value = 'http://files.example.test/a.sh']", "[file:hashes.'SHA-256' = '"+a.digestsByMethod["scp"]+"']")
	for version, isValid := range map[string]bool{`"2.1"`: true, `"3.0"`: false} {
		validator := exec.Command("/usr/bin/python3", "testdata/stix/validate.py")
		validator.Stdin = strings.NewReader(strings.ReplaceAll(string(bundle), `"2.1"`, version))
		if output, err := validator.CombinedOutput(); (err == nil) != isValid {
			t.Errorf("validation with spec_version %s gives error %v: %s", version, err, output)
		}
	}
}

func (a *analysis) checkFiles(t *testing.T) {
	outputDirectory := t.TempDir()
	files := decodeLines[upload.File](t, a.RunCLI(t, "export", "files", "--output", outputDirectory))
	for method, digest := range a.digestsByMethod {
		if !slices.ContainsFunc(files, func(file upload.File) bool { return file.Method == method && file.SHA256 == digest && !file.Partial }) {
			t.Fatalf("no complete %s upload has SHA-256 %s: %+v", method, digest, files)
		}
		path := filepath.Join(outputDirectory, digest)
		expectEqual(t, fmt.Sprintf("%x", sha256.Sum256(readFile(t, path))), digest)
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o400 {
			t.Errorf("%s has mode %v, expected 0400; error %v", path, info.Mode(), err)
		}
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) != len(files) {
		t.Errorf("the directory has %d entries for %d files", len(entries), len(files))
	}
}

func (a *analysis) checkCowrieFollower(t *testing.T) {
	run, path := a.takeTarget(t, "ssh").openExecSession(), filepath.Join(t.TempDir(), "cowrie.json")
	for index := range 3 {
		follower, _ := a.startCLI(t, "export", "cowrie", "--follow", "--output", path)
		run(fmt.Sprint("echo followed-", index))
		testenv.WaitUntil(t, "the follower has the command", func() bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, fmt.Append(nil, "followed-", index))
		})
		_ = follower.Process.Kill()
		_ = follower.Wait()
		run(fmt.Sprint("echo missed-", index))
	}
	// A line that the log gains in between, such as a late close, can only be in followed.
	whole := string(a.RunCLI(t, "export", "cowrie"))
	a.RunCLI(t, "export", "cowrie", "--output", path)
	followed := string(readFile(t, path))
	for line := range strings.Lines(whole) {
		if count := strings.Count(followed, line); count != strings.Count(whole, line) {
			t.Errorf("the follower wrote %d copies of %s", count, line)
		}
	}
	expectSubstrings(t, followed, "cowrie.session.connect", "cowrie.client.version", "cowrie.client.kex", "cowrie.login.failed", "cowrie.login.success",
		"cowrie.command.input", "cowrie.session.file_upload", "cowrie.session.closed", "decoysplice.vote", "decoysplice.commit", "decoysplice.handoff_abort", "decoysplice.egress")
	for _, fields := range decodeLines[map[string]any](t, []byte(followed)) {
		for _, key := range []string{"eventid", "timestamp", "session", "sensor", "message", "src_ip", "dst_port", "protocol"} {
			if fields[key] == nil && fields["eventid"] != "decoysplice.egress" {
				t.Errorf("%s is missing from %v", key, fields)
			}
		}
	}
}
