package programs

import (
	"cmp"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// readAllLines refuses a terminal, to which the real programs may respond line by line.
func (c *invocation) readAllLines(input *kernel.Reader) (lines []text.Text) {
	c.RequireSupport(c.Terminal == nil || input.File != c.Terminal.File)
	size := 0
	for line := range input.Lines {
		lines, size = append(lines, line), size+line.EstimateMemory()
		c.RequireSupport(size <= 4*kernel.ValueSizeLimit)
		c.ReserveMemory(2 * line.EstimateMemory())
	}
	return lines
}

func (c *invocation) refuseFileError(text.Text, error) { c.MarkUnsupported() }

// readComparedLines returns the lines of all inputs without their endings. A
// volatile value could change their order or their equality in a replay.
func (c *invocation) readComparedLines() (lines []string) {
	c.RequirePOSIXLocale("LC_COLLATE")
	c.readInputs(c.refuseFileError, func(_ text.Text, input *kernel.Reader) {
		for _, line := range c.readAllLines(input) {
			c.RequireSupport(len(line.Fields) == 0 && c.SpendBudget(16*line.EstimateMemory()))
			lines = append(lines, strings.TrimSuffix(line.Data, "\n"))
		}
	})
	return lines
}

var leadingDecimal = regexp.MustCompile(`^[ \t]*(-?\d*\.?\d*)`)

func parseLeadingDecimal(value string) float64 {
	number, _ := strconv.ParseFloat(leadingDecimal.FindStringSubmatch(value)[1], 64) // zero if there is none
	return number
}

func runSort(c *invocation) {
	c.RequireSupport(!c.hasOption("n") || !c.hasOption("u"))
	lines, numbers := c.readComparedLines(), map[string]float64{}
	for index := 0; index < len(lines) && c.hasOption("n"); index++ {
		numbers[lines[index]] = parseLeadingDecimal(lines[index])
		c.RequireSupport(math.Abs(numbers[lines[index]]) < exactIntegerLimit)
	}
	slices.SortFunc(lines, func(a, b string) int { return cmp.Or(cmp.Compare(numbers[a], numbers[b]), strings.Compare(a, b)) })
	if c.hasOption("r") {
		slices.Reverse(lines)
	}
	if c.hasOption("u") {
		lines = slices.Compact(lines)
	}
	for _, line := range lines {
		c.Print(text.New(line + "\n"))
	}
}

func runUniq(c *invocation) {
	c.RequireSupport(len(c.operands) <= 1)
	lines, start := c.readComparedLines(), 0
	for index, line := range lines {
		if index+1 < len(lines) && lines[index+1] == line {
			continue
		}
		if c.hasOption("c") {
			c.PrintFormat("%7d ", index+1-start)
		}
		c.Print(text.New(line + "\n"))
		start = index + 1
	}
}

func runTee(c *invocation) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if c.hasOption("a") {
		flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	}
	file, err := c.Open(c.listOperands(os.DevNull)[0], flags, 0o666)
	c.RequireSupport(err == nil && len(c.operands) <= 1)
	if err != nil {
		return
	}
	for chunk := range c.newStdinReader().Chunks {
		c.Print(chunk)
		c.RequireSupport(file.File.Write(chunk) == nil)
	}
}

func (c *invocation) newStdinReader() *kernel.Reader {
	return &kernel.Reader{Process: c.Process, File: c.Files[kernel.Stdin]}
}

// runXargs runs only echo, with which scripts trim spaces.
func runXargs(c *invocation) {
	input := text.Concat(c.readAllLines(c.newStdinReader())...)
	output := text.Join(input.Slice(0, min(input.Len(), kernel.StepCost)).SplitWords(), " ")
	c.RequireSupport(text.Join(c.listOperands("echo"), " ").Data == "echo" && input.Len() < kernel.StepCost &&
		text.IsPrintable(output.Data) && !strings.ContainsAny(output.Data, `'"\`) && !strings.HasPrefix(output.Data, "-"))
	c.WaitForExit(c.Fork(c.Files, func(echo *kernel.Process) int {
		echo.PrintFormat("%s\n", output)
		return 0
	}))
}

var (
	characterClasses = strings.NewReplacer("[:lower:]", "a-z", "[:upper:]", "A-Z", "[:digit:]", "0-9", "[:blank:]", "\t ", "[:space:]", "\t\n\v\f\r ",
		`\n`, "\n", `\r`, "\r", `\t`, "\t")
	characterRange = regexp.MustCompile(`(?s).-.`)
)

// expandCharacterSet returns the characters of an operand of tr.
func (c *invocation) expandCharacterSet(operand string) string {
	set := characterClasses.Replace(operand[:min(len(operand), patternSizeLimit)])
	c.RequireSupport(text.IsPrintable(operand) && len(operand) < patternSizeLimit && !strings.ContainsAny(set, `\[`))
	return characterRange.ReplaceAllStringFunc(set, func(bounds string) (characters string) {
		c.RequireSupport(bounds[0] <= bounds[2])
		for character := rune(bounds[0]); character <= rune(bounds[2]); character++ {
			characters += string(character)
		}
		return characters
	})
}

func runTr(c *invocation) {
	operands := c.listOperands("")
	source, target := c.expandCharacterSet(operands[0].Data), c.expandCharacterSet(operands[len(operands)-1].Data)
	isTranslation := len(operands) == 2 && !c.hasOption("d") && (!strings.Contains(operands[1].Data, "[") || strings.HasPrefix(operands[0].Data, "[") && len(source) == 26 && len(target) == 26)
	if source == "" || target == "" || !isTranslation && (len(operands) != 1 || len(c.options) != 1) {
		c.MarkUnsupported()
		return
	}
	previous := -1
	convert := func(data string) string {
		var converted []byte
		for _, character := range []byte(data) {
			index := strings.LastIndexByte(source, character)
			if index >= 0 {
				character = target[min(index, len(target)-1)]
			}
			isSqueezed := int(character) == previous && c.hasOption("s") && strings.IndexByte(target, character) >= 0
			if !isSqueezed && (index < 0 || !c.hasOption("d")) {
				converted = append(converted, character)
			}
			previous = int(character)
		}
		return string(converted)
	}
	for chunk := range c.newStdinReader().Chunks {
		if !c.SpendBudget((16 + (len(source)+len(target))/2) * chunk.Len()) {
			return
		}
		var output text.Builder
		end := 0
		for _, field := range chunk.Fields {
			output.AppendString(convert(chunk.Data[end:field.Offset]))
			end = field.Offset + field.Length
			value := chunk.Slice(field.Offset, end)
			c.RequireSupport(convert(value.Data) == value.Data)
			output.Append(value)
		}
		output.AppendString(convert(chunk.Data[end:]))
		c.Print(output.Build())
	}
}
