package visits

import (
	"encoding/base64"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/persona"
)

// editPersonas applies change to each persona of the cluster.
func (c *cluster) editPersonas(t *testing.T, change func(*persona.Persona)) {
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	for _, path := range deployment.Personas {
		edited, err := persona.Load(path)
		testenv.RequireNoError(t, err)
		change(edited)
		testenv.RequireNoError(t, edited.Save(path))
	}
	c.RunCLI(t, "config", "apply")
}

// openSMTP returns a function that sends a command on one new connection, and returns the code of its reply.
func (v visitor) openSMTP() (runCommand func(string) int, closeConn func() error) {
	conn := textproto.NewConn(v.dial(1)[0])
	readCode := func() int {
		code, _, err := conn.ReadResponse(0)
		testenv.RequireNoError(v.t, err)
		return code
	}
	runCommand = func(command string) int {
		testenv.RequireNoError(v.t, conn.PrintfLine("%s", command))
		return readCode()
	}
	readCode()
	runCommand("EHLO client.example")
	return runCommand, conn.Close
}

// smtpTrigger is a command that the shipped rules escalate.
const smtpTrigger = "ETRN client.example"

func TestSMTPAcceptsTheChosenPasswordWithThePacketSplice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{ProxyCount: 1, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"smtp": 1}, Sessions: config.Sessions{PacketSplice: true}})
	v := c.newVisitor(t, "smtp")
	c.editPersonas(t, func(edited *persona.Persona) {
		edited.Accounts = []persona.Account{{Protocol: "smtp", User: "info", AnyPassword: true}}
	})
	login := "AUTH PLAIN " + base64.StdEncoding.EncodeToString([]byte("\x00info\x00chosen"))
	testenv.WaitUntil(t, "the proxy has the persona", func() bool {
		runCommand, closeConn := v.openSMTP()
		defer func() { testenv.RequireNoError(t, closeConn()) }()
		return runCommand(login) == 235
	})
	runCommand, _ := v.openSMTP()
	runCommand(smtpTrigger)
	testenv.WaitUntil(t, "the session is handed off", func() bool {
		return strings.Contains(string(c.RunCLI(t, "sessions", "list", "--json")), `"committed"`)
	})
	time.Sleep(time.Second) // No event shows that a splice has not happened.
	if code := runCommand(login); code != 235 {
		t.Errorf("the reply code of AUTH is %d, expected 235", code)
	}
}

func TestSetupOfRealPostfixIsNotLoggedAsAWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{Real: true, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"smtp": 1}})
	runCommand, closeConn := c.newVisitor(t, "smtp").openSMTP()
	runCommand(smtpTrigger)
	var details string
	waitForText := func(expected string) {
		testenv.WaitUntil(t, "the session shows "+expected, func() bool {
			if lines := strings.Split(string(c.RunCLI(t, "sessions", "list")), "\n"); len(lines) > 2 {
				details = string(c.RunCLI(t, "sessions", "show", strings.Fields(lines[1])[0]))
			}
			return strings.Contains(details, expected)
		})
	}
	waitForText("handoff committed")
	time.Sleep(3 * time.Second) // No event shows that the first scan of the slot has found nothing.
	runCommand("QUIT")
	testenv.RequireNoError(t, closeConn())
	if waitForText("221"); strings.Contains(details, "main.cf") {
		t.Errorf("the session has the slot's own file:\n%s", details)
	}
}
