package programs

import (
	"regexp"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

var accountLines = map[string]*regexp.Regexp{
	"passwd": regexp.MustCompile(`^\w[\w.-]*:x(:(0|[1-9]\d{0,4})){2}(:[^:]*){3}\n$`),
	"group":  regexp.MustCompile(`^\w[\w.-]*:x:(0|[1-9]\d{0,4}):([\w.-]+(,[\w.-]+)*)?\n$`),
}

// runGetent lists users or groups, or finds one by name.
func runGetent(c *invocation) {
	const notFoundStatus = 2
	database, key, hasKey := strings.Cut(text.Join(c.operands, " ").Data, " ")
	if accountLines[database] == nil || hasKey && (len(c.operands) != 2 || key < "a" || strings.Contains(key, ":")) {
		c.MarkUnsupported()
		return
	}
	c.operands, c.status = []text.Text{text.New("/etc/" + database)}, notFoundStatus
	c.readInputs(func(text.Text, error) { c.MarkUnsupported() }, func(_ text.Text, input *kernel.Reader) {
		for line := range input.Lines {
			c.RequireSupport(accountLines[database].MatchString(line.Data)) // glibc skips or completes other lines
			if !hasKey || c.status != 0 && strings.HasPrefix(line.Data, key+":") {
				c.Print(line)
				c.status = 0
			}
		}
	})
}
