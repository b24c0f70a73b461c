package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

var (
	timedLab          = flag.String("timed-lab", "", "`directory` of the running lab that BenchmarkAnalyst uses, from its namespace operator")
	timedBinary       = flag.String("timed-binary", "../../bin/decoysplice", "`executable` that BenchmarkAnalyst times")
	addedSessionCount = flag.Int("added-sessions", 0, "`count` of sessions that BenchmarkAnalyst first adds to the lab")
)

// timedCommands and timedPages have placeholders, which analyst.values replaces.
var timedCommands = []string{
	"sessions index", "sessions campaigns", "sessions campaigns --new 24h", "sessions campaigns --order newest --typed", "sessions campaigns --json",
	"sessions payloads", "sessions payloads --new 24h --json", "sessions aborts", "sessions show {ID}", "sessions show {FULL}",
	"sessions list", "sessions list --typed", "sessions list --has-commands", "sessions list --campaign {CAMPAIGN}", "sessions list --visit {VISIT}",
	"sessions list --hassh {HASSH}", "sessions list --ja4 {HASSH}", "sessions list --url http://files.example.test/absent", "sessions list --rule download",
	"sessions list --persona lab", "sessions list --asn 64501", "sessions list --country ZZ", "sessions list --file-hash {HASH}", "sessions list --command /tmp/proc",
	`sessions list --command-regex \d{9}z?\s{3}`, `sessions list --password-regex ^x\d`, `sessions list --url-regex \.sh$`, "sessions list --exclude source=198.18.0.0/15",
	"export asciicast {ID}", "export wire {ID}", "export pcapng {ID}", "export files {FULL} -o {OUTPUT}", "export files --file-hash {HASH} -o {OUTPUT}",
	"export bundle {FULL}", "export bundle {VISIT}", "export pcapng --visit {VISIT}", "export stix --visit {VISIT}", "export cowrie --visit {VISIT}",
}

// timedPages has routes, each with a condition under which its content is complete.
var timedPages = [][2]string{
	{"new", "has('.novelties .campaign')"}, {"campaigns", "has('.campaign')"}, {"campaigns?new=24h", "has('.campaign')"}, {"payloads", "has('tbody tr')"},
	{"sessions", "has('tbody tr')"}, {"sessions?typed=yes", "has('tbody tr')"}, {"sessions?asn=64501", "has('tbody tr')"}, {`sessions?command-regex=\d{8}-`, "has('tbody tr')"},
	{"sessions/{ID}", "has('.timeline li')"}, {"sessions/{FULL}", "has('.timeline li')"}, {"aborts?period=24h", "has('.abort')"}, {"overview", "has('.chart')"},
	{"top", "has('.ranking') && !document.body.textContent.includes('Counting…')"},
	{"top?has-commands=yes", "has('.ranking') && !document.body.textContent.includes('Counting…')"}, {"backtest", "has('textarea')"},
}

type analyst struct {
	values *strings.Replacer
	// serverPIDs has the lab's capture nodes and indexers, and the console.
	serverPIDs []int
}

// BenchmarkAnalyst times each command and console page. See journal/analyst-times.md.
func BenchmarkAnalyst(b *testing.B) {
	if *timedLab == "" {
		b.Fatal("-timed-lab is empty, expected the directory of a running lab")
	}
	if *addedSessionCount > 0 {
		generateSessions(b, *timedLab, *addedSessionCount)
		writeGeography(b, filepath.Join(*timedLab, "networks.mmdb"))
	}
	a := &analyst{values: strings.NewReplacer()}
	for _, node := range decodeLines[lab.Status](b, a.runCommand(b, "lab status --json"))[0].Nodes {
		if strings.HasPrefix(node.Name, "capture-") || strings.HasPrefix(node.Name, "indexer-") {
			a.serverPIDs = append(a.serverPIDs, node.PID)
		}
	}
	startTime := time.Now()
	a.runCommand(b, "sessions index")
	b.Logf("indexed in %s", time.Since(startTime))
	a.chooseValues(b)
	commands := timedCommands
	for _, field := range index.ListRankedFields() {
		commands = append(commands, "sessions top "+field)
	}
	for _, command := range commands {
		b.Run("command="+strings.ReplaceAll(command, "/", "_"), func(b *testing.B) { a.timeCommand(b, command) })
	}
	b.Run("backtest", func(b *testing.B) { a.timeCommand(b, "rules backtest {RULES} --since 7d") })
	b.Run("pages", a.timePages)
}

func (a *analyst) newCommand(b *testing.B, line string) *exec.Cmd {
	return exec.CommandContext(b.Context(), *timedBinary, append(strings.Fields(a.values.Replace(line)), "--dir", *timedLab)...)
}

func (a *analyst) runCommand(b *testing.B, line string) []byte {
	command := a.newCommand(b, line)
	command.Stderr = os.Stderr
	output, err := command.Output()
	testenv.RequireNoError(b, err)
	return output
}

// chooseValues takes sessions of rare sources, and a visit of about 100 sessions.
func (a *analyst) chooseValues(b *testing.B) {
	findSession := func(filters string) index.Summary {
		return decodeLines[index.Summary](b, a.runCommand(b, "sessions list --json --limit 1 --source 198.19.0.0/16 "+filters))[0]
	}
	var visit string
	for _, ranked := range decodeLines[index.RankedValue](b, a.runCommand(b, "sessions top visit --protocol ssh --json --limit 1000")) {
		if visit == "" || ranked.SessionCount >= 100 {
			visit = ranked.Value
		}
	}
	cheap, payloads := findSession("--has-commands --tier cheap"), decodeLines[index.Payload](b, a.runCommand(b, "sessions payloads --json --order rarest --limit 1"))
	rulesPath := filepath.Join(b.TempDir(), "rules.yaml")
	testenv.RequireNoError(b, os.WriteFile(rulesPath, rules.DefaultFile, 0o644))
	a.values = strings.NewReplacer("{ID}", cheap.ID.String(), "{FULL}", findSession("--tier full").ID.String(), "{VISIT}", visit, "{CAMPAIGN}", cheap.Campaign,
		"{HASSH}", cheap.HASSH, "{HASH}", payloads[0].SHA256, "{OUTPUT}", b.TempDir(), "{RULES}", rulesPath)
}

// measureAction reports the wall time of action, and the CPU time that it returns plus that of the servers.
func (a *analyst) measureAction(b *testing.B, action func() (cpuTime time.Duration)) {
	readServerTime := func() (total time.Duration) {
		const userTimeField, tick = 13, 10 * time.Millisecond
		for _, pid := range a.serverPIDs {
			for _, field := range strings.Fields(string(readFile(b, fmt.Sprintf("/proc/%d/stat", pid))))[userTimeField:][:2] {
				tickCount, err := strconv.Atoi(field)
				testenv.RequireNoError(b, err)
				total += time.Duration(tickCount) * tick
			}
		}
		return total
	}
	cpuTime := -readServerTime()
	for b.Loop() {
		cpuTime += action()
	}
	b.ReportMetric((cpuTime+readServerTime()).Seconds()/float64(b.N), "cpu-s")
}

// etcdInitialization matches the time for which a new process has waited for the kernel's routing lock.
var etcdInitialization = regexp.MustCompile(`init go.etcd.io/etcd/server/v3/embed @\S+ ms, (\S+) ms clock`)

func (a *analyst) timeCommand(b *testing.B, line string) {
	var lockTime time.Duration
	a.measureAction(b, func() time.Duration {
		var errorOutput strings.Builder
		command := a.newCommand(b, line)
		if command.Env, command.Stderr = append(os.Environ(), "GODEBUG=inittrace=1"), &errorOutput; command.Run() != nil {
			b.Fatalf("%s: %s", line, errorOutput.String())
		}
		for _, match := range etcdInitialization.FindAllStringSubmatch(errorOutput.String(), -1) {
			duration, err := time.ParseDuration(match[1] + "ms")
			testenv.RequireNoError(b, err)
			lockTime += duration
		}
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	})
	b.ReportMetric(lockTime.Seconds()/float64(b.N), "lock-s")
}

func (a *analyst) timePages(b *testing.B) {
	output, err := os.Create(filepath.Join(b.TempDir(), "output"))
	testenv.RequireNoError(b, err)
	defer output.Close()
	console := a.newCommand(b, "console --listen 127.0.0.1:0")
	console.Stdout, console.Stderr = output, output
	testenv.RequireNoError(b, console.Start())
	b.Cleanup(func() { _ = console.Wait() }) // The end of b.Context kills it.
	a.serverPIDs = append(a.serverPIDs, console.Process.Pid)
	testenv.WaitUntil(b, "the console listens", func() bool { return consoleAddress.Match(readFile(b, output.Name())) })
	address, tab := consoleAddress.FindStringSubmatch(string(readFile(b, output.Name()))), startChromium(b)
	loadPage := func(b *testing.B, url, condition string) {
		testenv.RequireNoError(b, chromedp.Do(tab, chromedp.Navigate(url)))
		testenv.WaitUntil(b, condition, func() bool {
			isComplete, err := chromedp.Run(tab, chromedp.Evaluate[bool]("((has) => "+condition+")((selector) => document.querySelector(selector) !== null)"))
			testenv.RequireNoError(b, err)
			return isComplete
		})
	}
	loadPage(b, address[1]+"#token="+address[2], timedPages[0][1])
	for _, page := range timedPages {
		b.Run(strings.ReplaceAll(page[0], "/", "_"), func(b *testing.B) {
			a.measureAction(b, func() time.Duration {
				// A new query makes the browser load the whole page.
				loadPage(b, fmt.Sprintf("%s?%d#/%s", address[1], time.Now().UnixNano(), a.values.Replace(page[0])), page[1])
				return 0
			})
			loadPage(b, "about:blank", "true")
		})
	}
}
