package programs

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
)

func runWho(c *invocation) {
	c.RequirePOSIXLocale("LC_TIME")
	c.RequireSupport(len(c.operands) == 0 && c.Getenv("TZ").Data == "")
	layout := "Jan _2 15:04"
	if c.HasMultibyteLocale() {
		layout = "2006-01-02 15:04"
	}
	if c.hasOption("b") {
		c.PrintFormat("         system boot  %s\n", c.ToLocalTime(c.Binding.BootTime).Format(layout))
		return
	}
	loginTime := text.NewField(text.FileTime, c.ToLocalTime(c.Binding.StartTime).Format(layout))
	for _, login := range c.listLogins() {
		c.PrintFormat("%-8s %-12s %s (%s)\n", c.Account.Name, login.Terminal.GetName(), loginTime, c.Binding.Source.Addr().Unmap().String())
	}
}

func runUsers(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	if count := len(c.listLogins()); count > 0 {
		c.PrintFormat("%s\n", strings.Repeat(" "+c.Account.Name, count)[1:])
	}
}

func runTty(c *invocation) {
	c.RequireSupport(len(c.operands) == 0)
	if c.IsTerminal(kernel.Stdin) {
		c.PrintFormat("/dev/%s\n", c.Terminal.GetName())
		return
	}
	c.Print(text.New("not a tty\n"))
	c.status = 1
}

// runLast knows the history only of a machine that follows package hostmodel,
// and only until the session opens a terminal.
func runLast(c *invocation) {
	c.RequireSupport(len(c.operands) == 0 && c.Getenv("TZ").Data == "" && c.Profile.ModelCPUCount > 0 && !c.HasOpenedTerminal)
	var lines []string
	addLine := func(user, terminal, source string, startTime time.Time, end string) {
		lines = append(lines, fmt.Sprintf("%-8.8s %-12.12s %-16.16s %s %s\n", user, terminal, source, c.ToLocalTime(startTime).Format("Mon Jan _2 15:04"), end))
	}
	for _, login := range slices.Backward(c.ListPastLogins()) {
		duration := time.Time{}.Add(login.EndTime.Sub(login.StartTime))
		addLine(login.User, "pts/0", login.Source, login.StartTime, c.ToLocalTime(login.EndTime).Format("- 15:04")+duration.Format("  (15:04)"))
	}
	addLine("reboot", "system boot", c.Profile.GetString(profile.PrefixOutput+"uname -r"), c.Binding.BootTime, "  still running")
	if limit := c.parseCount(c.getOption('n', "0")); limit > 0 {
		lines = lines[:min(limit, len(lines))]
	}
	c.PrintFormat("%s\nwtmp begins %s\n", strings.Join(lines, ""), c.ToLocalTime(c.Binding.BootTime).Format(time.ANSIC))
}
