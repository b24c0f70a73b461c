package shell_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// grammar generates the command lines of the workload format. It leaves out what
// two real machines would not agree on: derivatives of volatile values, process
// lists that race with a fork, and two stages of a pipeline that both print.
var grammar = map[string][]string{
	"line": {"<list>", "<list>", "<list>; <list>", "<list>; echo $?", "<list> # comment"},
	"list": {"<command>", "<command>", "<command> && <command>", "<command> || <command>", "<command> && <command> || <command>"},
	"command": {
		"<stable>", "<stable>", "<change>", "<change>", "<change> <errors>", "<volatile>", "<stable> <errors>", redirectedCommand, "echo <words> <output>",
		"<name>=<word>", "export <name>=<word>", "export <name>", "<name>=$(<stable>)", "echo $(<stable>)", `echo "$(<stable>)"`,
		"V=$(<identifier>); echo x $V y", "<identifier> > /tmp/v; cat /tmp/v", `echo "at $(<token>)" | cut -d' ' -f2-`,
	},
	"stable": {"<source>", "<source>", "<filter> <path>", "<filter> <path> <path>", "<source> 2>&1 | <filter>",
		"<source> 2>&1 | <stream>", "cat <system> 2>&1 | <stream>", "<source> 2>/dev/null | <filter> | <filter>"},
	"source": {
		"uname", "uname <uname>", "uname <uname> <uname>", "hostname", "whoami", "id", "pwd", "nproc", "lscpu", "which <program>", "which <program> <program>",
		"crontab -l", "echo <words>", "echo -n <words>", "echo -e <escapes>", "echo -ne <escapes> <word>", "cat <path>", "cat <path> <path>",
		"ls", "ls -a", "ls <own>", "ls -a <own> <own>", "ls -h /etc", "ls /", "echo <base64> | base64 -d", "base64 <own>",
		"ps -p 1 -o comm=", "ps -p 9 -o comm=", "kill -0 1", "kill -0 $$", "kill -0 9999", "missing-program",
		"echo <glob>", "ls -d <glob>", "printf '%s-%3s\\n' <words>", "test <flag> <own>",
	},
	"filter": {
		"cat", "head", "head -n <count>", "head -n<count>", "head -c <count>", "head -<count>", "tail", "tail -n <count>", "tail -n +<count>",
		"wc", "wc -l", "wc -c", "wc -lc", "grep <pattern>", "grep -c <pattern>", "grep -i <pattern>", "grep -ci <pattern>", "sha256sum",
		"cut -d<delimiter> -f<positions>", "cut -d <delimiter> -f <positions>", "cut -f<positions>",
		"awk '{print $<count>}'", "awk '{print $1, $<count>}'", "awk '{ print $2,$1 }'",
		"grep <match> '<regexp>'", "grep -E <match> '(<regexp>|<regexp>)+'", "md5sum",
	},
	"stream": {
		"sort", "sort -r", "sort -n", "sort -u", "uniq", "uniq -c", "cat -n", "tr <set> <set>", "tr -d <set>", "tr -s <set>", "tr -s <set> <set>",
		"sed '<edit>'", "sed -n '<edit>;<edit>'", "sed -e '<edit>' -e '<edit>'", "awk '<rule>'", "awk -F<delimiter> '<rule>; <rule>'",
	},
	"glob":    {"*", "*/*", ".*", "[a-d]*", "?", "*/", "'g '*", "/tmp/w/*.txt"},
	"flag":    {"-e", "-f", "-d", "-s", "-w", "-x"},
	"match":   {"", "-o", "-v", "-c", "-m1", "-oi"},
	"regexp":  {"<atom>", "<atom><atom>", "^<atom>", "<atom>$", "<atom>*<atom>", "<atom><atom>*"},
	"atom":    {"a", "o", ".", ":", " ", "[a-f]", "[^a-z]", "[[:digit:]]", `\.`},
	"set":     {"a", "a-z", "' '", `'\n'`, "0-9:", "oO"},
	"edit":    {"<address>p", "<address>d", "2q", "<address>s/<regexp>/<&>/", "s/<regexp>//g", `s/\(<atom>*\)<atom>/\1-/gp`},
	"address": {"", "2", "1,3", "$", "/<regexp>/"},
	"rule": {
		"<test>", "<test> {print <value>}", "{print <value>, <value> <value>}", "{n += <value>} END {print n}", "{if (<test>) next; print NR}",
		`{printf "%5s|%d|%.1f\n", <value>, <value>, <value>}`, "<test> {exit}",
	},
	"test":  {"/<regexp>/", "$1 !~ /<regexp>/", "<value> < <value>", "<value> == <value>", "<value> && NR >= 2", "!(<value>)"},
	"value": {"$1", "$2", "$3", "$NF", "NF", "NR", `"root"`, "<count>", "($3 / 7)", "(NR * 2 - 1)", "unset"},
	"change": {
		"mkdir <own>", "mkdir -p <own>", "mkdir -p <own> <own>", "touch <own>", "touch <own> <own>", "cp <path> <own>", "cp <own> <own> <own>",
		"mv <own> <own>", "rm <own>", "rm -f <own>", "rm -r <own>", "rm -rf <own> <own>", "chmod <mode> <own>", "cd <own> && pwd; cd /tmp/w",
	},
	"identifier": {"echo $$", "cat /proc/sys/kernel/random/uuid", "mktemp", "mktemp -d"},
	"token":      {"date", "date +%s", "cat /proc/uptime", "<identifier>", "<identifier>"},
	"volatile": {
		"<token>", "<table>", "<table> 2>&1 | head -n <count>", "<table> 2>&1 | tail -n <count>", "<table> 2>&1 | wc -l", "echo $RANDOM", "ps aux", "ps aux | head -n 5",
		"ps -p $$ -o comm=", "ps -p 1", "w", "free -m | grep Mem | awk '{print $2, $<count>}'", "df -h | awk '{print $1, $5}'", "uptime | cut -d, -f4-",
		"cut -d. -f1 /proc/uptime", "date | awk '{print $4}'", "ls -lh $(which ls)", "grep -i ^mem /proc/meminfo | awk '{print $2}'",
	},
	"table": {"uptime", "free", "free -m", "df", "df -h", "df -h /tmp", "cat /proc/meminfo", "ls -l", "ls -la", "ls -lah <own>", "ls -l <own> <own>", "ls -lh /etc/passwd"},
	"path":  {"<own>", "<own>", "<own>", "<system>"},
	"system": {
		"/etc/os-release", "/etc/passwd", "/etc/hostname", "/etc/issue", "/proc/version", "/proc/mounts", "/proc/1/cgroup", "/etc/missing",
	},
	"own":       {"a", "a", "b", "b", ".c", "d", "d/", "d/a", "d/e", "e/f", "./a", "/tmp/w/b", "'g h'", "../w/a", "a/x", "long-file-name.txt"},
	"output":    {"> <own>", ">> <own>", "><own> 2>&1", "> /dev/null", "2>&1 >><own>"},
	"errors":    {"2>&1", "2>/dev/null"},
	"words":     {"<word>", "<word> <word>", "<word><word>   <word>"},
	"word":      {"root", "a:b:c", "x,y", "'one  two'", `"$<name> z"`, "$<name>", "${<name>}", "$?", "$((<sum>))", `""`, `'$A'`, `"it's"`, `\$`, `"\"\\"`, "$HOME", "$USER"},
	"sum":       {"<count>", "<count>+<sum>", "<count> * <count>", "<count> - <sum>", "(<sum>)*<count>"},
	"escapes":   {`'a\tb'`, `"1\n2\n3"`, `'\x41\x7a'`, `'\0101\\'`, `'a\cb'`, `'\q'`},
	"name":      {"A", "B", "long_name"},
	"count":     {"0", "1", "1", "2", "2", "3", "5", "12"},
	"uname":     {"-a", "-s", "-v", "-n", "-r", "-m", "-snr", "-mv"},
	"program":   {"ls", "sh", "awk", "missing", "sshd"},
	"base64":    {"Y2hlY2s=", "YQo=", "YWJj", "YQ==Yg==", "YQ", "YWJ", "'YW J'", "%"},
	"pattern":   {"root", "^root", "Linux", "a", "ID", "'one  two'", "^PRETTY", "x:1", "bin/bash", "1.0"},
	"delimiter": {":", "' '", ",", "="},
	"positions": {"1", "2", "1,3", "2-", "1-2", "7,1"},
	"mode":      {"755", "700", "0777", "+x", "u+x", "go-r", "a+rw", "u=rwx,g=,o+t", "4755", "9"},
}

var nonterminal = regexp.MustCompile(`<[a-z]\w+>`)

const redirectedCommand = "<stable> <output>"

// readingPipeline matches a pipeline whose first stage may read the working directory.
var readingPipeline = regexp.MustCompile(`^(ls|test|base64|cat [^|]*( [^/2|]|/tmp/w)|cat [^/]|echo [^|]*[*?]).* \| `)

func generate(random *rand.Rand, symbol string) string {
	choices := grammar[strings.Trim(symbol, "<>")]
	choice := choices[random.IntN(len(choices))]
	if choice == redirectedCommand {
		command, output := generate(random, "stable"), generate(random, "output")
		if readingPipeline.MatchString(command) { // The last stage would open its file while the first reads.
			command = "{ " + command + "; }"
		}
		return command + " " + output
	}
	return nonterminal.ReplaceAllStringFunc(choice, func(inner string) string { return generate(random, inner) })
}

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// runSeeds runs test for each seed, with a session pair of a random user and locale.
func runSeeds(t *testing.T, stream uint64, test func(*sessionPair, *rand.Rand)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), stream))
			test(openPair(t, chooseOne(random, "root", "admin"), chooseOne(random, "LANG=C", "LANG=C.UTF-8", "LANG=xx_XX.UTF-8")), random)
		})
	}
}

const (
	linesPerSession = 100
	prepareFiles    = "mkdir -p /tmp/w/d; cd /tmp/w; echo root:x:1 > a; cat /etc/passwd > b; echo one two > d/a"
)

func TestGeneratedCommandsMatchSandbox(t *testing.T) {
	runSeeds(t, 1, func(pair *sessionPair, random *rand.Rand) {
		pair.expectExact(runCommand(prepareFiles))
		for range linesPerSession {
			if !pair.compare(runCommand("cd /tmp/w; " + generate(random, "line"))) {
				return
			}
		}
	})
}

func TestGeneratedTerminalLinesMatchSandbox(t *testing.T) {
	runSeeds(t, 2, func(pair *sessionPair, random *rand.Rand) {
		pair.expectExact(startTerminal(chooseOne(random, "dumb", "xterm", "xterm-256color"), chooseOne(random, 60, 80, 500)))
		pair.expectExact(typeLine(prepareFiles))
		for range linesPerSession {
			if !pair.compare(typeLine(generate(random, "line"))) {
				return
			}
		}
	})
}
