// Package programs emulates the external commands of the cheap shell decoy, after
// GNU coreutils 9, grep 3, gawk 5 and procps-ng 4. A program marks its reply as
// unsupported whenever it departs from the real one.
package programs

import (
	"crypto/md5"
	"crypto/sha1"
	"os"
	"path"
	"regexp"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// errorStatus is the exit status of awk, grep and ls after an error.
const errorStatus = 2

type program struct {
	// options lists the supported options as getopt(3) does.
	options string
	run     func(*invocation)
}

var programsByName = map[string]program{
	"awk":       {"F:v:", runAwk},
	"base64":    {"dw:", runBase64},
	"basename":  {"", runBasename},
	"cat":       {"n", runCat},
	"chattr":    {"afi", runChattr},
	"chmod":     {"R", runChmod},
	"clear":     {"", runClear},
	"cp":        {"frR", runCp},
	"crontab":   {"l", runCrontab},
	"cut":       {"b:c:d:f:s", runCut},
	"date":      {"u", runDate},
	"df":        {"Thk", runDf},
	"dirname":   {"", runDirname},
	"egrep":     {grepOptions, runGrep},
	"env":       {"", runEnv},
	"fgrep":     {grepOptions, runGrep},
	"free":      {"bghkm", runFree},
	"gawk":      {"F:v:", runAwk},
	"getent":    {"", runGetent},
	"grep":      {grepOptions, runGrep},
	"groups":    {"", runGroups},
	"head":      {"c:n:", runHead},
	"id":        {"gnu", runID},
	"killall":   {"q", runKillall},
	"last":      {"n:", runLast},
	"ls":        {"1Aadhl", runLs},
	"lscpu":     {"", runLscpu},
	"md5sum":    {"", runDigest(md5.New)},
	"mkdir":     {"p", runMkdir},
	"mktemp":    {"d", runMktemp},
	"mv":        {"f", runMv},
	"pgrep":     {"acflx", runPgrep},
	"pidof":     {"", runPidof},
	"pkill":     {"fx", runPkill},
	"printenv":  {"", runPrintenv},
	"ps":        {"Aaefo:p:uwx", runPs},
	"rm":        {"Rfr", runRm},
	"scp":       {"dfprtv", runScp},
	"sed":       {"Ee:nr", runSed},
	"sha1sum":   {"", runDigest(sha1.New)},
	"sha256sum": {"", runSHA256Sum},
	"sleep":     {"", runSleep},
	"sort":      {"nru", runSort},
	"tail":      {"n:", runTail},
	"tee":       {"a", runTee},
	"top":       {"", runTop},
	"touch":     {"", runTouch},
	"tr":        {"ds", runTr},
	"tty":       {"", runTty},
	"uname":     {"aimnoprsv", runUname},
	"uniq":      {"c", runUniq},
	"uptime":    {"ps", runUptime},
	"users":     {"", runUsers},
	"w":         {"", runW},
	"wc":        {"clw", runWc},
	"which":     {"", runWhich},
	"who":       {"b", runWho},
	"whoami":    {"", runWhoami},
	"xargs":     {"", runXargs},
}

// Run runs the program that p has executed and returns its exit status.
func Run(p *kernel.Process) int {
	commandLine := text.Join(append([]text.Text{text.New(p.GetName())}, p.Arguments[1:]...), " ").Data
	p.CheckSupport(commandLine)
	if p.GetName() != "awk" { // its variables keep their fields
		p.EscalateIfTimeDependent(p.Arguments...)
	}
	if status, isRecorded := PrintRecordedReply(p, p.Arguments); isRecorded {
		return status
	}
	if emulated, ok := programsByName[p.GetName()]; ok {
		call := &invocation{Process: p, options: map[byte][]text.Text{}}
		call.parseArguments(emulated.options)
		emulated.run(call)
		return call.status
	}
	output, isRecorded := p.Render(profile.PrefixOutput + commandLine)
	p.RequireSupport(isRecorded)
	p.Print(output)
	return 0
}

// PrintRecordedReply answers the command arguments as the full machine did, if the persona has that reply.
func PrintRecordedReply(p *kernel.Process, arguments []text.Text) (status int, isRecorded bool) {
	name := path.Base(arguments[0].Data)
	commandLine := name + text.Join(arguments, " ").Data[arguments[0].Len():]
	reply, isRecorded := p.Profile.FindReply(commandLine, p.Account.UID == 0, p.Identity)
	if !isRecorded || strings.Count(commandLine, " ") != len(arguments)-1 {
		return 0, false
	}
	if len(p.Binding.Listeners) > 0 && serviceListing.MatchString(commandLine) {
		return 0, false
	}
	namesProgram := strings.Contains(reply.Output.Data, name+":") || strings.Contains(reply.Output.Data, "Usage: "+name)
	p.RequireSupport(arguments[0].Data == name || !namesProgram)
	p.RequireSupport(p.Terminal == nil || reply.IsSameOnTerminal && p.Terminal.ColumnCount >= profile.TerminalWidth || !p.IsTerminal(kernel.Stdout))
	p.RequirePOSIXLocale("LC_MESSAGES")
	descriptor := kernel.Stdout
	if reply.IsStderr {
		descriptor = kernel.Stderr
	}
	if name == "ifconfig" && p.Profile.ModelCPUCount > 0 {
		reply.Output = updateTraffic(reply.Output, p.Identity.Host)
	}
	p.WriteStream(descriptor, reply.Output)
	return reply.Status, true
}

// invocation is one run of an emulated program.
type invocation struct {
	*kernel.Process
	// options holds the values of each option that was given, in order.
	options  map[byte][]text.Text
	operands []text.Text
	// usesColor is true for --color=auto on a terminal.
	usesColor bool
	// hasPrintedColor is true once ls has reset the terminal's attributes.
	hasPrintedColor bool
	// hasFatalError makes readInputs skip the remaining operands.
	hasFatalError bool
	// hasVolatileInput is set by escalateIfVolatile.
	hasVolatileInput bool
	status           int
}

// fail prints a diagnostic and sets the exit status.
func (c *invocation) fail(status int, format string, arguments ...any) {
	c.WriteStream(kernel.Stderr, text.Format("%s: %s\n", c.Arguments[0], text.Format(format, arguments...)))
	c.status = status
}

// failWithError is like fail, and appends the description of err.
func (c *invocation) failWithError(status int, err error, format string, arguments ...any) {
	c.fail(status, "%s: %s", text.Format(format, arguments...), vfs.DescribeError(err))
}

// listOperands returns the operands, or fallback if there are none.
func (c *invocation) listOperands(fallback string) []text.Text {
	if len(c.operands) == 0 {
		return []text.Text{text.New(fallback)}
	}
	return c.operands
}

// readInputs calls consume for each operand, or for stdin if there is none, and
// report for each that cannot be opened or read.
func (c *invocation) readInputs(report func(name text.Text, err error), consume func(name text.Text, input *kernel.Reader)) {
	for _, name := range c.listOperands("-") {
		input := &kernel.Reader{Process: c.Process, File: c.Files[kernel.Stdin]}
		if name.Data != "-" {
			input.File, input.Err = c.Open(name, os.O_RDONLY, 0)
		}
		if c.hasFatalError || !c.SpendBudget(kernel.StepCost) {
			return
		}
		if input.Err == nil && c.acceptInput(name, input.File) {
			consume(name, input)
		}
		if input.Err != nil {
			report(name, input.Err)
		}
	}
}

// acceptInput reports whether input can be read without feeding on its own output.
func (c *invocation) acceptInput(name text.Text, input kernel.File) bool {
	source, isDiskInput := input.(kernel.DiskFile)
	switch target, isDiskOutput := c.Files[kernel.Stdout].(kernel.DiskFile); {
	case !isDiskInput || !isDiskOutput || source.Node != target.Node || !source.Node.HasType(vfs.TypeRegular):
		return true
	case c.GetName() == "grep" && !c.hasOption("cq"):
		c.fail(errorStatus, "%s: input file is also the output", formatGrepName(name))
	case source.Node.Size == 0 && (len(c.operands) <= 1 || c.GetName() == "cat"):
		return true
	case c.GetName() == "cat":
		c.fail(1, "%s: input file is output file", c.quoteIfNeeded(name))
	default:
		c.MarkUnsupported() // the result depends on the program's buffering
	}
	return false
}

// reportFileError is the usual report function of readInputs.
func (c *invocation) reportFileError(name text.Text, err error) {
	c.failWithError(1, err, "%s", c.quoteIfNeeded(name))
}

// serviceListing matches the recorded commands whose replies depend on the services of the address.
var serviceListing = regexp.MustCompile(`^(ss |netstat -\w*l|systemctl list-units)`)
