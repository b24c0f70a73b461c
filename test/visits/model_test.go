package visits

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

var modelSeed = flag.Uint64("seed", 1, "seed of the operations and faults of TestVisitsMatchTheirModel")

const (
	modelGracePeriod = 3 * time.Second
	// modelTimeout makes an operation's outcome unknown during a fault.
	modelTimeout = 2 * time.Second
)

// modelVisit appends numbers to one file, in each way of modelWrites and through two connections, and compares each read with its model.
type modelVisit struct {
	visitor
	random  *rand.Rand
	sockets [2]net.Conn
	clients [2]*ssh.Client
	// The file has all of confirmed in order, each of unanswered at most once, and nothing else.
	confirmed, unanswered []string
	// seen has those of unanswered that a read has shown, and uploads those of confirmed that have a file.
	seen, uploads []string
	history       []string
	refusalCount  int
	// usesSQL is set at the address that also has PostgreSQL.
	usesSQL       bool
	database      *pgconn.PgConn
	sqlWriteCount int
}

func (m *modelVisit) closeConnection(index int) {
	if m.sockets[index] != nil {
		m.sockets[index].Close()
		m.history = append(m.history, fmt.Sprint(index, ": close"))
	}
	m.sockets[index], m.clients[index] = nil, nil
}

// runOnConnection logs in if necessary.
func (m *modelVisit) runOnConnection(index int, name string, action modelAction, timeout time.Duration) (output string, isAnswered bool) {
	if m.sockets[index] == nil {
		m.sockets[index] = m.dial(1)[0]
	}
	defer func() {
		if m.history = append(m.history, fmt.Sprintf("%d: %s: %q, %t", index, name, output, isAnswered)); !isAnswered {
			m.closeConnection(index)
		}
	}()
	socket := m.sockets[index]
	defer time.AfterFunc(timeout, func() { socket.Close() }).Stop()
	if m.clients[index] == nil {
		conn, channels, requests, err := ssh.NewClientConn(socket, "target", &ssh.ClientConfig{
			User: m.User, Auth: []ssh.AuthMethod{ssh.Password(m.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
		})
		if err != nil {
			return "", false
		}
		m.clients[index] = ssh.NewClient(conn, channels, requests)
	}
	output, err := action(m.clients[index])
	return output, err == nil
}

func (m *modelVisit) checkRead(index int, timeout time.Duration) (isAnswered bool) {
	output, isAnswered := m.runOnConnection(index, "read", runExec("cat /tmp/f", ""), timeout)
	m.compareRead(output, isAnswered)
	return isAnswered
}

func (m *modelVisit) compareRead(output string, isAnswered bool) {
	lines := strings.Fields(strings.TrimPrefix(output, "cat: /tmp/f: No such file or directory"))
	for _, line := range m.unanswered {
		if lineIndex := slices.Index(lines, line); lineIndex >= 0 {
			lines, m.seen = slices.Delete(lines, lineIndex, lineIndex+1), append(m.seen, line)
		} else if isAnswered && slices.Contains(m.seen, line) {
			m.t.Errorf("%s no longer reads %s, after:\n%s", m.source, line, strings.Join(m.history, "\n"))
		}
	}
	if isAnswered && !slices.Equal(lines, m.confirmed) {
		m.t.Errorf("%s has read %q, expected %q, after:\n%s", m.source, lines, m.confirmed, strings.Join(m.history, "\n"))
	}
}

// checkUploads hands the visit off, since only a full machine has their bytes.
func (m *modelVisit) checkUploads() {
	command, expected := trigger, triggerReply+"\n"
	for _, line := range m.uploads {
		command += "; sha256sum < /tmp/upload" + line
		expected += fmt.Sprintf("%x  -\n", sha256.Sum256([]byte(buildUpload(line))))
	}
	m.closeConnection(0)
	m.closeConnection(1)
	m.closeDatabase()
	if output, _ := m.runOnConnection(0, command, runExec(command, ""), time.Minute); output != expected {
		m.t.Errorf("%s has no slot with its uploads, after:\n%s", m.source, strings.Join(m.history, "\n"))
	}
}

func (m *modelVisit) runOperation() {
	if m.usesSQL && m.random.IntN(2) == 0 {
		m.runSQLOperation()
		return
	}
	index, line := m.random.IntN(5)/4, fmt.Sprint(len(m.history))
	name := slices.Sorted(maps.Keys(modelWrites))[m.random.IntN(len(modelWrites))]
	switch m.random.IntN(8) {
	case 0:
		m.closeConnection(index)
		return
	case 1, 2:
		m.checkRead(index, modelTimeout)
		return
	}
	switch output, isAnswered := m.runOnConnection(index, name+" "+line, modelWrites[name](line), modelTimeout); {
	case !isAnswered:
		m.unanswered = append(m.unanswered, line)
	case strings.Contains(output, "fork:"):
		m.refusalCount++
	case name == "upload":
		m.uploads = append(m.uploads, line)
		fallthrough
	default:
		m.confirmed = append(m.confirmed, line)
	}
}

// modelRun gets new visits in each round, so that each fault meets some on emulators.
type modelRun struct {
	visitor
	// server is at the address with all services.
	server     visitor
	visits     []*modelVisit
	roundCount int
}

func (r *modelRun) runRound(name string) {
	const shellVisitCount, serverVisitCount = 8, 2
	for offset := range shellVisitCount {
		index := r.roundCount*shellVisitCount + offset
		r.visits = append(r.visits, &modelVisit{visitor: r.withSource(index), random: rand.New(rand.NewPCG(*modelSeed, uint64(index)))})
		if offset < serverVisitCount {
			r.visits = append(r.visits, &modelVisit{visitor: r.server.withSource(index), random: rand.New(rand.NewPCG(^*modelSeed, uint64(index))), usesSQL: true})
		}
	}
	r.roundCount++
	runInParallel(len(r.visits), func(index int) string {
		m := r.visits[index]
		m.history = append(m.history, name)
		for range 3 {
			m.runOperation()
		}
		return ""
	})
}

// expectAnswers lets each visit read on a new connection, beside any that is open.
func (r *modelRun) expectAnswers() {
	runInParallel(len(r.visits), func(index int) string {
		m := r.visits[index]
		if m.closeConnection(0); !m.checkRead(0, time.Minute) {
			r.t.Errorf("%s is refused, after:\n%s", m.source, strings.Join(m.history, "\n"))
		}
		return ""
	})
}

// replaceDisk runs two rounds after a copy of the agent's directory, and then restores that, or none.
func (r *modelRun) replaceDisk(name string, isErased bool) {
	directory, earlier := filepath.Join(r.Directory, "data", name), filepath.Join(r.t.TempDir(), name)
	testenv.RequireNoError(r.t, r.Pause(name))
	expectEqual(r.t, runCommand(exec.Command("cp", "-a", directory, earlier), ""), "")
	r.runRound("with a paused " + name)
	testenv.RequireNoError(r.t, r.Resume(name))
	r.runRound("before the loss of the disk of " + name)
	testenv.RequireNoError(r.t, r.EraseDisk(name))
	if !isErased {
		expectEqual(r.t, runCommand(exec.Command("cp", "-a", earlier, directory), ""), "")
	}
	testenv.RequireNoError(r.t, r.Restart(name))
	r.runRound("after that loss")
}

func (r *modelRun) restartProxy(name string) {
	testenv.RequireNoError(r.t, r.Kill(name))
	r.runRound("without " + name)
	testenv.RequireNoError(r.t, r.Restart(name))
	r.runRound("after the restart of " + name)
}

func (r *modelRun) setFullMachinesDrained(flags ...string) {
	for _, name := range []string{"full-1", "full-2"} {
		r.RunCLI(r.t, append([]string{"drain", name}, flags...)...)
	}
}

// changeBlackholes leaves each proxy one of the agents, with the action "add".
func (r *modelRun) changeBlackholes(action string) {
	deployment, err := r.LoadDeployment()
	testenv.RequireNoError(r.t, err)
	for index, proxy := range deployment.Proxies {
		testenv.RequireNoError(r.t, r.Command(proxy.Name, "ip", "route", action, "blackhole", deployment.Agents[1-index].Address.Addr().String()).Run())
	}
}

func TestVisitsMatchTheirModel(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AllServices: true, FullCount: 2, CheapCounts: map[string]int{"ssh": 6, "postgres": 3}, Sessions: config.Sessions{LeaseGracePeriod: modelGracePeriod}})
	r := &modelRun{server: c.newVisitor(t, "ssh")}
	for range 3 { // The third is the first without another service.
		r.visitor = c.newVisitor(t, "ssh")
	}
	faults := []func(){
		func() { r.restartProxy("proxy-1") },
		func() { r.replaceDisk("agent-1", *modelSeed%2 == 0) },
		func() {
			r.setFullMachinesDrained()
			r.runRound("without slots")
			r.runRound("still without slots")
			r.expectAnswers()
			r.restartProxy("proxy-2")
			r.setFullMachinesDrained("--undo")
		},
		func() {
			r.changeBlackholes("add")
			r.runRound("in a partition")
			r.runRound("after the grace period")
			r.changeBlackholes("delete")
		},
	}
	for _, index := range rand.New(rand.NewPCG(*modelSeed, 0)).Perm(len(faults)) {
		r.runRound("without a fault")
		faults[index]()
		c.RunCLI(t, "health", "--wait", "1m")
	}
	r.expectAnswers()
	runInParallel(len(r.visits), func(index int) string {
		r.visits[index].checkUploads()
		return ""
	})
	r.expectAnswers()
	var confirmedCount, unansweredCount, refusalCount, shellRefusalCount, sqlWriteCount int
	for _, m := range r.visits {
		confirmedCount, unansweredCount, refusalCount = confirmedCount+len(m.confirmed), unansweredCount+len(m.unanswered), refusalCount+m.refusalCount
		if sqlWriteCount += m.sqlWriteCount; !m.usesSQL {
			shellRefusalCount += m.refusalCount
		}
	}
	if t.Logf("%d writes were confirmed by a database", sqlWriteCount); sqlWriteCount == 0 {
		t.Error("expected such a write")
	}
	if t.Logf("%d writes were confirmed, %d unanswered and %d refused", confirmedCount, unansweredCount, refusalCount); confirmedCount < len(r.visits) || shellRefusalCount == 0 {
		t.Error("expected a confirmed write for each visit, and a refusal of a shell's")
	}
}
