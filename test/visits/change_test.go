package visits

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

const sharedAddress, databaseAddress, deviceAddress = "100.64.0.1", "100.64.0.40", "100.64.0.41"

var (
	// closedOutput matches what the stock clients print if they get no answer.
	closedOutput  = regexp.MustCompile(`(?i)connection (closed|reset|refused|timed out)|closed by|closed the connection|lost connection|can't connect|exit status|broken pipe|unexpected eof|eof detected`)
	restartAdvice = regexp.MustCompile(`copy the file to (.*), and restart them`)
)

// countingVisit stores the number of the round. A write is repeated until it is confirmed, so a read has one right answer.
type countingVisit struct {
	visitor
	read  func() string
	write func(value int) string
	// format has the output of read, with a verb for value.
	format string
	value  int
}

// runUntilAnswered allows a connection to be closed, but not a visit to stay closed.
func runUntilAnswered(run func() string) (output string) {
	const timeout, interval = 2 * time.Minute, 100 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(interval) {
		if output = run(); !closedOutput.MatchString(output) || time.Now().After(deadline) {
			return output
		}
	}
}

func (v *countingVisit) runRound() error {
	if actual, expected := runUntilAnswered(v.read), fmt.Sprintf(v.format, v.value); actual != expected {
		return fmt.Errorf("%s from %s to %s reads %q, expected %q", v.Protocol, v.source, v.Address, actual, expected)
	}
	v.value++
	if output := runUntilAnswered(func() string { return v.write(v.value) }); output != "" {
		return fmt.Errorf("%s from %s to %s cannot write: %q", v.Protocol, v.source, v.Address, output)
	}
	return nil
}

// newShellVisit also reads what its first write depends on. prefix precedes each command.
func newShellVisit(v visitor, prefix string) *countingVisit {
	v.expectOnce(prefix+"echo 0 > /tmp/f; for home in /home/*; do touch $home/mine; done; echo extra >> /root/backup.sh", "")
	const survey = machineSurvey + "; md5sum /root/backup.sh"
	return &countingVisit{
		visitor: v, format: v.runOnce(survey) + "\n%d",
		read:  func() string { return v.runOnce(prefix + survey + "; cat /tmp/f") },
		write: func(value int) string { return v.runOnce(fmt.Sprintf("%secho %d > /tmp/f", prefix, value)) },
	}
}

func newDatabaseVisit(v visitor) *countingVisit {
	v.expectOnce("CREATE TABLE t AS SELECT 0 AS v", "")
	return &countingVisit{
		visitor: v, format: "%d",
		read:  func() string { return v.runOnce("SELECT v FROM t") },
		write: func(value int) string { return v.runOnce(fmt.Sprint("UPDATE t SET v = ", value)) },
	}
}

func newDeviceVisit(v visitor) *countingVisit {
	runAndCut := func(marker string, values ...string) string {
		output := v.runMbpoll(values...)
		if _, rest, found := strings.Cut(output, marker); found {
			return rest
		}
		return output
	}
	expectContains(v.t, v.runMbpoll("0"), "Written 1")
	return &countingVisit{
		visitor: v, format: "%d",
		read:  func() string { return runAndCut("[1]: \t") },
		write: func(value int) string { return runAndCut("Written 1 references.", fmt.Sprint(value)) },
	}
}

// changeLab is a lab whose operator changes one key after another.
type changeLab struct {
	*cluster
	t      *testing.T
	random *rand.Rand
	shell  visitor
	// visits run in each round. laterVisits have begun between the changes, and one of them runs.
	visits, laterVisits []*countingVisit
}

func startChangeLab(t *testing.T, random *rand.Rand) *changeLab {
	options := lab.Options{AllServices: true, Variety: true, ProxyCount: 2, AgentCount: 3, FullCount: 3, IndexerCount: 2, CheapCounts: map[string]int{"ssh": 3, "postgres": 3, "mysql": 3, "modbus": 3}}
	c := &changeLab{cluster: startCluster(t, options), t: t, random: random}
	c.shell = c.newVisitor(t, "ssh")
	for _, name := range []string{"pki", "identities"} {
		testenv.RequireNoError(t, os.Symlink(name, filepath.Join(c.Directory, name+"-link")))
	}
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(c.Directory, "fields.yaml"), []byte("version: 1\nprotocol: ssh\n"), 0o644))
	databases, device := netip.MustParseAddr(databaseAddress), netip.MustParseAddr(deviceAddress)
	c.applyChange(t, func(f deploymentFiles) {
		f.Services, f.Personas["other"], f.ReturnTTL = nil, f.Personas["lab"], time.Hour
		f.addPorts(netip.MustParseAddr(sharedAddress), "ssh", "postgres", "mysql")
		f.addPorts(databases, "postgres", "mysql")
		f.addPorts(device, "modbus")
	})
	postgres, mysql := c.shell.withService("postgres"), c.shell.withService("mysql")
	c.visits = []*countingVisit{
		newDatabaseVisit(postgres), newDatabaseVisit(mysql), newDatabaseVisit(postgres.withAddress(databases)), newDatabaseVisit(mysql.withAddress(databases)),
		newShellVisit(c.shell.withSource(1), ""), newShellVisit(c.shell.withSource(2), "factor 1 > /dev/null; "), newDeviceVisit(c.newVisitor(t, "modbus").withAddress(device)),
	}
	return c
}

// runVisits runs action meanwhile. It leaves out a visit whose port is closed.
func (c *changeLab) runVisits(visits []*countingVisit, action func()) {
	c.t.Helper()
	deployment := c.readDeploymentFiles(c.t)
	failures := make([]error, len(visits))
	var rounds sync.WaitGroup
	for index, v := range visits {
		if _, isOpen := deployment.FindService(netip.AddrPortFrom(v.Address, v.Port)); isOpen {
			rounds.Go(func() { failures[index] = v.runRound() })
		}
	}
	defer func() {
		rounds.Wait()
		testenv.RequireNoError(c.t, errors.Join(failures...))
	}()
	action()
}

func (c *changeLab) runRound(action func()) {
	c.t.Helper()
	visits := slices.Clone(c.visits)
	if len(c.laterVisits) > 0 {
		visits = append(visits, c.laterVisits[c.random.IntN(len(c.laterVisits))])
	}
	c.runVisits(visits, action)
}

// restartNodes takes one down at a time, as the manual says.
func (c *changeLab) restartNodes(names []string) {
	for _, name := range names {
		c.shell.terminateNode(name)
		testenv.RequireNoError(c.t, c.Restart(name))
		c.waitUntilRecovered()
	}
}

// waitUntilRecovered also restarts the nodes that have exited, as systemd does.
func (c *changeLab) waitUntilRecovered() {
	status, err := c.Status()
	testenv.RequireNoError(c.t, err)
	for _, node := range status.Nodes {
		if node.PID == 0 {
			testenv.RequireNoError(c.t, c.Restart(node.Name))
		}
	}
	c.RunCLI(c.t, "health", "--wait", "2m")
	for _, agent := range c.readDeploymentFiles(c.t).Agents {
		testenv.WaitUntil(c.t, agent.Name+" has caught up", func() bool {
			count, err := monitor.SumGauge(c.RunCLI(c.t, "metrics", agent.Name), "visit_owner_recovering")
			return err == nil && count == 0
		})
	}
}

// applyFiles repeats a change that is refused until the visits have left, and have their archives.
func (c *changeLab) applyFiles(next deploymentFiles) (output string, isAccepted bool) {
	testenv.WaitUntil(c.t, "the change would end no visit", func() bool {
		output, isAccepted = c.tryChange(c.t, func(f deploymentFiles) { *f.Deployment, *f.persona = *next.Deployment, *next.persona })
		return isAccepted || !strings.Contains(output, "the change would ")
	})
	return output, isAccepted
}

func (c *changeLab) runChange(change keyChange) {
	t, previous, next, startTime := c.t, c.readDeploymentFiles(c.t), c.readDeploymentFiles(c.t), time.Now()
	t.Log(change.apply(t, next, c.random))
	var output string
	var isAccepted bool
	apply := func() { output, isAccepted = c.applyFiles(next) }
	// A connection that begins during the removal of its port or of an undrained proxy gets no answer.
	if change.kind == unreachable || strings.HasSuffix(change.path, ".ports") || change.kind == temporary && strings.HasPrefix(change.path, "proxies") {
		apply()
	} else {
		c.runRound(apply)
	}
	switch {
	case !isAccepted:
		if t.Log(output); change.kind == lasting || !strings.HasPrefix(output, "decoysplice: ") {
			t.Fatal("config apply has failed, expected a success, or the reason for a refusal")
		}
	case change.kind == lasting:
		var names []string
		for _, match := range restartAdvice.FindAllStringSubmatch(output, -1) {
			names = append(names, strings.Split(match[1], ", ")...)
		}
		c.runRound(func() { c.restartNodes(names) })
		c.laterVisits = append(c.laterVisits, newShellVisit(c.shell.withSource(3+len(c.laterVisits)), ""))
	default:
		if change.kind == temporary {
			c.runRound(func() {})
		}
		if output, isAccepted := c.applyFiles(previous); !isAccepted {
			t.Fatalf("the change cannot be undone: %s", output)
		}
		c.waitUntilRecovered()
	}
	t.Log("the change took", time.Since(startTime).Round(time.Second/10))
}

// The labs divide the changes, which the flag seed shuffles.
func TestEachChangeOfTheDeploymentIsRefusedOrHarmsNoVisit(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const labCount = 4
	changes := listKeyChanges()
	rand.New(rand.NewPCG(*modelSeed, 0)).Shuffle(len(changes), reflect.Swapper(changes))
	for index, part := range slices.Collect(slices.Chunk(changes, (len(changes)+labCount-1)/labCount)) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			c := startChangeLab(t, rand.New(rand.NewPCG(*modelSeed, uint64(index)+1)))
			for _, change := range part {
				c.runChange(change)
			}
			c.runVisits(slices.Concat(c.visits, c.laterVisits), func() {})
		})
	}
}
