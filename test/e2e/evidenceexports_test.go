package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func (a *analysis) checkMailAttachment(t *testing.T) {
	g, path, content, outputDirectory := a.takeTarget(t, "smtp"), filepath.Join(t.TempDir(), "invoice.bin"), make([]byte, 300_001), t.TempDir()
	rand.Read(content)
	testenv.RequireNoError(t, os.WriteFile(path, content, 0o644))
	g.runClient("", "swaks", "--silent", "--server", g.Address.String(), "--helo", "client.example.test", "--from", "a@example.test", "--to", "b@example.test", "--attach", "@"+path)
	hash := fmt.Sprintf("%x", sha256.Sum256(content))
	id := g.waitForClosedSession("--file-hash", hash)
	expectSubstrings(t, string(g.RunCLI(t, "export", "files", id, "--output", outputDirectory)), `"method":"attachment","name":"invoice.bin"`, `"method":"mail"`)
	if !bytes.Equal(readFile(t, filepath.Join(outputDirectory, hash)), content) {
		t.Error("the saved attachment differs from the sent one")
	}
}

func (a *analysis) checkForwardedData(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	g.run(g.newSSHCommand("ssh", "-W", "files.example.test:80", "target"), strings.NewReader("GET /a HTTP/1.0\r\n\r\n"))
	g.waitForClosedSession()
	events := string(g.RunCLI(t, "export", "cowrie", "--target", g.Address.String()))
	expectCount(t, events, `"data":"GET /a HTTP/1.0\r\n\r\n","dst_ip":"files.example.test","dst_port":80,"eventid":"cowrie.direct-tcpip.data"`, 1)
}
