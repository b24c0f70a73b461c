package visits

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/ssh"
)

// Values of fact.kind.
const (
	factCommand = "command"
	factWrite   = "write"
	factUpload  = "upload"
	factRun     = "run"
	factRequest = "request"
	factAttempt = "attempt"
)

// fact is something that the connection from source has caused.
type fact struct{ source, kind, name, hash string }

// loadRecord counts facts. It is safe for concurrent use.
type loadRecord struct {
	mutex sync.Mutex
	// confirmed has the facts of the answered commands, and possible also those of the others.
	confirmed, possible map[fact]int
}

// generatedVisit sends random commands, and knows their facts. Each content and URL occurs in one command.
type generatedVisit struct {
	visitor
	record *loadRecord
	random *rand.Rand
	// scripts holds the files that the visit has written.
	scripts   []script
	stepCount int
	// isInterrupted is set by a command without a reply, after which the files are unknown.
	isInterrupted atomic.Bool
}

type script struct {
	path, word, hash string
	hasRun           bool
}

// step is a command, and its facts without their source.
type step struct {
	command, stdin, output string
	facts                  []fact
}

// largeUploadSize exceeds what an emulator reports of a file.
const largeUploadSize = 300 << 10

func hashText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func (g *generatedVisit) generateStep() step {
	g.stepCount++
	word := fmt.Sprintf("w%xs%de", g.source.AsSlice(), g.stepCount)
	content, kind := "echo "+word+"\n", g.random.IntN(10)
	written := script{path: "/tmp/" + word, word: word, hash: hashText(content)}
	if len(g.scripts) == 0 {
		kind %= 4
	}
	existing := new(script)
	if kind >= 4 {
		existing = &g.scripts[g.random.IntN(len(g.scripts))]
	}
	switch url := "http://files.example.test/" + word; kind {
	case 0, 1:
		g.scripts = append(g.scripts, written)
		return step{command: fmt.Sprintf("echo 'echo %s' > %s", word, written.path), facts: []fact{{kind: factWrite, name: written.path, hash: written.hash}}}
	case 2:
		facts := []fact{{kind: factWrite, name: written.path, hash: written.hash}}
		if g.random.IntN(3) == 0 { // All have one size. Only the upload has a hash on every machine.
			content += strings.Repeat("#", largeUploadSize-len(content))
			written.hash, facts = hashText(content), nil
		}
		g.scripts = append(g.scripts, written)
		return step{command: "cat > " + written.path, stdin: content, facts: append(facts, fact{kind: factUpload, name: written.path, hash: written.hash})}
	case 3:
		return step{command: "echo " + word, output: word + "\n"}
	case 4:
		return step{command: "wget -q -O /dev/null " + url, facts: []fact{{kind: factRequest, name: url}}}
	case 5:
		destination := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.8"), uint16(20_000+g.stepCount))
		return step{command: fmt.Sprintf("echo %s > /dev/udp/%s/%d", word, destination.Addr(), destination.Port()), facts: []fact{{kind: factAttempt, name: destination.String()}}}
	case 6:
		if existing.hasRun { // An earlier version that has not run could be merged with this one.
			written.path, written.hasRun = existing.path, true
			*existing = written
			return step{
				command: fmt.Sprintf("echo 'echo %s' > %s; sh %[2]s", word, written.path), output: word + "\n",
				facts: []fact{{kind: factWrite, name: written.path, hash: written.hash}, {kind: factRun, name: written.path, hash: written.hash}},
			}
		}
	}
	existing.hasRun = true
	command := []string{"sh %s", "bash -o pipefail /var/run/..%s", "chmod +x %s; sh < %[1]s"}[g.random.IntN(3)]
	return step{
		command: fmt.Sprintf(command, existing.path) + " # " + word, output: existing.word + "\n", facts: []fact{{kind: factRun, name: existing.path, hash: existing.hash}},
	}
}

// runConnection sends a few commands on a new connection. It calls beforeStep before each.
func (g *generatedVisit) runConnection(beforeStep func()) {
	socket := g.dial(1)[0]
	defer socket.Close()
	conn, channels, requests, err := ssh.NewClientConn(socket, "target", &ssh.ClientConfig{
		User: g.User, Auth: []ssh.AuthMethod{ssh.Password(g.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	if err != nil {
		g.t.Logf("%s cannot log in: %v", socket.LocalAddr(), err)
		return
	}
	client := ssh.NewClient(conn, channels, requests)
	for remainingCount := 1 + g.random.IntN(4); remainingCount > 0 && !g.isInterrupted.Load(); remainingCount-- {
		beforeStep()
		var channels sync.WaitGroup
		if next := g.generateStep(); g.random.IntN(4) > 0 {
			g.runStep(client, next)
		} else { // A handoff then overlaps the step.
			overlapping := step{command: fmt.Sprintf("%s # w%xt%de", trigger, g.source.AsSlice(), g.stepCount), output: triggerReply + "\n"}
			channels.Go(func() { g.runStep(client, next) })
			channels.Go(func() { g.runStep(client, overlapping) })
		}
		channels.Wait()
	}
}

func (g *generatedVisit) runStep(client *ssh.Client, next step) {
	var output bytes.Buffer
	session, err := client.NewSession()
	if err == nil {
		session.Stdin, session.Stdout = strings.NewReader(next.stdin), &output
		err = session.Run(next.command)
	}
	if err != nil {
		g.isInterrupted.Store(true)
		g.t.Logf("%s: %q has the error %v", client.LocalAddr(), next.command, err)
	} else if output.String() != next.output {
		g.t.Errorf("%s: %q has the output %q, expected %q", client.LocalAddr(), next.command, &output, next.output)
	}
	g.record.mutex.Lock()
	defer g.record.mutex.Unlock()
	for _, caused := range append(next.facts, fact{kind: factCommand, name: next.command}) {
		caused.source = client.LocalAddr().String()
		if g.record.possible[caused]++; err == nil {
			g.record.confirmed[caused]++
		}
	}
}

// generatedLoad is a number of visits at one address.
type generatedLoad struct {
	loadRecord
	visits []*generatedVisit
}

func newGeneratedLoad(v visitor, visitCount int, seed uint64) *generatedLoad {
	load := &generatedLoad{loadRecord: loadRecord{confirmed: map[fact]int{}, possible: map[fact]int{}}}
	for index := range visitCount {
		load.visits = append(load.visits, &generatedVisit{visitor: v.withSource(index), record: &load.loadRecord, random: rand.New(rand.NewPCG(seed, uint64(index)))})
	}
	return load
}

// runRound gives each visit two connections, and calls injectFault while the other clients go on.
func (l *generatedLoad) runRound(injectFault func()) {
	const clientCount = 6
	var clients sync.WaitGroup
	var visitCount, stepCount atomic.Int64
	countStep := func() {
		if stepCount.Add(1) == int64(len(l.visits)) {
			injectFault()
		}
	}
	for range clientCount {
		clients.Go(func() {
			for count := int(visitCount.Add(1)); count <= len(l.visits); count = int(visitCount.Add(1)) {
				l.visits[count-1].runConnection(countStep)
				l.visits[count-1].runConnection(countStep)
			}
		})
	}
	clients.Wait()
}
