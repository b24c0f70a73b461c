package cluster_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// shortenCertificate signs the certificate of name again, for one day.
func shortenCertificate(t *testing.T, directory, name string) {
	loadPair := func(name string) tls.Certificate {
		pair, err := tls.LoadX509KeyPair(pki.GetFiles(directory, name).Certificate, pki.GetFiles(directory, name).Key)
		testenv.RequireNoError(t, err)
		return pair
	}
	authority, template := loadPair(pki.AuthorityName), loadPair(name).Leaf
	template.NotAfter = time.Now().Add(24 * time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(pki.GetFiles(directory, name).Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644))
}

func TestHealthReportsExpiringNodesAndUnservedPorts(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	running := labtest.Start(t, lab.Options{ProxyCount: 1, CheapCounts: map[string]int{"modbus": 1, "s7comm": 1}})
	waitForHealth := func(isHealthy bool, expectedText string) {
		testenv.WaitUntil(t, "health prints "+expectedText, func() bool {
			output, err := exec.CommandContext(t.Context(), running.Binary, "health", "--dir", running.Directory).CombinedOutput()
			return (err == nil) == isHealthy && strings.Contains(string(output), expectedText)
		})
	}
	running.RunCLI(t, "drain", "modbus-1")
	waitForHealth(false, "no cheap modbus decoy")
	running.RunCLI(t, "drain", "modbus-1", "--undo")

	directory := filepath.Join(running.Directory, "pki")
	shortenCertificate(t, directory, "capture-1")
	testenv.RequireNoError(t, running.Restart("capture-1"))
	waitForHealth(true, "capture-1 is ready")
	testenv.RequireNoError(t, os.Remove(pki.GetFiles(directory, "capture-1").Certificate))
	waitForHealth(true, `"capture-1" expires`)
}
