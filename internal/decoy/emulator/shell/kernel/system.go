// Package kernel holds the state of one emulated host: processes, pipes, accounts
// and /proc. Processes are coroutines that System.Run resumes one at a time, so a
// session is deterministic and needs no locks.
package kernel

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/emulator/scheduler"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/decoy/emulator/undo"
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
	HasSavedHistory   bool
	// HasHistorySettings is set once an interactive shell has changed which lines it recalls.
	HasHistorySettings bool
	// Account is the user of every process.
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
	// historyFile is the result of createHistoryFile, or nil.
	historyFile *vfs.Node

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
	s.FileSystem = vfs.New(recorded.Root, binding.BootTime, s, &s.Changes)
	for _, path := range recorded.HostnameFiles {
		if node, err := s.FileSystem.Stat(s.FileSystem.Root, path); err == nil && node.Size > 0 {
			content, _ := s.Render(profile.PrefixFile + path)
			node.Size = int64(content.Len())
		}
	}
	name := cmp.Or(recorded.GetString(profile.KeyUser), binding.Login.User)
	if index := slices.IndexFunc(recorded.Accounts, func(account profile.Account) bool { return account.Name == name }); index >= 0 {
		s.Account = recorded.Accounts[index]
	} else {
		s.createAccount(name)
	}
	s.FileSystem.UID, s.FileSystem.GID = s.Account.UID, s.Account.GID
	if history := binding.EarlierLogins.GetHistory(name); history.Content != "" {
		s.createHistoryFile(history)
	}
	return s
}

// createHistoryFile does what a sandbox does for control.CreateHistory.
func (s *System) createHistoryFile(history protocol.SavedHistory) {
	home, err := s.FileSystem.Stat(s.FileSystem.Root, s.Account.Home)
	if err != nil || home.UID != s.Account.UID {
		return
	}
	homeTime := home.ModTime
	file, err := s.FileSystem.Open(home, text.New(".bash_history"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil && file.Write(text.New(history.Content)) == nil {
		s.historyFile, home.ModTime = file.Node, homeTime
		file.Node.AccessTime, file.Node.ModTime = history.ModTime, history.ModTime
	}
}

// GetInitialHistory returns the history of earlier logins, and whether a new shell would read just that.
func (s *System) GetInitialHistory() (content string, isCurrent bool) {
	history, file := s.Binding.EarlierLogins.GetHistory(s.Account.Name), s.historyFile
	return history.Content, history.Content == "" ||
		file != nil && !file.IsRemoved() && file.GetPath().Data == s.Account.Home+"/.bash_history" && file.Mode == vfs.TypeRegular|0o600 && file.ModTime.Equal(history.ModTime)
}

// createAccount does what useradd does. A file that the persona lacks is skipped.
func (s *System) createAccount(name string) {
	const firstUserID, lastUserID = 1000, 60000
	id := firstUserID
	for _, account := range s.Profile.Accounts {
		if account.UID < lastUserID {
			id = max(id, account.UID+1)
		}
	}
	s.Account = profile.Account{Name: name, UID: id, GID: id, Home: "/home/" + name}
	for path, line := range map[string]string{
		"/etc/passwd": fmt.Sprintf("%s:x:%d:%d::%s:/bin/bash\n", name, id, id, s.Account.Home),
		"/etc/group":  fmt.Sprintf("%s:x:%d:\n", name, id),
	} {
		if file, err := s.FileSystem.Open(nil, text.New(path), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_ = file.Write(text.New(line)) // an append to a small file cannot fail
		}
	}
	if shadow, err := s.FileSystem.Stat(nil, "/etc/shadow"); err == nil {
		shadow.Size, shadow.ModTime = shadow.Size+int64(len(name+":*::0:99999:7:::\n")), time.Now()
	}
	if home, err := s.FileSystem.Create(nil, text.New(s.Account.Home), vfs.TypeDirectory|0o755); err == nil {
		home.UID, home.GID = id, id
	}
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

// ReportSavedHistory follows the end of a shell that writes .bash_history. The
// emulator lacks that file, so it no longer knows the entries of the home directory.
func (s *System) ReportSavedHistory() {
	s.HasSavedHistory = true
	if home, err := s.FileSystem.Stat(s.FileSystem.Root, s.Account.Home); err == nil {
		home.UnknownName = ".bash_history"
	}
}

// GetUserName returns the name of uid, or else the number.
func (s *System) GetUserName(uid int) string {
	for _, account := range s.Profile.Accounts {
		if account.UID == uid {
			return account.Name
		}
	}
	return s.formatUnlistedID(uid)
}

// GetGroupName returns the name of gid, or else the number.
func (s *System) GetGroupName(gid int) string {
	for _, group := range s.Profile.Groups {
		if group.GID == gid {
			return group.Name
		}
	}
	return s.formatUnlistedID(gid)
}

func (s *System) formatUnlistedID(id int) string {
	if id == s.Account.UID {
		return s.Account.Name
	}
	return fmt.Sprint(id)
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
