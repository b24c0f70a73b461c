package programs

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

type listEntry struct {
	name text.Text
	node *vfs.Node
}

func sortEntries(entries []listEntry) {
	slices.SortStableFunc(entries, func(a, b listEntry) int { return strings.Compare(a.name.Data, b.name.Data) })
}

func runLs(c *invocation) {
	c.RequirePOSIXLocale("LC_COLLATE")
	c.operands = c.listOperands(".")
	var files, directories []listEntry
	for path := range c.visitOperands {
		node, err := c.Stat(path.Data)
		if err != nil || !node.IsDirectory() || c.hasOption("dl") {
			node, err = c.FileSystem.Lstat(c.Directory, path.Data)
		}
		switch {
		case err != nil:
			c.failWithError(errorStatus, err, "cannot access %s", c.quoteName(path))
		case node.IsDirectory() && !c.hasOption("d"):
			directories = append(directories, listEntry{path, node})
		default:
			files = append(files, listEntry{path, node})
		}
	}
	sortEntries(files)
	sortEntries(directories)
	hasQuotes := slices.ContainsFunc(c.operands, func(path text.Text) bool { return needsQuotes(path.Data) })
	c.printEntries(files, slices.Concat(files, directories), hasQuotes)
	if len(files) > 0 && len(directories) > 0 {
		c.Print(text.New("\n"))
	}
	separator := ""
	for _, directory := range directories {
		children, err := c.FileSystem.ReadDirectory(directory.node)
		if err != nil {
			c.failWithError(errorStatus, err, "cannot open directory %s", c.quoteName(directory.name))
			continue
		}
		if !c.SpendBudget(len(children) * kernel.StepCost / 8) {
			return
		}
		if title := directory.name; len(c.operands) > 1 {
			if c.GetOutputWidth() > 0 {
				title = c.quoteIfNeeded(title)
			}
			c.PrintFormat("%s%s:\n", separator, title)
		}
		c.printDirectory(directory.node, children)
		separator = "\n"
	}
}

func (c *invocation) printDirectory(directory *vfs.Node, children []*vfs.Node) {
	var entries []listEntry
	if c.hasOption("a") {
		c.RequireSupport(!c.hasOption("A"))
		entries = []listEntry{{text.New("."), directory}, {text.New(".."), directory.GetParent()}}
	}
	for _, child := range children {
		if c.hasOption("aA") || !strings.HasPrefix(child.Name.Data, ".") {
			entries = append(entries, listEntry{child.Name, child})
		}
	}
	if directory.IsRemoved() {
		entries = nil
	}
	sortEntries(entries)
	if c.hasOption("l") {
		c.RequireSupport(c.FileSystem.CheckAccess(directory, vfs.Execute) == nil)
		var blockCount int64
		for _, entry := range entries {
			blockCount += entry.node.BlockCount
		}
		c.PrintFormat("total %s\n", c.formatSize(blockCount*512, 1024))
	}
	c.printEntries(entries, entries, slices.ContainsFunc(entries, func(entry listEntry) bool { return needsQuotes(entry.name.Data) }))
}

// formatSize rounds size up to a multiple of unit or, with -h, to a power of 1024.
func (c *invocation) formatSize(size, unit int64) string {
	if !c.hasOption("h") {
		return strconv.FormatInt((size+unit-1)/unit, 10)
	}
	if size < 1024 {
		return strconv.FormatInt(size, 10)
	}
	value, suffixes := float64(size)/1024, "KMGTPE"
	for math.Ceil(value) >= 1024 {
		value, suffixes = value/1024, suffixes[1:]
	}
	if tenths := math.Ceil(value * 10); tenths < 100 {
		return fmt.Sprintf("%.1f%c", tenths/10, suffixes[0])
	}
	return fmt.Sprintf("%.0f%c", math.Ceil(value), suffixes[0])
}

// printEntries prints entries in a layout that also fits all of measured.
func (c *invocation) printEntries(entries, measured []listEntry, hasQuotes bool) {
	isGrid := c.GetOutputWidth() > 0 && !c.hasOption("1l")
	alignsQuotes := c.GetOutputWidth() > 0 && (isGrid || c.hasOption("l")) && hasQuotes
	cells := make([]cell, len(entries))
	for index, entry := range entries {
		cells[index] = cell{c.formatListedName(entry.name), entry.node, alignsQuotes && !needsQuotes(entry.name.Data)}
	}
	if isGrid {
		c.printGrid(cells)
		return
	}
	var widths [4]int
	for _, entry := range measured {
		for index, column := range c.listLongColumns(entry.node) {
			widths[index] = max(widths[index], column.Len())
		}
	}
	for _, name := range cells {
		if node := name.node; c.hasOption("l") {
			columns := c.listLongColumns(node)
			c.RequireSupport(!node.HasType(vfs.TypeCharacter) && !node.HasType(vfs.TypeBlock) && c.Getenv("TZ").Data == "" && !node.HasVolatileSize())
			c.PrintFormat("%s %*s %-*s %-*s %*s %s ", node.FormatMode(), widths[0], columns[0], widths[1], columns[1],
				widths[2], columns[2], widths[3], columns[3], c.FormatModTime(node))
		}
		if c.printCell(name); c.hasOption("l") && name.node.HasType(vfs.TypeSymlink) {
			c.Print(text.New(" -> "))
			c.printCell(cell{name: c.formatListedName(text.New(name.node.Target)), node: c.findColorTarget(name.node)})
		}
		c.Print(text.New("\n"))
	}
}

func (c *invocation) formatListedName(name text.Text) text.Text {
	if c.GetOutputWidth() > 0 && needsQuotes(name.Data) {
		return c.quoteName(name)
	}
	return name
}

// listLongColumns returns the link count, the owner, the group and the size.
func (c *invocation) listLongColumns(node *vfs.Node) [4]text.Text {
	linkCount := text.New(strconv.Itoa(node.LinkCount))
	if node.GetParent() == c.FileSystem.Root && node.Name.Data == "proc" { // it counts processes
		linkCount = kernel.FormatGauge(int64(node.LinkCount))
	}
	return [...]text.Text{linkCount, text.New(c.GetUserName(node.UID)), text.New(c.GetGroupName(node.GID)), text.New(c.formatSize(node.Size, 1))}
}
