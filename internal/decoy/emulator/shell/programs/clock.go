package programs

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// dateConversions lists conversions of date(1), the composite ones first. A part
// of a time has no field type, and is compared exactly. A lone %M or %S would
// differ in the replay, and so is unsupported.
var dateConversions = []dateConversion{
	{"%Y-%m-%d %H:%M:%S", time.DateTime, text.Timestamp}, {"%F %T", time.DateTime, text.Timestamp},
	{"%H:%M:%S", time.TimeOnly, text.TimeOfDay}, {"%T", time.TimeOnly, text.TimeOfDay}, {"%H:%M", "15:04", text.TimeOfDay},
	{"%F", time.DateOnly, ""}, {"%Y", "2006", ""}, {"%y", "06", ""}, {"%m", "01", ""}, {"%d", "02", ""}, {"%H", "15", ""},
	{"%a", "Mon", ""}, {"%b", "Jan", ""}, {"%Z", "MST", ""}, {"%z", "-0700", ""}, {"%%", "%", ""},
}

type dateConversion struct{ directive, layout, fieldType string }

func runDate(c *invocation) {
	c.RequirePOSIXLocale("LC_TIME")
	c.RequireSupport(len(c.operands) <= 1 && c.Getenv("TZ").Data == "")
	now := c.ToLocalTime(time.Now())
	if c.hasOption("u") {
		now = now.UTC()
	}
	if len(c.operands) == 0 {
		c.PrintFormat("%s\n", text.NewField(text.Date, now.Format(time.UnixDate)))
		return
	}
	format, isFormat := strings.CutPrefix(c.operands[0].Data, "+")
	c.RequireSupport(isFormat)
	for format != "" {
		value, size := text.New(format[:1]), 1
		index := slices.IndexFunc(dateConversions, func(conversion dateConversion) bool { return strings.HasPrefix(format, conversion.directive) })
		switch {
		case strings.HasPrefix(format, "%s"):
			value, size = text.NewField(text.Epoch, strconv.FormatInt(now.Unix(), 10)), 2
		case index >= 0:
			conversion := dateConversions[index]
			if value, size = text.New(now.Format(conversion.layout)), len(conversion.directive); conversion.fieldType != "" {
				value = text.NewField(conversion.fieldType, value.Data)
			}
		default:
			c.RequireSupport(format[0] != '%')
		}
		c.Print(value)
		format = format[size:]
	}
	c.Print(text.New("\n"))
}

var sleepOperand = regexp.MustCompile(`^(\d{0,9}\.?\d{1,9})([smhd]?)$`)

func runSleep(c *invocation) {
	const longestSeconds = 1e8
	unitSeconds := map[string]float64{"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}
	if len(c.operands) == 0 {
		c.failUsage("missing operand")
	}
	var seconds float64
	for _, operand := range c.operands {
		match := sleepOperand.FindStringSubmatch(operand.Data)
		if match == nil {
			c.MarkUnsupported()
			return
		}
		count, _ := strconv.ParseFloat(match[1], 64) // the pattern admits only numbers
		seconds += count * unitSeconds[match[2]]
	}
	c.Sleep(time.Duration(min(seconds, longestSeconds) * float64(time.Second)))
}

// listLogins returns the leaders of the sessions that have a terminal.
func (c *invocation) listLogins() []*kernel.Process {
	logins := slices.DeleteFunc(c.ListProcesses(), func(p *kernel.Process) bool { return p.Parent != nil || p.Terminal == nil })
	slices.SortFunc(logins, func(a, b *kernel.Process) int { return a.Terminal.Index - b.Terminal.Index })
	return logins
}

func formatQuantity(count int, unit string) string {
	if count > 1 {
		unit += "s"
	}
	return fmt.Sprintf("%d %s", count, unit)
}

func runUptime(c *invocation) {
	c.RequireSupport(len(c.operands) == 0 && c.Getenv("TZ").Data == "")
	now := c.ToLocalTime(time.Now())
	minutes := int(now.Sub(c.Binding.BootTime).Minutes())
	if len(c.options) > 0 {
		c.RequireSupport(len(c.options) == 1)
		c.PrintFormat("%s\n", c.formatUptimeOption(minutes))
		return
	}
	uptime := fmt.Sprintf("%2d:%02d", minutes/60%24, minutes%60)
	if minutes/60%24 == 0 {
		uptime = fmt.Sprintf("%d min", minutes%60)
	}
	if days := minutes / 60 / 24; days > 0 {
		uptime = formatQuantity(days, "day") + ", " + uptime
	}
	c.PrintFormat(" %s up %*s,  %s,  load average: %s\n", text.NewField(text.TimeOfDay, now.Format(time.TimeOnly)),
		len(uptime), text.NewField(text.Uptime, strings.TrimSpace(uptime)),
		formatQuantity(len(c.listLogins()), "user"), text.Join(c.ListLoadAverages(), ", "))
}

// formatUptimeOption returns the output of uptime -p or -s.
func (c *invocation) formatUptimeOption(minutes int) text.Text {
	if c.hasOption("s") {
		return text.NewField(text.StoredTimestamp, c.ToLocalTime(c.Binding.BootTime).Format(time.DateTime))
	}
	c.RequireSupport(minutes%60 > 0 && minutes < 364*24*60)
	var parts []string
	for index, count := range []int{minutes / 60 / 24 / 7, minutes / 60 / 24 % 7, minutes / 60 % 24, minutes % 60} {
		if count > 0 {
			parts = append(parts, formatQuantity(count, [...]string{"week", "day", "hour", "minute"}[index]))
		}
	}
	return text.Format("up %s", text.NewField(text.Uptime, strings.Join(parts, ", ")))
}

func runW(c *invocation) {
	const fixedWidth, minimumCommandWidth, widthLimit = 65, 7, 512
	// LOGIN@ shows the weekday after 12 hours.
	c.RequireSupport(time.Since(c.Binding.StartTime) < 12*time.Hour)
	runUptime(c)
	c.Print(text.New("USER     TTY      FROM             LOGIN@   IDLE   JCPU   PCPU WHAT\n"))
	commandWidth := max(min(cmp.Or(c.GetOutputWidth(), widthLimit), widthLimit)-fixedWidth, minimumCommandWidth)
	loginTime := text.NewField(text.TimeOfDay, c.ToLocalTime(c.Binding.StartTime).Format("15:04"))
	zero := text.NewField(text.Duration, "0.00s")
	processes := c.ListProcesses()
	for _, login := range c.listLogins() {
		shown := login
		if index := slices.IndexFunc(processes, func(p *kernel.Process) bool { return p.GroupID == login.Terminal.ForegroundID }); index >= 0 {
			shown = processes[index]
		}
		command := text.Join(shown.Arguments, " ")
		c.PrintFormat("%-9.8s%-9.8s%-16.16s %s   %6s %6s %6s %s\n", c.Account.Name, login.Terminal.GetName(),
			c.Binding.Source.Addr().Unmap().String(), loginTime, zero, zero, zero, command.Slice(0, min(command.Len(), commandWidth)))
	}
}
