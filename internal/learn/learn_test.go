package learn

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	shelldecoy "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/shell"
)

func openSandbox(t testing.TB) Opener {
	machine, err := full.New(full.Options{Adapters: adapters.New(nil), Protocols: []string{"ssh", "modbus"}, WarmSlotCount: 2})
	testenv.Require(t, err == nil, fmt.Sprintf("the test needs a sandbox: %v", err))
	t.Cleanup(func() { machine.Close() })
	return NewMachineOpener(t.Context(), machine)
}

func TestLearnedPersonaReproducesTheSandbox(t *testing.T) {
	reports := map[string]ServiceReport{}
	learned, err := Learn(t.Context(), openSandbox(t), Options{
		Protocols: []string{"ssh", "modbus", "raw"},
		Report:    func(report ServiceReport) { reports[report.Protocol] = report },
	})
	testenv.RequireNoError(t, err)
	for _, check := range slices.Concat(reports["ssh"].Checks, reports["modbus"].Checks) {
		if check.Divergence != nil {
			t.Errorf("%q diverges: %s", check.Input, check.Divergence.Diff)
		}
	}
	if len(reports) != 2 || len(reports["modbus"].Checks) == 0 || slices.Contains(reports["ssh"].VolatileKeys, "file /etc/hostname") {
		t.Errorf("unexpected reports: %v", reports)
	}
	for _, class := range []string{"banner", "key_exchange", "login", "key", "shell", "sftp", "exec +program uname", "line +fork +program uname"} {
		if samples := learned.Latencies["ssh"][class]; len(samples) < minimumRoundCount || slices.Min(samples) <= 0 {
			t.Errorf("class %q has the samples %v", class, samples)
		}
	}
	if learned.Latencies["ssh"]["failed_login"] != nil || len(learned.Latencies["modbus"]) == 0 || learned.Hostname != "" {
		t.Errorf("unexpected latencies %v or host name %q", learned.Latencies, learned.Hostname)
	}
}

// variantConn is a machine on which some commands behave differently.
type variantConn struct{ protocol.Conn }

func (c variantConn) Write(inputs ...protocol.Message) error {
	variants := map[string]string{"free -m": "free -m --wide", "nproc": "echo 4 of $SRANDOM"}
	for index, input := range inputs {
		if variant, ok := variants[input.Command]; ok && input.Kind == shell.KindExec {
			inputs[index].Data = []byte(variant)
		}
	}
	return c.Conn.Write(inputs...)
}

func TestLearnAdaptsToAnotherMachine(t *testing.T) {
	open, bootTime := openSandbox(t), time.Now().Add(-100*time.Hour).Truncate(time.Second)
	learned, err := Learn(t.Context(), func(binding protocol.Binding) (protocol.Conn, error) {
		binding.Hostname, binding.BootTime, binding.Login.User = "fixed-vm", bootTime, "deploy"
		conn, err := open(binding)
		return variantConn{conn}, err
	}, Options{Protocols: []string{"ssh"}})
	testenv.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "persona.yaml")
	testenv.RequireNoError(t, learned.Save(path))
	learned, err = persona.Load(path)
	testenv.RequireNoError(t, err)
	if learned.Hostname != "fixed-vm" || learned.BootTime.IsZero() {
		t.Errorf("host name %q and boot time %s, expected the machine's own", learned.Hostname, learned.BootTime)
	}
	emulator, err := shelldecoy.New(learned)
	testenv.RequireNoError(t, err)
	client, err := probe.Open(t.Context(), emulator.Open, protocol.Binding{Login: protocol.Login{User: "root"}})
	testenv.RequireNoError(t, err)
	defer client.Close()
	if !client.RunCommand("id; free  -m | head").Has(protocol.Unsupported) || client.RunCommand("free").Has(protocol.Unsupported) {
		t.Error("expected only free -m to be unsupported")
	}
	if output := client.RunCommand("nproc")[0]; len(output.Fields) != 1 || output.Fields[0].Offset != len("4 of ") {
		t.Errorf("nproc printed %q with the fields %v, expected one for the second number", output.Data, output.Fields)
	}
	if user := client.RunCommand("whoami").GetText(shell.KindData); user != "deploy\n" {
		t.Errorf("whoami printed %q, expected the machine's own user", user)
	}
}

func TestHandshakePhasesAreTimed(t *testing.T) {
	const failureDelay, version = 50 * time.Millisecond, "SSH-2.0-Test_1.0"
	hostKey, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testenv.RequireNoError(t, err)
	config := &ssh.ServerConfig{ServerVersion: version, PasswordCallback: func(_ ssh.ConnMetadata, password []byte) (*ssh.Permissions, error) {
		if string(password) == "right" {
			return nil, nil
		}
		time.Sleep(failureDelay)
		return nil, errors.New("wrong password")
	}}
	config.AddHostKey(hostKey)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _, _, _ = ssh.NewServerConn(conn, config) // the client reports a failure
		}
	}()
	latencies := latencyTable{}
	actual, err := measureHandshakes(t.Context(), Endpoint{Address: listener.Addr().String(), User: "root", Password: "right"}, 1, latencies)
	testenv.RequireNoError(t, err)
	if actual != version || len(latencies) != 5 || latencies["failed_login"][0] < failureDelay.Microseconds() {
		t.Errorf("version %q and latencies %v, expected five phases with a slow failure", actual, latencies)
	}
}
