package micro

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/event"
)

// sizeSessionCount is the number of concurrent sessions of each size.
const sizeSessionCount = 4

// scenario is one kind of session, which is measured at each of its sizes.
type scenario struct {
	name, protocol string
	connect        connectFunc
	sizes          []int
	// prepareWork returns the work of one session.
	prepareWork  func(size int) func(client) error
	packetSplice bool
	// rules defaults to handoffRules.
	rules string
	// isProof, unless nil, matches an event that each session must have logged.
	isProof func(event.Event) bool
}

var commandCounts = []int{200, 2000, 20000}

var scenarios = []scenario{
	{name: "ssh", protocol: "ssh", connect: connectSSH(ssh.CipherAES128GCM), sizes: commandCounts, prepareWork: prepareCommands},
	{name: "sftp-kb", protocol: "ssh", connect: connectSSH(ssh.CipherAES128GCM), sizes: []int{5000, 50000, 500000}, prepareWork: prepareUpload},
	{name: "smtp", protocol: "smtp", connect: connectSMTP, sizes: commandCounts, prepareWork: prepareCommands},
	{name: "mail-kb", protocol: "smtp", connect: connectSMTP, sizes: []int{100, 1000, 10000}, prepareWork: prepareUpload},
	{name: "postgres", protocol: "postgres", connect: connectPostgres, sizes: commandCounts, prepareWork: prepareCommands},
	{name: "mysql", protocol: "mysql", connect: connectMySQL, sizes: commandCounts, prepareWork: prepareCommands},
	{name: "s7comm", protocol: "s7comm", connect: connectS7, sizes: commandCounts, prepareWork: prepareCommands},
	{name: "modbus", protocol: "modbus", connect: connectModbus(ordinaryFunction), sizes: commandCounts, prepareWork: prepareCommands},
	{name: "votes", protocol: "modbus", connect: connectModbus(riskyFunction), sizes: commandCounts, prepareWork: prepareCommands, isProof: hasType[event.Vote], rules: voteRules},
	{name: "stream-splice", protocol: "modbus", connect: connectHandedOff, sizes: commandCounts, prepareWork: prepareCommands, isProof: hasType[event.Commit]},
	{name: "packet-splice", protocol: "modbus", connect: connectHandedOff, sizes: commandCounts, prepareWork: prepareCommands, isProof: hasType[event.Splice], packetSplice: true},
}

func hasType[T event.Event](details event.Event) bool {
	_, ok := details.(T)
	return ok
}

func connectHandedOff(conn net.Conn, _ lab.Service) (client, error) {
	// A packet splice needs an idle connection whose last reply is acknowledged.
	const idleDuration = 150 * time.Millisecond
	c := modbusClient{conn, ordinaryFunction}
	defer time.Sleep(idleDuration)
	return c, c.triggerHandoff()
}

func prepareCommands(count int) func(client) error {
	return func(c client) (err error) {
		for number := 1; number <= count && err == nil; number++ {
			err = c.runExchange(number)
		}
		return err
	}
}

func prepareUpload(kilobytes int) func(client) error {
	content := newPayload(1000 * kilobytes)
	return func(c client) error { return c.(uploader).uploadPayload(content) }
}

// MeasureSizes measures the first sizeCount sizes of each scenario, with the
// default follower policy.
func MeasureSizes(ctx context.Context, options Options, sizeCount int, output io.Writer) error {
	if err := checkSelection(options.Only, scenarios, func(s scenario) string { return s.name }); err != nil {
		return err
	}
	defer selectDefaultGC()()
	var results table
	var failures error
	for _, s := range scenarios {
		if ctx.Err() != nil || !options.isSelected(s.name) || !slices.Contains(lab.ListAvailableProtocols(), s.protocol) {
			continue
		}
		slog.Info("measuring", "scenario", s.name)
		s.sizes = s.sizes[:min(sizeCount, len(s.sizes))]
		err := runTestbed(ctx, options, []string{s.protocol}, cmp.Or(s.rules, handoffRules), config.Sessions{PacketSplice: s.packetSplice}, func(bed *testbed) error {
			for range options.RoundCount {
				if err := s.runRound(bed, &results); err != nil {
					return err
				}
			}
			return s.checkProof(ctx, bed, options.RoundCount*len(s.sizes)*sizeSessionCount)
		})
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.name, err))
		}
	}
	return errors.Join(results.writeText(output), failures)
}

func (s scenario) runRound(bed *testbed, results *table) error {
	if err := bed.startRelay(productName); err != nil {
		return err
	}
	if err := bed.waitUntilReady(s.protocol, s.connect); err != nil {
		return err
	}
	for _, size := range s.sizes {
		bed.closeSessions()
		clients, err := bed.openSessions(sizeSessionCount, s.protocol, s.connect)
		if err != nil {
			return err
		}
		used, err := bed.measureClients(clients, s.prepareWork(size))
		if err != nil {
			return fmt.Errorf("size %d: %w", size, err)
		}
		row := fmt.Sprintf("%s: %d", s.name, size)
		_, peakSize := bed.relay.readMemory()
		results.addSample(row, "elapsed ms", 1e3*used.elapsed.Seconds())
		results.addSample(row, "proxy CPU ms per session", 1e3*used.cpu.Seconds()/sizeSessionCount)
		results.addSample(row, "proxy peak MiB", peakSize/(1<<20))
	}
	return nil
}

// checkProof confirms from the capture log that sessions took the measured path.
func (s scenario) checkProof(ctx context.Context, bed *testbed, expectedCount int) error {
	deployment, err := bed.LoadDeployment()
	if err != nil || s.isProof == nil {
		return err
	}
	sessions := map[record.SessionID]bool{}
	for _, node := range deployment.Captures {
		if err := reader.ScanDirectory(ctx, node.Directory, record.Filter{Types: []record.Type{record.Event}}, func(stored record.Record, _ time.Time) error {
			details, err := stored.DecodeEvent()
			if err == nil && s.isProof(details) {
				sessions[stored.Session] = true
			}
			return err
		}); err != nil {
			return err
		}
	}
	if len(sessions) < expectedCount {
		return fmt.Errorf("the capture log confirms the path of %d sessions, expected at least %d", len(sessions), expectedCount)
	}
	return nil
}
