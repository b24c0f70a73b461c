package programs

import (
	"math"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

func runCat(c *invocation) {
	c.RequireSupport(!c.hasOption("n") || len(c.operands) <= 1)
	c.readInputs(c.reportFileError, func(_ text.Text, input *kernel.Reader) {
		if c.hasOption("n") {
			for index, line := range c.readAllLines(input) {
				c.PrintFormat("%6d\t%s", index+1, line)
			}
			return
		}
		for chunk := range input.Chunks {
			c.Print(chunk)
		}
	})
}

// readSections is readInputs with the headers and diagnostics of head and tail.
func (c *invocation) readSections(consume func(input *kernel.Reader)) {
	separator, isOpen := "", false
	c.readInputs(func(name text.Text, err error) {
		if isOpen {
			c.failWithError(1, err, "error reading %s", c.quoteName(name))
		} else {
			c.failWithError(1, err, "cannot open %s for reading", c.quoteName(name))
		}
		isOpen = false
	}, func(name text.Text, input *kernel.Reader) {
		if name.Data == "-" {
			name = text.New("standard input")
		}
		if len(c.operands) > 1 {
			c.PrintFormat("%s==> %s <==\n", separator, name)
		}
		consume(input)
		separator, isOpen = "\n", input.Err != nil
	})
}

func runHead(c *invocation) {
	c.RequireSupport(len(c.options) <= 1)
	count := c.parseCount(c.getOption('c', c.getOption('n', "10")))
	c.readSections(func(input *kernel.Reader) {
		for remaining := count; remaining > 0 && c.IsAlive() && input.Peek() != ""; {
			if c.hasOption("c") {
				chunk := input.ReadSome(remaining)
				remaining -= chunk.Len()
				c.Print(chunk)
			} else {
				remaining--
				c.Print(input.ReadLine())
			}
		}
	})
}

func runTail(c *invocation) {
	const retainedSizeLimit = 4 * kernel.ValueSizeLimit
	number, countsFromStart := strings.CutPrefix(c.getOption('n', "10"), "+")
	count := c.parseCount(strings.TrimPrefix(number, "-"))
	if count == 0 && !countsFromStart {
		return
	}
	c.readSections(func(input *kernel.Reader) {
		var retained []text.Text
		lineNumber, retainedSize, capacity := 0, 0, 0
		for line := range input.Lines {
			if lineNumber++; countsFromStart {
				if lineNumber >= count {
					c.Print(line)
				}
				continue
			}
			retained, retainedSize = append(retained, line), retainedSize+line.EstimateMemory()
			c.GrowBuffer(&capacity, 2*retainedSize)
			for len(retained) > count || retainedSize > retainedSizeLimit {
				c.RequireSupport(len(retained) > count)
				retained, retainedSize = retained[1:], retainedSize-retained[0].EstimateMemory()
			}
		}
		c.hasFatalError = input.Err != nil && countsFromStart && count <= 1
		c.Print(text.Concat(retained...))
	})
}

// positionRange is an inclusive range of positions, which count from 1.
type positionRange struct{ first, last int }

// parsePositions returns the sorted, disjoint ranges of a list such as "1,3-".
func (c *invocation) parsePositions(list string) []positionRange {
	var ranges []positionRange
	for item := range strings.SplitSeq(list, ",") {
		first, last, isRange := strings.Cut(item, "-")
		selected := positionRange{1, math.MaxInt32}
		if !isRange {
			last = first
		}
		if first != "" || last == "" {
			selected.first = c.parseCount(first)
		}
		if last != "" {
			selected.last = c.parseCount(last)
		}
		if selected.first == 0 || selected.last < selected.first {
			c.MarkUnsupported()
			continue
		}
		ranges = append(ranges, selected)
	}
	slices.SortFunc(ranges, func(a, b positionRange) int { return a.first - b.first })
	var merged []positionRange
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.first <= merged[last].last+1 {
			merged[last].last = max(merged[last].last, next.last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func runCut(c *invocation) {
	delimiter := c.getOption('d', "\t")
	if len(delimiter) != 1 || len(c.options['b'])+len(c.options['c'])+len(c.options['f']) != 1 || c.hasOption("ds") && !c.hasOption("f") {
		c.MarkUnsupported()
		return
	}
	ranges := c.parsePositions(c.getOption('b', "") + c.getOption('c', "") + c.getOption('f', ""))
	c.readInputs(c.reportFileError, func(_ text.Text, input *kernel.Reader) {
		for line := range input.Lines {
			switch line = line.TrimRight("\n"); {
			case !c.hasOption("f"):
				c.PrintFormat("%s\n", selectBytes(line, ranges))
			case strings.Contains(line.Data, delimiter):
				c.PrintFormat("%s\n", selectColumns(line, ranges, delimiter))
			case !c.hasOption("s"):
				c.PrintFormat("%s\n", line)
			}
		}
	})
}

func selectBytes(line text.Text, ranges []positionRange) text.Text {
	var selected text.Builder
	for _, positions := range ranges {
		if positions.first > line.Len() {
			break
		}
		selected.Append(line.Slice(positions.first-1, min(positions.last, line.Len())))
	}
	return selected.Build()
}

// selectColumns slices whole ranges, which preserves a field that contains delimiter.
func selectColumns(line text.Text, ranges []positionRange, delimiter string) text.Text {
	starts := []int{0}
	for column := range strings.SplitSeq(line.Data, delimiter) {
		starts = append(starts, starts[len(starts)-1]+len(column)+1)
	}
	var selected []text.Text
	for _, positions := range ranges {
		if positions.first >= len(starts) {
			break
		}
		selected = append(selected, line.Slice(starts[positions.first-1], starts[min(positions.last, len(starts)-1)]-1))
	}
	return text.Join(selected, delimiter)
}
