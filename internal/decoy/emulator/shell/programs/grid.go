package programs

import (
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// cell is a file name as ls prints it.
type cell struct {
	name text.Text
	// node selects the color. It is nil for the missing target of a link.
	node *vfs.Node
	// isIndented aligns a name with others that are quoted.
	isIndented bool
}

func (c cell) getWidth() int {
	if c.isIndented {
		return c.name.Len() + 1
	}
	return c.name.Len()
}

func (c *invocation) printCell(name cell) {
	const reset = "\x1b[0m"
	if name.isIndented {
		c.Print(text.New(" "))
	}
	color := c.selectColor(name)
	if color == "" {
		c.Print(name.name)
		return
	}
	if !c.hasPrintedColor {
		c.Print(text.New(reset))
	}
	c.hasPrintedColor = true
	c.PrintFormat("\x1b[%sm%s%s", color, name.name, reset)
}

// findColorTarget follows link only if colors are in use.
func (c *invocation) findColorTarget(link *vfs.Node) (target *vfs.Node) {
	if c.usesColor {
		target, _ = c.FileSystem.Stat(link.GetParent(), link.Target)
	}
	return target
}

// colorClasses lists the keys of LS_COLORS by precedence, with the mode bits that each needs.
var colorClasses = []struct {
	key            string
	fileType, bits uint32
}{
	{"su", vfs.TypeRegular, vfs.SetUID}, {"sg", vfs.TypeRegular, vfs.SetGID},
	{"ex", vfs.TypeRegular, 0o100}, {"ex", vfs.TypeRegular, 0o010}, {"ex", vfs.TypeRegular, 0o001},
	{"tw", vfs.TypeDirectory, vfs.Sticky | 0o002}, {"ow", vfs.TypeDirectory, 0o002}, {"st", vfs.TypeDirectory, vfs.Sticky},
	{"di", vfs.TypeDirectory, 0}, {"ln", vfs.TypeSymlink, 0}, {"pi", vfs.TypeFIFO, 0}, {"so", vfs.TypeSocket, 0},
	{"bd", vfs.TypeBlock, 0}, {"cd", vfs.TypeCharacter, 0},
}

func (c *invocation) findColorClass(node *vfs.Node) string {
	if node == nil || node.HasType(vfs.TypeSymlink) && c.findColorTarget(node) == nil {
		return "or"
	}
	for _, class := range colorClasses {
		if node.HasType(class.fileType) && node.Mode&class.bits == class.bits {
			return class.key
		}
	}
	return ""
}

func (c *invocation) selectColor(name cell) (color string) {
	if !c.usesColor {
		return ""
	}
	c.RequireSupport(c.Getenv("LS_COLORS").Data != "" && c.SpendBudget(c.Getenv("LS_COLORS").Len()))
	class := c.findColorClass(name.node)
	for definition := range strings.SplitSeq(c.Getenv("LS_COLORS").Data, ":") {
		key, value, _ := strings.Cut(definition, "=")
		suffix, isSuffix := strings.CutPrefix(key, "*")
		if class != "" && key == class || class == "" && isSuffix && strings.HasSuffix(strings.ToLower(name.name.Data), suffix) {
			color = value
		}
	}
	return color
}

// fitColumns returns the widths of the most columns that fit, as GNU ls computes them.
func fitColumns(cells []cell, lineWidth int) []int {
	const minimumWidth, gap, columnCountLimit = 3, 2, 1024
	for columnCount := min(len(cells), (lineWidth+minimumWidth-1)/minimumWidth, columnCountLimit); columnCount > 1; columnCount-- {
		rowCount := (len(cells) + columnCount - 1) / columnCount
		widths, totalWidth := make([]int, columnCount), 0
		for column := range widths {
			for _, name := range cells[min(column*rowCount, len(cells)):min((column+1)*rowCount, len(cells))] {
				widths[column] = max(widths[column], name.getWidth())
			}
			if column < columnCount-1 {
				widths[column] += gap
			}
			widths[column] = max(widths[column], minimumWidth)
			totalWidth += widths[column]
		}
		if totalWidth < lineWidth || totalWidth == columnCount*minimumWidth {
			return widths
		}
	}
	return []int{0}
}

func (c *invocation) printGrid(cells []cell) {
	const tabSize = 8
	widths := fitColumns(cells, c.GetOutputWidth())
	rowCount := (len(cells) + len(widths) - 1) / len(widths)
	for row := range rowCount {
		start := 0
		for index := row; index < len(cells); index += rowCount {
			c.printCell(cells[index])
			position := start + cells[index].getWidth()
			for start += widths[index/rowCount]; index+rowCount < len(cells) && position < start; {
				if !c.usesColor && start/tabSize > (position+1)/tabSize {
					c.Print(text.New("\t"))
					position += tabSize - position%tabSize
				} else {
					c.Print(text.New(" "))
					position++
				}
			}
		}
		c.Print(text.New("\n"))
	}
}
