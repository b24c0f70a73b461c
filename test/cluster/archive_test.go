package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// listenInLab listens on the operator's address from which peer is reached.
func listenInLab(t *testing.T, running *labtest.Lab, peer config.Node) (listener net.Listener) {
	operator, err := running.OpenNamespace(lab.OperatorNamespace)
	testenv.RequireNoError(t, err)
	defer operator.Close()
	testenv.RequireNoError(t, namespace.Run(operator, func() error {
		route, err := net.Dial("udp", peer.Address.String())
		if err != nil {
			return err
		}
		defer route.Close()
		listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
		return err
	}))
	return listener
}

func TestSessionsShowReadsFromTheArchive(t *testing.T) {
	t.Parallel()
	running := startLab(t, lab.Options{ProxyCount: 1, CaptureCount: 2})
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	startLoad(t, running).stopped.Store(true)
	sessionID := regexp.MustCompile(`[0-9a-f]{32}`).FindString(string(running.RunCLI(t, "sessions", "list", "--json")))
	var expected []byte
	testenv.WaitUntil(t, "the session's end is logged", func() bool {
		expected = running.RunCLI(t, "sessions", "show", sessionID)
		return bytes.Contains(expected, []byte("* close"))
	})

	bucket := capturetest.StartBucket(t, listenInLab(t, running, deployment.Captures[0].Node)).Settings
	source := fmt.Sprintf("%sstorage:\n  archive: {endpoint: %q, bucket: %s, credentials_file: %q, local_retention: 1s}\n",
		deployment.Source, bucket.Endpoint, bucket.Bucket, bucket.CredentialsFile)
	testenv.RequireNoError(t, os.WriteFile(deployment.Path, []byte(source), 0o600))
	running.RunCLI(t, "config", "apply")
	testenv.RequireNoError(t, running.Kill("proxy-1"))
	var segments []string
	for _, node := range deployment.Captures {
		paths, _ := filepath.Glob(filepath.Join(node.Directory, "*.segment"))
		segments = append(segments, paths...)
		testenv.RequireNoError(t, running.Restart(node.Name)) // This seals them.
	}
	for _, path := range segments {
		testenv.WaitUntil(t, path+" is evicted", func() bool {
			_, err := os.Stat(path)
			return err != nil
		})
	}
	if actual := running.RunCLI(t, "sessions", "show", sessionID); len(segments) == 0 || !bytes.Equal(actual, expected) {
		t.Errorf("after the eviction of %d segments, the session is:\n%s\nexpected:\n%s", len(segments), actual, expected)
	}

	// The settings before the archive must not return, with which a node would omit its segments or expire them.
	keys, err := os.ReadFile(bucket.CredentialsFile)
	testenv.RequireNoError(t, errors.Join(err, os.Remove(bucket.CredentialsFile)))
	restartCaptures := func() {
		for _, node := range deployment.Captures {
			testenv.RequireNoError(t, running.Restart(node.Name))
		}
	}
	restartCaptures()
	for _, arguments := range [][]string{{"health", deployment.Captures[0].Name}, {"sessions", "list"}} {
		testenv.WaitUntil(t, fmt.Sprintf("%q fails because of the credentials", arguments), func() bool {
			output, err := exec.Command(running.Binary, append(arguments, "--dir", running.Directory)...).CombinedOutput()
			return err != nil && bytes.Contains(output, []byte("archive credentials"))
		})
	}
	testenv.RequireNoError(t, os.WriteFile(bucket.CredentialsFile, keys, 0o600))
	restartCaptures()
	running.RunCLI(t, "health", "--wait", "1m", deployment.Captures[0].Name, deployment.Captures[1].Name)
	if actual := running.RunCLI(t, "sessions", "show", sessionID); !bytes.Equal(actual, expected) {
		t.Errorf("with the corrected credentials, the session is:\n%s\nexpected:\n%s", actual, expected)
	}

	testenv.RequireNoError(t, os.WriteFile(deployment.Path, deployment.Source, 0o600))
	running.RunCLI(t, "config", "apply")
	testenv.WaitUntil(t, "health names the archive that was removed", func() bool {
		output, err := exec.Command(running.Binary, "health", "--dir", running.Directory).CombinedOutput()
		return err != nil && bytes.Contains(output, []byte("only in the archive"))
	})
}
