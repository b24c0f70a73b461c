package programs

import (
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// renderRecorded returns the persona's value for key.
func (c *invocation) renderRecorded(key string) text.Text {
	value, isRecorded := c.Render(key)
	c.RequireSupport(isRecorded)
	return value
}

// UnameOptions lists the options of uname in the order of their output.
const UnameOptions = "snrvmpio"

func runUname(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	var words []text.Text
	for _, letter := range UnameOptions {
		value := c.renderRecorded(profile.PrefixOutput + "uname -" + string(letter)).TrimRight("\n")
		isSelected := c.hasOption(string(letter)) || len(c.options) == 0 && letter == 's'
		if c.hasOption("a") {
			isSelected = value.Data != "unknown"
		}
		if isSelected {
			words = append(words, value)
		}
	}
	c.PrintFormat("%s\n", text.Join(words, " "))
}

func runWhoami(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	c.PrintFormat("%s\n", c.Account.Name)
}

func runID(c *invocation) {
	account := c.Account
	c.RequireSupport(len(c.operands) == 0 && (len(c.options) == 0 || c.hasOption("u") != c.hasOption("g")))
	id, name := account.UID, account.Name
	if c.hasOption("g") {
		id, name = account.GID, c.GetGroupName(account.GID)
	}
	if !c.hasOption("n") {
		name = strconv.Itoa(id)
	}
	if len(c.options) > 0 {
		c.PrintFormat("%s\n", name)
		return
	}
	primaryGroup := text.Format("%d(%s)", account.GID, c.GetGroupName(account.GID))
	c.PrintFormat("uid=%d(%s) gid=%s groups=%s", account.UID, account.Name, primaryGroup, primaryGroup)
	for _, group := range c.listSupplementaryGroups() {
		c.PrintFormat(",%d(%s)", group.GID, group.Name)
	}
	c.Print(text.New("\n"))
}

func (c *invocation) listSupplementaryGroups() []profile.Group {
	return slices.DeleteFunc(slices.Clone(c.Profile.Groups), func(group profile.Group) bool {
		return group.GID == c.Account.GID || !slices.Contains(group.Members, c.Account.Name)
	})
}

func runGroups(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	names := c.GetGroupName(c.Account.GID)
	for _, group := range c.listSupplementaryGroups() {
		names += " " + group.Name
	}
	c.PrintFormat("%s\n", names)
}

func runPrintenv(c *invocation) {
	if len(c.operands) == 0 {
		runEnv(c)
	}
	for name := range c.visitOperands {
		c.RequireSupport(!strings.Contains(name.Data, "="))
		if slices.ContainsFunc(c.Environment, func(pair text.Text) bool { return strings.HasPrefix(pair.Data, name.Data+"=") }) {
			c.PrintFormat("%s\n", c.Getenv(name.Data))
		} else {
			c.status = 1
		}
	}
}

func runClear(c *invocation) { c.printReplyOf("env TERM=" + c.Getenv("TERM").Data + " clear") }

// runTop has only the failure without a terminal.
func runTop(c *invocation) {
	c.RequireSupport(c.Terminal == nil && c.Arguments[0].Data == "top")
	c.printReplyOf("env -u TERM top")
}

func (c *invocation) printReplyOf(commandLine string) {
	var isRecorded bool
	c.status, isRecorded = PrintRecordedReply(c.Process, text.New(commandLine).SplitWords())
	c.RequireSupport(isRecorded && len(c.operands) == 0)
}

func runCrontab(c *invocation) {
	c.RequireSupport(c.hasOption("l") && len(c.operands) == 0)
	if c.hasOption("l") {
		c.WriteStream(kernel.Stderr, text.Format("no crontab for %s\n", c.Account.Name))
		c.status = 1
	}
}

func runEnv(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	for _, pair := range c.Environment {
		c.PrintFormat("%s\n", pair)
	}
}

// SearchPath returns the path of the first executable called name in directories,
// a value of PATH.
func SearchPath(p *kernel.Process, directories, name text.Text) (path text.Text, ok bool) {
	if max(directories.Len(), name.Len()) > vfs.PathSizeLimit {
		p.MarkUnsupported()
		return name, false
	}
	for _, directory := range directories.Split(":") {
		if directory.Data == "" {
			directory = text.New(".")
		}
		if path = vfs.JoinPath(directory, name); p.SpendBudget(path.EstimateMemory()) && isExecutable(p, path) {
			return path, true
		}
	}
	return name, false
}

func isExecutable(p *kernel.Process, path text.Text) bool {
	node, err := p.Stat(path.Data)
	return err == nil && node.HasType(vfs.TypeRegular) && p.FileSystem.CheckAccess(node, vfs.Execute) == nil
}

func runWhich(c *invocation) {
	// which is a shell script, and sh complains about a removed working directory.
	c.RequireSupport(!c.Directory.IsRemoved())
	if len(c.operands) == 0 {
		c.status = 1
	}
	for path := range c.visitOperands {
		var isFound bool
		if strings.Contains(path.Data, "/") {
			isFound = isExecutable(c.Process, path)
		} else {
			path, isFound = SearchPath(c.Process, c.Getenv("PATH"), path)
		}
		if isFound {
			c.PrintFormat("%s\n", path)
		} else {
			c.status = 1
		}
	}
}

// runLscpu wraps the second column at the terminal's width, as libsmartcols does.
func runLscpu(c *invocation) {
	const minimumValueWidth = 20
	c.RequireSupport(len(c.operands) == 0)
	width := c.GetOutputWidth()
	if width == 0 {
		c.Print(c.renderRecorded(profile.PrefixOutput + "lscpu"))
		return
	}
	lines := c.renderRecorded(profile.PrefixTerminalOutput + "lscpu").TrimRight("\n").Split("\n")
	indent := strings.LastIndexByte(lines[0].Data, ' ') + 1
	c.RequireSupport(width >= indent+minimumValueWidth)
	width = max(width, indent+minimumValueWidth)
	for _, line := range lines {
		for line.Len() > width {
			c.PrintFormat("%s\n", line.Slice(0, width))
			line = text.Format("%*s%s", indent, "", line.SliceFrom(width))
		}
		c.PrintFormat("%s\n", line)
	}
}
