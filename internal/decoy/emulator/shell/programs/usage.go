package programs

import (
	"fmt"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
)

func runFree(c *invocation) {
	c.RequireSupport(len(c.operands) == 0 && len(c.options) <= 1)
	kiB := map[string]int64{}
	for _, counter := range c.GetMemory() {
		kiB[counter.Name] = counter.Value
	}
	printRow := func(label string, total int64, gauges ...int64) {
		c.PrintFormat("%-9s%11s", label, c.formatMemorySize(total))
		for _, gauge := range gauges {
			c.PrintFormat(" %11s", text.NewField(text.Gauge, c.formatMemorySize(gauge)))
		}
		c.Print(text.New("\n"))
	}
	c.Print(text.New("               total        used        free      shared  buff/cache   available\n"))
	printRow("Mem:", kiB["MemTotal"], kiB["MemTotal"]-kiB["MemAvailable"], kiB["MemFree"], kiB["Shmem"],
		kiB["Buffers"]+kiB["Cached"]+kiB["SReclaimable"], kiB["MemAvailable"])
	printRow("Swap:", kiB["SwapTotal"], kiB["SwapTotal"]-kiB["SwapFree"], kiB["SwapFree"])
}

func (c *invocation) formatMemorySize(kiB int64) string {
	switch {
	case c.hasOption("b"):
		return strconv.FormatInt(kiB<<10, 10)
	case c.hasOption("m"):
		return strconv.FormatInt(kiB>>10, 10)
	case c.hasOption("g"):
		return strconv.FormatInt(kiB>>20, 10)
	case !c.hasOption("h"):
		return strconv.FormatInt(kiB, 10)
	case kiB == 0:
		return "0B"
	}
	value, suffixes := float64(kiB), "KMGTPEZ"
	for value >= 1000 {
		value, suffixes = value/1024, suffixes[1:]
	}
	if value < 9.95 {
		return fmt.Sprintf("%.1f%ci", value, suffixes[0])
	}
	return fmt.Sprintf("%d%ci", int(value), suffixes[0])
}

func runDf(c *invocation) {
	header, widths := "Filesystem,1K-blocks,Used,Available,Use%,Mounted on", []int{14, 5, 5, 5, 4}
	if c.hasOption("h") {
		c.RequireSupport(!c.hasOption("k"))
		header = "Filesystem,Size,Used,Avail,Use%,Mounted on"
	}
	mounts := c.selectMounts()
	if len(mounts) == 0 {
		return
	}
	rows := [][]text.Text{text.New(header).Split(",")}
	for _, mount := range mounts {
		rows = append(rows, c.formatMount(mount))
	}
	for _, row := range rows {
		for index := range widths {
			widths[index] = max(widths[index], row[index].Len())
		}
	}
	typeCells := c.formatMountTypes(mounts)
	for index, row := range rows {
		c.PrintFormat("%-*s %s%*s %*s %*s %*s %s\n", widths[0], row[0], typeCells[index], widths[1], row[1], widths[2], row[2], widths[3], row[3], widths[4], row[4], row[5])
	}
}

// formatMountTypes returns the padded column of -T, with its header, or empty cells.
func (c *invocation) formatMountTypes(mounts []profile.Mount) []string {
	cells := make([]string, len(mounts)+1)
	if !c.hasOption("T") {
		return cells
	}
	table, _ := c.ReadRecorded("/proc/mounts") // without it, no type is found
	typesByPath := map[string]string{}
	for line := range strings.Lines(table.Data) {
		if columns := strings.Fields(line); len(columns) > 2 {
			typesByPath[columns[1]] = columns[2]
		}
	}
	cells[0] = "Type"
	width := len(cells[0])
	for index, mount := range mounts {
		cells[index+1] = typesByPath[mount.Path]
		c.RequireSupport(cells[index+1] != "")
		width = max(width, len(cells[index+1]))
	}
	for index, cell := range cells {
		cells[index] = fmt.Sprintf("%-*s ", width, cell)
	}
	return cells
}

func (c *invocation) selectMounts() (mounts []profile.Mount) {
	if len(c.operands) == 0 {
		return c.Profile.ListMounts(c.Identity.Host)
	}
	for operand := range c.visitOperands {
		node, err := c.Stat(operand.Data)
		if err != nil {
			c.reportFileError(operand, err)
			continue
		}
		var nearest profile.Mount
		path := node.GetPath().Data + "/"
		for _, mount := range c.Profile.ListMounts(c.Identity.Host) {
			if len(mount.Path) > len(nearest.Path) && strings.HasPrefix(path, strings.TrimSuffix(mount.Path, "/")+"/") {
				nearest = mount
			}
		}
		// The recorded list omits file systems that have no blocks.
		c.RequireSupport(!strings.HasPrefix(path, "/proc/") && !strings.HasPrefix(path, "/sys/") && (nearest.Path != "/dev" || path == "/dev/"))
		mounts = append(mounts, nearest)
	}
	return mounts
}

func (c *invocation) formatMount(mount profile.Mount) []text.Text {
	used, available := mount.UsedKiB, mount.AvailableKiB
	if mount.Path == "/" {
		used, available = max(used+c.FileSystem.GetUsedKiB(), 0), max(available-c.FileSystem.GetUsedKiB(), 0)
	}
	usable := max(used+available, 1)
	return []text.Text{
		text.New(mount.Source),
		text.New(c.formatSize(mount.SizeKiB<<10, 1024)),
		text.NewField(text.Gauge, c.formatSize(used<<10, 1024)),
		text.NewField(text.Gauge, c.formatSize(available<<10, 1024)),
		text.NewField(text.Gauge, fmt.Sprintf("%d%%", (used*100+usable-1)/usable)),
		text.New(mount.Path),
	}
}
