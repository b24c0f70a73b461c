package audit

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ProcDirectory is the /proc of a sandbox. Its functions return zero values for an entry that cannot be read.
type ProcDirectory struct {
	ListPIDs func() []string
	ReadFile func(path string) string
	ReadLink func(path string) string
}

// processTree names processes by their ids in the sandbox.
type processTree struct {
	ProcDirectory
	// depth is the index of the sandbox's PID namespace in the line NStgid on the host.
	depth int
}

type processStatus struct{ parent, group, session, terminal, foregroundGroup int }

func newProcessTree(directory ProcDirectory, initPID int) *processTree {
	return &processTree{ProcDirectory: directory, depth: max(len(readNamespaceIDs(initPID))-1, 0)}
}

func readNamespaceIDs(threadID int) []string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID)) // An exited thread has no ids.
	_, rest, _ := strings.Cut(string(status), "\nNStgid:")
	line, _, _ := strings.Cut(rest, "\n")
	return strings.Fields(line)
}

func (p *processTree) convertThreadID(threadID int) (pid int) {
	if ids := readNamespaceIDs(threadID); p.depth < len(ids) {
		pid, _ = strconv.Atoi(ids[p.depth])
	}
	return pid
}

func (p *processTree) listProcesses() (pids []int) {
	for _, name := range p.ListPIDs() {
		if pid, err := strconv.Atoi(name); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// readStat takes the file of the main thread if that of the process is covered, as a server's is.
func (p *processTree) readStat(pid int) string {
	if stat := p.ReadFile(fmt.Sprint(pid, "/stat")); stat != "" {
		return stat
	}
	return p.ReadFile(fmt.Sprint(pid, "/task/", pid, "/stat"))
}

func (p *processTree) readStatus(pid int) (status processStatus) {
	text := p.readStat(pid)
	var state string
	_, _ = fmt.Sscan(text[strings.LastIndexByte(text, ')')+1:], &state, &status.parent, &status.group, &status.session, &status.terminal, &status.foregroundGroup)
	return status
}

// readsChannel reports whether the process is no background job: a shell gives such a job another
// process group on a terminal, and otherwise another standard input.
func (p *processTree) readsChannel(pid int) bool {
	switch status := p.readStatus(pid); {
	case status.session == pid:
		return true
	case status.terminal != 0:
		return status.group == status.foregroundGroup
	default:
		return p.ReadLink(fmt.Sprint(pid, "/fd/0")) == p.ReadLink(fmt.Sprint(status.session, "/fd/0"))
	}
}

func (p *processTree) hasNullInput(pid int) bool {
	return p.ReadLink(fmt.Sprint(pid, "/fd/0")) == "/dev/null"
}

// isInSessionOfSSHD takes the id that the host has for a thread. A channel's program leads a session of its own.
func (p *processTree) isInSessionOfSSHD(threadID int) bool {
	return strings.Contains(p.readStat(p.readStatus(p.convertThreadID(threadID)).session), " (sshd) ")
}
