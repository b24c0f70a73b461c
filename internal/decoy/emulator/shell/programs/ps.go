package programs

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
)

type psColumn struct {
	header string
	// width is negative for a column that is aligned to the left, and zero for PIDs.
	width  int
	format func(*invocation, kernel.ProcessStatus) text.Text
}

var psColumns = map[string]psColumn{
	"user": {"USER", -8, formatUser},
	"uid":  {"UID", 5, func(_ *invocation, p kernel.ProcessStatus) text.Text { return text.New(strconv.Itoa(p.UID)) }},
	"pid":  {"PID", 0, func(_ *invocation, p kernel.ProcessStatus) text.Text { return kernel.FormatPID(p.PID) }},
	"ppid": {"PPID", 0, func(_ *invocation, p kernel.ProcessStatus) text.Text { return kernel.FormatPID(p.ParentPID) }},
	"pcpu": {"%CPU", 4, func(*invocation, kernel.ProcessStatus) text.Text { return text.NewField(text.Gauge, "0.0") }},
	"pmem": {"%MEM", 4, formatMemoryShare},
	"vsz":  {"VSZ", 6, func(_ *invocation, p kernel.ProcessStatus) text.Text { return kernel.FormatGauge(int64(p.VirtualKiB)) }},
	"rss":  {"RSS", 5, func(_ *invocation, p kernel.ProcessStatus) text.Text { return kernel.FormatGauge(int64(p.ResidentKiB)) }},
	"tty":  {"TT", -8, formatTerminal}, "tname": {"TTY", -8, formatTerminal},
	"uid_hack":   {"UID", -8, formatUser},
	"c":          {"C", 2, func(*invocation, kernel.ProcessStatus) text.Text { return kernel.FormatGauge(0) }},
	"stime":      {"STIME", 5, formatStartTime},
	"stat":       {"STAT", -4, formatState},
	"start_time": {"START", 5, formatStartTime},
	"bsdtime": {"TIME", 6, func(_ *invocation, p kernel.ProcessStatus) text.Text {
		return text.NewField(text.Duration, fmt.Sprintf("%d:%02d", p.CPUSeconds/60, p.CPUSeconds%60))
	}},
	"time": {"TIME", 8, func(_ *invocation, p kernel.ProcessStatus) text.Text {
		return text.NewField(text.Duration, fmt.Sprintf("%02d:%02d:%02d", p.CPUSeconds/3600, p.CPUSeconds/60%60, p.CPUSeconds%60))
	}},
	"comm": {"COMMAND", -15, formatName}, "ucmd": {"CMD", -15, formatName},
	"args": {"COMMAND", -27, formatCommandLine}, "cmd": {"CMD", -27, formatCommandLine},
}

var psAliases = map[string]string{"%cpu": "pcpu", "%mem": "pmem", "command": "args"}

func formatUser(c *invocation, p kernel.ProcessStatus) text.Text {
	return text.New(c.GetUserName(p.UID))
}

func formatTerminal(_ *invocation, p kernel.ProcessStatus) text.Text { return text.New(p.Terminal) }

func formatName(_ *invocation, p kernel.ProcessStatus) text.Text { return text.New(p.Name) }

func formatCommandLine(c *invocation, p kernel.ProcessStatus) text.Text {
	command := p.Command.ReplaceAll("\n", " ")
	c.RequireSupport(text.IsPrintable(command.Data))
	return command
}

func formatMemoryShare(c *invocation, p kernel.ProcessStatus) text.Text {
	permille := int64(p.ResidentKiB) * 1000 / c.GetMemorySize()
	return text.NewField(text.Gauge, fmt.Sprintf("%d.%d", permille/10, permille%10))
}

func formatState(_ *invocation, p kernel.ProcessStatus) text.Text {
	return text.Concat(text.NewField(text.ProcessState, p.State[:1]), text.New(p.State[1:]))
}

func formatStartTime(c *invocation, p kernel.ProcessStatus) text.Text {
	now, start := c.ToLocalTime(time.Now()), c.ToLocalTime(c.Binding.BootTime.Add(p.StartDelay))
	switch {
	case start.Year() != now.Year():
		return text.New(start.Format("2006"))
	case start.YearDay() != now.YearDay():
		return text.New(start.Format("Jan02"))
	default:
		return text.NewField(text.TimeOfDay, start.Format("15:04"))
	}
}

// selectFormat returns the columns of ps, and its BSD options. ps reads -aux as aux.
func (c *invocation) selectFormat() (format, bsdOptions string) {
	format = text.Join(c.options['o'], ",").Data
	if len(c.operands) == 0 && !c.hasOption("aux") {
		c.RequireSupport(format == "" || !c.hasOption("f"))
		if c.hasOption("f") {
			return "uid_hack,pid,ppid,c,stime,tname,time,cmd", ""
		}
		return cmp.Or(format, "pid,tname,time,ucmd"), ""
	}
	bsdOptions = strings.TrimPrefix(c.Arguments[1].Data, "-")
	c.RequireSupport(len(c.Arguments) == 2 && slices.Contains([]string{"x", "-x", "ax", "-ax", "ux", "aux", "-aux", "axu", "uax"}, strings.TrimRight(c.Arguments[1].Data, "w")))
	if strings.Contains(bsdOptions, "u") {
		return "user,pid,pcpu,pmem,vsz,rss,tname,stat,start_time,bsdtime,args", bsdOptions
	}
	return "pid,tname,stat,bsdtime,args", bsdOptions
}

func runPs(c *invocation) {
	format, bsdOptions := c.selectFormat()
	isWide := c.hasOption("w") || strings.Contains(bsdOptions, "w")
	c.RequireSupport(c.Getenv("COLUMNS").Data == "" && (!isWide || c.GetOutputWidth() == 0))
	columns := c.parseColumns(format)
	processes := c.selectProcesses(bsdOptions != "" || c.hasOption("Ae"))
	if bsdOptions != "" && !strings.Contains(bsdOptions, "a") {
		processes = slices.DeleteFunc(processes, func(p kernel.ProcessStatus) bool { return p.UID != c.Account.UID })
	}
	if len(processes) == 0 {
		c.status = 1
	}
	if slices.ContainsFunc(columns, func(column psColumn) bool { return column.header != "" }) {
		c.printRow(columns, func(column psColumn) text.Text { return text.New(column.header) })
	}
	for _, process := range processes {
		c.printRow(columns, func(column psColumn) text.Text { return column.format(c, process) })
	}
}

func (c *invocation) parseColumns(format string) (columns []psColumn) {
	const columnCountLimit = 64
	for item := range strings.SplitSeq(format, ",") {
		name, header, hasHeader := strings.Cut(item, "=")
		column, isKnown := psColumns[cmp.Or(psAliases[name], name)]
		if !isKnown || header != "" || len(columns) == columnCountLimit {
			c.MarkUnsupported()
			continue
		}
		if hasHeader {
			column.header = ""
		}
		column.width = cmp.Or(column.width, len(c.Profile.GetString(profile.PrefixFile+"/proc/sys/kernel/pid_max")))
		columns = append(columns, column)
	}
	return columns
}

func (c *invocation) selectProcesses(selectsAll bool) []kernel.ProcessStatus {
	pids := map[int]bool{}
	for _, list := range c.options['p'] {
		for item := range strings.SplitSeq(list.Data, ",") {
			pids[c.parseCount(item)] = true
		}
	}
	c.RequireSupport(!pids[0])
	return slices.DeleteFunc(c.ListProcessStatuses(), func(p kernel.ProcessStatus) bool {
		if selectsAll || len(pids) > 0 {
			return !selectsAll && !pids[p.PID]
		}
		return p.UID != c.Account.UID || p.Terminal != c.Terminal.GetName()
	})
}

// printRow lets a number overflow its column and later columns recover, and
// truncates text unless it is last.
func (c *invocation) printRow(columns []psColumn, getCell func(psColumn) text.Text) {
	var line text.Builder
	start := 0
	for index, column := range columns {
		value, width := getCell(column), max(column.width, -column.width)
		if column.width < 0 && value.Len() > width && index < len(columns)-1 {
			if value = value.Slice(0, width); column.width == psColumns["user"].width {
				value = text.New(value.Data[:width-1] + "+")
			}
		}
		line.AppendSpaces(max(start+max(column.width-value.Len(), 0)-line.Len(), min(index, 1)))
		line.Append(value)
		start += width + 1
	}
	size := line.Len()
	if width := c.GetOutputWidth(); width > 0 && len(columns) > 0 {
		// ps uses as many screen rows as it needs to start the last column.
		const lastMinimumWidth = 3
		last := columns[len(columns)-1].width
		size = min(size, (start-max(last, -last)+lastMinimumWidth+width-2)/width*width)
	}
	c.PrintFormat("%s\n", line.Build().Slice(0, size))
}

func runPgrep(c *invocation) {
	const maxNameSize = 15 // pgrep warns about a longer pattern
	source := c.listOperands("")[0].Data
	c.RequireSupport(len(c.operands) == 1 && (c.hasOption("f") || len(source) <= maxNameSize))
	if c.hasOption("x") {
		source = "^(" + source + ")$"
	}
	pattern, matchCount := c.compilePattern(source, true, false), 0
	for _, process := range c.ListProcessStatuses() {
		subject, isKernelThread := text.New(process.Name), process.VirtualKiB == 0
		if c.hasOption("f") && !isKernelThread {
			subject = formatCommandLine(c, process)
		}
		if process.PID == c.PID || c.findMatches(pattern, subject, 1) == nil {
			continue
		}
		matchCount++
		c.RequireSupport(!isKernelThread || !c.hasOption("afl"))
		switch pid := kernel.FormatPID(process.PID); {
		case c.hasOption("c"):
		case c.hasOption("a"):
			c.PrintFormat("%s %s\n", pid, formatCommandLine(c, process))
		case c.hasOption("l"):
			c.PrintFormat("%s %s\n", pid, process.Name)
		default:
			c.PrintFormat("%s\n", pid)
		}
	}
	if c.hasOption("c") {
		c.PrintFormat("%d\n", matchCount)
	}
	c.status = 1 - min(matchCount, 1)
}

// runPkill answers only if no process matches, when it is pgrep without output.
func runPkill(c *invocation) {
	runPgrep(c)
	c.RequireSupport(c.status == 1)
}

// runKillall answers only for programs that are not running.
func runKillall(c *invocation) {
	const maxNameSize = 14 // A longer name may match a truncated one.
	c.RequireSupport(len(c.operands) > 0)
	runPidof(c)
	for name := range c.visitOperands {
		c.RequireSupport(name.Len() <= maxNameSize && !strings.Contains(name.Data, "/") && text.IsPrintable(name.Data))
		if !c.hasOption("q") {
			c.WriteStream(kernel.Stderr, text.Format("%s: no process found\n", name))
		}
	}
}

// runPidof answers only for a program that is not running.
func runPidof(c *invocation) {
	for name := range c.visitOperands {
		c.RequireSupport(!slices.ContainsFunc(c.ListProcessStatuses(), func(p kernel.ProcessStatus) bool {
			program, _, _ := strings.Cut(p.Command.Data, " ")
			return strings.Contains(p.Name+" "+program, path.Base(name.Data))
		}))
	}
	c.status = 1
}
