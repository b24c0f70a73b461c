// Package kernel holds the state of one emulated host: processes, pipes, accounts
// and /proc. Processes are coroutines that System.Run resumes one at a time, so a
// session is deterministic and needs no locks.
package kernel

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/decoy/emulator/scheduler"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// System is the host as one session sees it. It is not safe for concurrent use.
type System struct {
	Profile           *profile.Profile
	Binding           protocol.Binding
	Identity          profile.Identity
	FileSystem        *vfs.FileSystem
	HasOpenedTerminal bool
	// HasHistorySettings is set once an interactive shell has changed which lines it recalls.
	HasHistorySettings bool
	// Account is the user of every process, once LogIn has been called.
	Account profile.Account
	// Random has the same sequence on all emulators of a session, so that votes
	// and failovers succeed even if data was derived from a random value.
	Random    *rand.ChaCha8
	TempNames *shell.TempNames
	// Changes holds what a refusal reverts.
	Changes undo.Log
	Task    *scheduler.Task

	// owner is that of the current input, or of the running process. It is nil before the first input.
	owner      Owner
	isRefusing bool
	// failure is how the command fails that is being refused.
	failure Failure
	silence silence
	// running is the process that Run has resumed, or nil.
	running *Process

	// getHardware caches hostmodel.Host.DeriveHardware.
	getHardware func() hardware.Machine
	// addedAccounts and pastLogins are those of the visit's logins.
	addedAccounts []profile.Account
	pastLogins    []hostmodel.PastLogin
	// foreignJobs has the statedelta.AddJob of other connections.
	foreignJobs []statedelta.Operation

	// wake makes the owner call Run. It is called from a timer's goroutine.
	wake              func()
	uuidCount         uint64
	processes         []*Process
	firstPID, lastPID int
	usage
	// sleepTime is the used part of sleepTimeLimit.
	sleepTime time.Duration
	// runCount is the number of calls of Run.
	runCount int
}

// NewSystem returns the host that binding describes. When a timer expires, it
// calls wake from another goroutine, and the caller must then call Run.
func NewSystem(recorded *profile.Profile, binding protocol.Binding, wake func()) *System {
	s := &System{Profile: recorded, Binding: binding, Identity: profile.NewIdentity(binding), TempNames: shell.NewTempNames(binding), Task: scheduler.NewTask(), wake: wake}
	s.Random = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, binding.Seed)))
	s.getHardware = sync.OnceValue(s.Identity.DeriveHardware)
	s.FileSystem = vfs.New(recorded.Root, binding.BootTime, s, &s.Changes)
	for _, path := range recorded.HostnameFiles {
		if node, err := s.FileSystem.Stat(s.FileSystem.Root, path); err == nil && node.Size > 0 {
			content, _ := s.Render(profile.PrefixFile + path)
			node.Size = int64(content.Len())
		}
	}
	return s
}

// AddVariety gives a new system the users of its address and the files of its role, as a slot gets them.
func (s *System) AddVariety() error {
	const pageSize, blocksPerPage = 4096, 8
	if !s.Identity.IsVaried {
		return nil
	}
	if node, err := s.FileSystem.Stat(s.FileSystem.Root, "/proc/cpuinfo"); err == nil {
		node.Size = int64(len(s.getHardware().FormatCPUInfo()))
		node.BlockCount = (node.Size + pageSize - 1) / pageSize * blocksPerPage
	}
	return s.ApplyOperations(s.Identity.ListInitialOperations(s.Binding.Role, uint32(s.findUnusedID())))
}

// Close ends all processes and frees the file system.
func (s *System) Close() {
	defer s.FileSystem.Close()
	defer s.resizeSharedMemory(0)
	for len(s.processes) > 0 {
		s.processes[0].Kill("KILL")
		s.processes[0].resume()
	}
}

// Render returns the persona's value for key, with this host's name in it.
func (s *System) Render(key string) (value text.Text, ok bool) {
	return s.Profile.Render(key, s.Identity)
}

// FindHomeDirectory returns the directory in which a channel's program starts.
func (s *System) FindHomeDirectory() *vfs.Node {
	home, err := s.FileSystem.Stat(s.FileSystem.Root, s.Account.Home+"/.")
	s.EscalateUnless(err == nil) // sshd prints a warning
	return cmp.Or(home, s.FileSystem.Root)
}

// ReportUnsavedHistory follows the end of a shell whose history file the emulator could
// not write. It then no longer knows the entries of the home directory.
func (s *System) ReportUnsavedHistory() {
	if home, err := s.FileSystem.Stat(s.FileSystem.Root, s.Account.Home); err == nil {
		home.UnknownName = ".bash_history"
	}
}

// ToLocalTime converts instant to the machine's time zone.
func (s *System) ToLocalTime(instant time.Time) time.Time {
	reference, _ := time.ParseInLocation("MST-0700", s.Profile.GetString(profile.PrefixOutput+"date +%Z%z"), time.UTC) // UTC on failure
	return instant.In(reference.Location())
}

// GetModTime returns the modification time of node in the machine's time zone.
func (s *System) GetModTime(node *vfs.Node) time.Time {
	// An unrecorded time in /proc is that of the first lookup, which may precede the session.
	s.EscalateUnless(!node.ModTime.IsZero() || !strings.HasPrefix(node.GetPath().Data, "/proc/"))
	return s.ToLocalTime(cmp.Or(node.ModTime, s.Binding.StartTime))
}

// FormatModTime returns the time column of ls -l.
func (s *System) FormatModTime(node *vfs.Node) text.Text {
	const halfYear = 31556952 / 2 * time.Second
	modTime := s.GetModTime(node)
	if age := time.Since(modTime); age < 0 || age > halfYear {
		return text.New(modTime.Format("Jan _2  2006"))
	}
	return text.NewField(text.FileTime, modTime.Format("Jan _2 15:04"))
}
