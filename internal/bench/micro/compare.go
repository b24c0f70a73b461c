package micro

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/cluster/config"
)

// comparison is work that the product and one peer perform alternately.
type comparison struct {
	name, peer string
	// protocols starts with that of connect.
	protocols []string
	connect   connectFunc
	// usesDefaultGC turns off the product's fixed heap headroom.
	usesDefaultGC bool
	measure       func(trial) error
}

var comparisons = []comparison{
	{name: "tcp", peer: haproxyName, protocols: []string{"modbus", "smtp"}, connect: connectModbus(ordinaryFunction), measure: trial.measureTCP},
	{name: "ssh", peer: sshRelayName, protocols: []string{"ssh"}, connect: connectSSH(ssh.CipherAES128GCM), measure: trial.measureSSH},
	{name: "memory", peer: sshRelayName, protocols: []string{"ssh"}, connect: connectSSH(ssh.CipherAES128GCM), usesDefaultGC: true, measure: trial.measureMemory},
}

// ComparePeers measures the product against HAProxy and an x/crypto/ssh relay.
func ComparePeers(ctx context.Context, options Options, output io.Writer) error {
	if err := checkSelection(options.Only, comparisons, func(c comparison) string { return c.name }); err != nil {
		return err
	}
	for _, c := range comparisons {
		if options.isSelected(c.name) {
			if err := c.runRounds(ctx, options, output); err != nil {
				return fmt.Errorf("comparison %s: %w", c.name, err)
			}
		}
	}
	return nil
}

// selectDefaultGC applies to the processes that start before restore is called.
func selectDefaultGC() (restore func()) {
	original := os.Getenv("GOGC")
	_ = os.Setenv("GOGC", "100") // It fails only for an invalid name.
	return func() { _ = os.Setenv("GOGC", original) }
}

func (c comparison) runRounds(ctx context.Context, options Options, output io.Writer) error {
	if c.usesDefaultGC {
		defer selectDefaultGC()()
	}
	// A follower would be a second backend, which the peers do not have.
	sessions := config.Sessions{FollowerDebt: 24 * time.Hour}
	return runTestbed(ctx, options, c.protocols, handoffRules, sessions, func(bed *testbed) error {
		var results table
		names := []string{productName, c.peer}
		for round := range options.RoundCount {
			slog.Info("measuring", "comparison", c.name, "round", round+1)
			for _, name := range names {
				if err := c.runTrial(trial{testbed: bed, duration: options.Duration, results: &results, relayName: name}); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			slices.Reverse(names)
		}
		return results.writeText(output)
	})
}

func (c comparison) runTrial(t trial) error {
	if err := t.startRelay(t.relayName); err != nil {
		return err
	}
	if err := t.waitUntilReady(c.protocols[0], c.connect); err != nil {
		return err
	}
	return c.measure(t)
}

// trial is one round of one relay.
type trial struct {
	*testbed
	duration  time.Duration
	results   *table
	relayName string
}

func (t trial) recordRates(name string, amount float64, used usage) {
	t.results.addSample(name+" per CPU second", t.relayName, amount/used.cpu.Seconds())
	t.results.addSample(name+" per second", t.relayName, amount/used.elapsed.Seconds())
}

func (t trial) recordQuantiles(name string, sorted []time.Duration) {
	t.results.addSample(name+", p50 ms", t.relayName, 1e3*getQuantile(sorted, 0.5).Seconds())
	t.results.addSample(name+", p99 ms", t.relayName, 1e3*getQuantile(sorted, 0.99).Seconds())
}

func (t trial) measureExchanges(name string, clients []client) error {
	if _, _, err := t.runClosedLoop(clients, t.duration); err != nil { // warm-up
		return err
	}
	count, used, err := t.runClosedLoop(clients, t.duration)
	t.recordRates(name+" exchanges", count, used)
	return err
}

func (t trial) measureUploads(name, protocolName string, connect connectFunc) (err error) {
	const sessionCount, uploadSize = 32, 8_000_000
	content := newPayload(uploadSize)
	var used usage
	for range 2 { // The first pass is the warm-up.
		t.closeSessions()
		clients, err := t.openSessions(sessionCount, protocolName, connect)
		if err != nil {
			return err
		}
		if used, err = t.measureClients(clients, func(c client) error { return c.(uploader).uploadPayload(content) }); err != nil {
			return err
		}
	}
	t.recordRates(name+" Gbit", 8e-9*sessionCount*float64(len(content.data)), used)
	return nil
}

func (t trial) measureTCP() error {
	const sessionCount, exchangeInterval = 2000, 100 * time.Microsecond
	clients, err := t.openSessions(sessionCount, "modbus", connectModbus(ordinaryFunction))
	if err != nil {
		return err
	}
	if err := t.measureExchanges("Modbus", clients); err != nil {
		return err
	}
	latencies, err := runOpenLoop(clients, exchangeInterval, t.duration)
	if err != nil {
		return err
	}
	t.recordQuantiles("Modbus at 10,000/s", latencies)
	if latencies, err = measureSyncs(t.Directory); err != nil {
		return err
	}
	t.recordQuantiles("Disk sync", latencies)
	return t.measureUploads("SMTP", "smtp", connectSMTP)
}

func (t trial) measureSSH() error {
	const sessionCount = 500
	clients, err := t.openSessions(sessionCount, "ssh", connectSSH(ssh.CipherAES128GCM))
	if err != nil {
		return err
	}
	if err := t.measureExchanges("SSH", clients); err != nil {
		return err
	}
	if err := t.measureUploads("SFTP AES-GCM", "ssh", connectSSH(ssh.CipherAES128GCM)); err != nil {
		return err
	}
	return t.measureUploads("SFTP ChaCha20", "ssh", connectSSH(ssh.CipherChaCha20Poly1305))
}

// measureMemory leaves out the first sessions, which include fixed costs.
func (t trial) measureMemory() error {
	const initialCount, measuredCount = 500, 1500
	if _, err := t.openSessions(initialCount, "ssh", connectSSH(ssh.CipherAES128GCM)); err != nil {
		return err
	}
	before, _ := t.relay.readMemory()
	_, err := t.openSessions(measuredCount, "ssh", connectSSH(ssh.CipherAES128GCM))
	after, _ := t.relay.readMemory()
	t.results.addSample("KiB per idle SSH session", t.relayName, (after-before)/measuredCount/(1<<10))
	return err
}
