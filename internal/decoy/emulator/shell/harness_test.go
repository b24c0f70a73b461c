package shell_test

import (
	"context"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	emulator "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/learn"
	"decoysplice/internal/node/decoyhost"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

var seedCount = flag.Int("seeds", 6, "number of generated sessions of each kind")

// fixture is a sandbox machine and the emulator that was learned from it.
type fixture struct {
	machine  *full.Machine
	persona  *persona.Persona
	emulator decoy.Emulator
	catalog  *verify.Catalog
}

var (
	shared        fixture
	createMachine = sync.OnceValue(func() (err error) {
		shared.machine, err = full.New(full.Options{Protocols: []string{"ssh"}, WarmSlotCount: 2, Network: decoyhost.SlotNetwork{Record: func(event.Egress) {}}})
		return err
	})
	learnPersona = sync.OnceValue(func() (err error) {
		ctx := context.Background()
		shared.persona, err = learn.Learn(ctx, learn.NewMachineOpener(ctx, shared.machine), learn.Options{Name: "test", Protocols: []string{"ssh"}})
		if err == nil {
			shared.emulator, err = emulator.New(shared.persona)
		}
		if err == nil {
			shared.catalog, err = verify.LoadCatalog()
		}
		return err
	})
	matchCount, unsupportedCount atomic.Int64
)

func TestMain(m *testing.M) {
	status := m.Run()
	if shared.machine != nil {
		shared.machine.Close()
		fmt.Printf("%d exchanges matched the sandbox; %d were flagged as unsupported\n", matchCount.Load(), unsupportedCount.Load())
	}
	os.Exit(status)
}

func getFixture(t testing.TB) fixture {
	t.Helper()
	err := createMachine()
	testenv.Require(t, err == nil, fmt.Sprintf("the test needs a sandbox: %v", err))
	testenv.RequireNoError(t, learnPersona())
	return shared
}

func newBinding(user string) protocol.Binding {
	bootTime := time.Now().Add(-(34*24+5)*time.Hour - 7*time.Minute).Truncate(time.Second)
	return protocol.Binding{
		Protocol: "ssh", Hostname: "web-07", BootTime: bootTime, StartTime: time.Now(), Seed: 7, Login: protocol.Login{User: user},
		Source: netip.MustParseAddrPort("198.51.100.23:40123"), Target: netip.MustParseAddrPort("203.0.113.80:22"),
	}
}

func openClient(t testing.TB, open learn.Opener, binding protocol.Binding) *probe.Client {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testenv.HangTimeout)
	t.Cleanup(cancel)
	client, err := probe.Open(ctx, open, binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { testenv.RequireNoError(t, client.Close()) })
	return client
}

// sessionPair sends the same inputs to the emulator and to the sandbox.
type sessionPair struct {
	t           *testing.T
	cheap, full *probe.Client
	verifier    *verify.Verifier
}

func openPair(t *testing.T, user string, environment ...string) *sessionPair {
	return openPairWithBinding(t, newBinding(user), environment...)
}

func openPairWithBinding(t *testing.T, binding protocol.Binding, environment ...string) *sessionPair {
	f := getFixture(t)
	pair := &sessionPair{
		t: t, cheap: openClient(t, f.emulator.Open, binding), full: openClient(t, learn.NewMachineOpener(t.Context(), f.machine), binding),
		verifier: f.catalog.NewVerifier("ssh", shell.Codec{}),
	}
	pair.cheap.Setup.Environment, pair.full.Setup.Environment = environment, environment
	return pair
}

// compare ends the test if the replies diverge. An input that the emulator flags
// as unsupported is not sent to the sandbox, so the two states may then differ.
func (p *sessionPair) compare(command string, exchange func(*probe.Client) probe.Reply) (isSupported bool) {
	p.t.Helper()
	start := time.Now()
	expected := exchange(p.cheap)
	if expected.Has(protocol.Unsupported) {
		unsupportedCount.Add(1)
		p.t.Logf("unsupported: %q", command)
		return false
	}
	actual := exchange(p.full)
	if expected == nil || actual == nil {
		p.t.Fatalf("%q: no reply; emulator: %v, sandbox: %v", command, p.cheap.Close(), p.full.Close())
	}
	if divergence := p.verifier.Compare(verify.Exchange{Command: command, Expected: expected, Actual: actual, LagUncertainty: time.Since(start)}); divergence != nil {
		p.t.Fatalf("%q: %s\n%s", command, divergence.Reason, divergence.Diff)
	}
	matchCount.Add(1)
	return true
}

// expectExact also ends the test if the emulator does not claim support.
func (p *sessionPair) expectExact(command string, exchange func(*probe.Client) probe.Reply) {
	p.t.Helper()
	if !p.compare(command, exchange) {
		p.t.FailNow()
	}
}

func runCommand(command string) (string, func(*probe.Client) probe.Reply) {
	return command, func(c *probe.Client) probe.Reply { return c.RunCommand(command) }
}

func typeLine(line string) (string, func(*probe.Client) probe.Reply) {
	return line, func(c *probe.Client) probe.Reply { return c.TypeLine(line) }
}

func startTerminal(term string, columnCount int) (string, func(*probe.Client) probe.Reply) {
	return "", func(c *probe.Client) probe.Reply { return c.StartTerminal(term, columnCount) }
}
