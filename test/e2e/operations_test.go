package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// startReceiver serves handler on the loopback of the namespace in which commands run, until the test ends.
func (a *analysis) startReceiver(t *testing.T, handler http.Handler) *httptest.Server {
	testenv.RequireRoot(t)
	operator, err := a.OpenNamespace(lab.OperatorNamespace)
	testenv.RequireNoError(t, err)
	defer operator.Close()
	receiver := httptest.NewUnstartedServer(handler)
	receiver.Listener.Close()
	testenv.RequireNoError(t, namespace.Run(operator, func() (err error) {
		receiver.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	}))
	receiver.Start()
	t.Cleanup(receiver.Close)
	return receiver
}

func (a *analysis) checkWebhook(t *testing.T) {
	var mutex sync.Mutex
	var accepted string
	var requestCount int
	receiver := a.startReceiver(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the test.
		mutex.Lock()
		defer mutex.Unlock()
		requestCount++
		if requestCount == 1 {
			response.WriteHeader(http.StatusTooManyRequests)
			return
		}
		accepted += string(body)
	}))
	readAccepted := func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return accepted
	}

	g, urlPath, checkpointPath := a.takeTarget(t, "ssh"), filepath.Join(t.TempDir(), "url"), filepath.Join(t.TempDir(), "checkpoint")
	testenv.RequireNoError(t, os.WriteFile(urlPath, []byte(receiver.URL+"/secret-path\r\n"), 0o600))
	arguments := []string{"export", "webhook", "--url-file", urlPath, "--checkpoint", checkpointPath, "--target", g.Address.String(), "--index", t.TempDir()}
	sender, readOutput := a.startCLI(t, arguments...)
	testenv.WaitUntil(t, "the sender has started", func() bool { return strings.Contains(readOutput(), "Following") })
	run := g.openExecSession()
	run("curl -s http://files.example.test/first # <!channel> @all")
	testenv.WaitUntil(t, "the escalation is delivered", func() bool {
		return strings.Contains(readAccepted(), `"escalation"`) && strings.Contains(string(readFile(t, checkpointPath)), `"url_hashes":[`)
	})
	testenv.RequireNoError(t, errors.Join(sender.Process.Signal(os.Interrupt), sender.Wait()))
	expectCount(t, readOutput(), "secret-path", 0)

	run("curl -s http://files.example.test/first http://files.example.test/second")
	a.startCLI(t, arguments...)
	testenv.WaitUntil(t, "the URL from the outage is delivered", func() bool { return strings.Contains(readAccepted(), `"url":"http://files.example.test/second"`) })
	expectCount(t, readAccepted(), `"url":"http://files.example.test/first"`, 1)
	for _, request := range decodeLines[struct{ Text string }](t, []byte(readAccepted())) {
		if !strings.Contains(request.Text, "files[.]example[.]test") || regexp.MustCompile(`<|@all|http://`).MatchString(request.Text) {
			t.Errorf("the text %q is not defanged", request.Text)
		}
	}
}

func (a *analysis) checkRevocation(t *testing.T) {
	deployment, err := a.LoadDeployment()
	testenv.RequireNoError(t, err)
	// copyCredentials returns a function that reports whether a command succeeds with today's certificates.
	copyCredentials := func() func(arguments ...string) bool {
		directory := t.TempDir()
		path := filepath.Join(directory, config.FileName)
		testenv.RequireNoError(t, errors.Join(os.CopyFS(filepath.Join(directory, "pki"), os.DirFS(deployment.PKIDirectory)), os.WriteFile(path, deployment.Source, 0o644)))
		return func(arguments ...string) bool {
			return a.Command(lab.OperatorNamespace, slices.Concat([]string{a.Binary}, arguments, []string{"--config", path})...).Run() == nil
		}
	}
	expectAccess := func(runCommand func(...string) bool, expected bool) {
		t.Helper()
		for _, node := range []string{"controller-1", "switch-1", "proxy-1", "capture-1", "agent-1"} {
			testenv.WaitUntil(t, fmt.Sprintf("access to %s is %t", node, expected), func() bool { return runCommand("metrics", node) == expected })
		}
	}
	runAsThief := copyCredentials()
	expectAccess(runAsThief, true)
	testenv.RequireNoError(t, os.Remove(pki.GetFiles(deployment.PKIDirectory, config.OperatorName).Certificate))
	(&target{t: t}).run(exec.Command(a.Binary, "init", a.Directory), nil)
	a.RunCLI(t, "config", "apply")
	expectAccess(runAsThief, false)

	runAsThief = copyCredentials()
	expectAccess(runAsThief, true)
	a.RunCLI(t, "certificates", "revoke", "operator")
	expectAccess(runAsThief, false)
	if runAsThief("capture", "status") {
		t.Error("the revoked certificate reads the capture nodes")
	}
	expectSubstrings(t, string(a.RunCLI(t, "certificates", "list")), "authority", "operator", "proxy-1")
	expectSubstrings(t, string(a.RunCLI(t, "metrics", "proxy-1")), "decoysplice_authority_expiry_timestamp_seconds 2", `user_certificate_expiry_timestamp_seconds{user="operator"}`)
	expectSubstrings(t, a.tryCLI("certificates", "revoke", "operatr"), "is no user or node")
}

// checkOverviewOfOutage leaves the lab without decoy hosts.
func (a *analysis) checkOverviewOfOutage(t *testing.T) {
	deployment, err := a.LoadDeployment()
	testenv.RequireNoError(t, err)
	files, tokenPath := pki.GetFiles(t.TempDir(), "console"), filepath.Join(t.TempDir(), "token")
	g := a.takeTarget(t, "ssh")
	g.run(exec.Command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=console", "-keyout", files.Key, "-out", files.Certificate), nil)
	testenv.RequireNoError(t, os.WriteFile(tokenPath, []byte("\ufeff"+consoleToken+"\r\n"), 0o600))
	_, readOutput := a.startCLI(t, "console", "--listen", "127.0.0.1:0", "--token-file", tokenPath, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	address := regexp.MustCompile(`https://\S+`)
	testenv.WaitUntil(t, "the console listens", func() bool { return address.MatchString(readOutput()) })
	expectCount(t, readOutput(), consoleToken, 0)
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(address.FindString(readOutput()) + "#token=" + consoleToken))
	b.expectPhoneLayout("serving", `.service[data-state="up"]`, "Attackers are being served")
	b.clickText("header a", "Overview")
	b.expectPhoneLayout("overview", ".figure h2", "Live sessions")
	expectSubstrings(t, b.readText(".figure h2"), "Handoffs within 20 ms", "Left after a handoff")
	var metrics string
	for _, node := range deployment.Proxies {
		metrics += string(a.RunCLI(t, "metrics", node.Name))
	}
	if !regexp.MustCompile(`(?s)handoff_departures_total [1-9].*handoffs_within_20ms_total \d`).MatchString(metrics) {
		t.Error("the proxies' metrics count no session that ended after its handoff")
	}

	g.openExecSession()("true")
	for _, node := range deployment.Proxies {
		testenv.RequireNoError(t, a.Restart(node.Name))
	}
	g.waitForClosedSession()
	expectSubstrings(t, string(a.RunCLI(t, "sessions", "list", "--target", g.Address.String())), "proxy lost")

	a.RunCLI(t, "health", "--wait", "1m")
	for _, host := range deployment.ListDecoyHosts() {
		testenv.RequireNoError(t, a.Kill(host.Name))
	}
	for _, host := range deployment.ListDecoyHosts() {
		b.waitForText(".service", host.Name)
	}
	b.expectPhoneLayout("outage", `.service[data-state="down"]`, "Attackers are not being served")
	expectSubstrings(t, b.readText(".service"), "No cheap decoy serves modbus, mysql", "(decoy host) is down")
}
