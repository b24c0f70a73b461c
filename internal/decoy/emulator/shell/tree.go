package shell

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol"
)

// recordedTrees lists the operands of find, each with its depth. A later line
// replaces an earlier one for the same path.
var recordedTrees = []struct {
	paths string
	depth int
}{
	{"/ /usr /dev /run", 1},
	{"/boot /etc /home /media /mnt /opt /root /srv /usr/local /var", 2},
	{"/dev/shm /tmp /usr/bin /usr/games /usr/sbin /var/spool/cron{,/crontabs}", 1},
	{"/usr/lib/os-release /usr/lib/openssh /proc/{1,1/cgroup,1/comm,cmdline,cpuinfo,filesystems,loadavg,meminfo,mounts,partitions,swaps,uptime,version} " +
		"/proc/sys{,/kernel{,/hostname,/osrelease,/ostype,/pid_max,/random{,/boot_id,/uuid}}}", 0},
}

// treeLine does not match a name that contains the separator or a newline.
var treeLine = regexp.MustCompile(`(?m)^(\d)/(\d) (r?w?)\|(\d+)((?:\|[^|\n]*){9})$`)

// treeEntry is a line of profile.KeyTree. rest holds the columns after the time.
type treeEntry struct {
	attributes string
	modTime    int64
	rest       string
}

func (e treeEntry) getPath() string {
	const pathIndex = 8
	return strings.Split(e.rest, "|")[pathIndex]
}

// listTree returns -1 for a time that is not older than the slot, which is the
// age of its /proc, since such a time differs in the next slot.
func (r *recorder) listTree() (entries []treeEntry) {
	const slotStartSeconds = 5
	command := "stat -c %Z /proc"
	for _, tree := range recordedTrees {
		options := "-P"
		if tree.depth == 0 {
			options = "-H"
		}
		// For root, a file that is not writable is on a read-only file system.
		command += fmt.Sprintf(`; find %s %s -maxdepth %d -printf '%%d/%[3]d ' \( -readable -printf r -o -true \) \( -writable -printf w -o -true \) -printf '%s'`,
			options, tree.paths, tree.depth, profile.TreeFormat)
	}
	isRoot := r.readOutput("id -u") == "0\n"
	firstLine, listing, _ := strings.Cut(r.readOutput(command), "\n")
	slotTime, _ := strconv.ParseInt(firstLine, 10, 64) // on failure, no time is fixed
	for _, columns := range treeLine.FindAllStringSubmatch(listing, -1) {
		depth, depthLimit, access, entry := columns[1], columns[2], columns[3], treeEntry{rest: columns[5]}
		if depth != depthLimit && strings.Contains(access, "r") {
			entry.attributes += profile.AttributeListed
		}
		if isRoot && !strings.Contains(access, "w") && !strings.Contains(entry.rest, "|/proc") {
			entry.attributes += profile.AttributeReadOnly
		}
		entry.modTime, _ = strconv.ParseInt(columns[4], 10, 64) // treeLine admits only digits
		if entry.modTime >= slotTime-slotStartSeconds {
			entry.modTime = -1
		}
		entries = append(entries, entry)
	}
	return entries
}

// formatTree returns the first of trees, which were listed with bindings. A time
// that moved with the boot time is stored relative to that.
func formatTree(trees [2][]treeEntry, bindings [2]protocol.Binding) string {
	otherOffsets := map[string]int64{}
	for _, entry := range trees[1] {
		otherOffsets[entry.getPath()] = entry.modTime - bindings[1].BootTime.Unix()
	}
	var lines strings.Builder
	for _, entry := range trees[0] {
		modTime, offset := fmt.Sprint(entry.modTime), entry.modTime-bindings[0].BootTime.Unix()
		if otherOffset, exists := otherOffsets[entry.getPath()]; exists && offset == otherOffset {
			modTime = fmt.Sprintf("%s%+d", profile.BootTimePrefix, offset)
		}
		lines.WriteString(entry.attributes + "|" + modTime + entry.rest + "\n")
	}
	return lines.String()
}
