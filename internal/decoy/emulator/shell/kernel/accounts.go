package kernel

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/statedelta"
)

// FindAccount returns the account that a login of name would get, if that exists.
func (s *System) FindAccount(name string) (account profile.Account, exists bool) {
	name = cmp.Or(s.Profile.GetString(profile.KeyUser), name)
	for _, account := range slices.Concat(s.Profile.Accounts, s.addedAccounts) {
		if account.Name == name {
			return account, true
		}
	}
	return profile.Account{Name: name}, false
}

// LogIn sets Account, which it creates if need be. It must follow the deltas of earlier
// logins, whose accounts determine the UID. Only its first call has an effect.
func (s *System) LogIn() {
	if s.Account.Name != "" {
		return
	}
	account, exists := s.FindAccount(s.Binding.Login.User)
	if !exists {
		operation := statedelta.Operation{Kind: statedelta.AddAccount, User: account.Name, StartTime: s.FileSystem.GetTime()}
		operation.UID = uint32(s.findUnusedID())
		s.RunSilently(func() { s.FileSystem.Record(operation) })
		_ = s.ApplyOperations([]statedelta.Operation{operation}) // AddAccount cannot fail.
		account, _ = s.FindAccount(account.Name)
	}
	s.Account, s.FileSystem.UID, s.FileSystem.GID = account, account.UID, account.GID
}

func (s *System) findUnusedID() int {
	const firstUserID, lastUserID = 1000, 60000
	id := firstUserID
	for _, other := range slices.Concat(s.Profile.Accounts, s.addedAccounts) {
		if other.UID < lastUserID {
			id = max(id, other.UID+1)
		}
	}
	return id
}

// addAccount does what useradd does. A file that the persona lacks is skipped.
func (s *System) addAccount(name string, id int, creationTime time.Time) {
	if _, exists := s.FindAccount(name); exists {
		return
	}
	defer s.FileSystem.SuspendReports()()
	defer func(lag time.Duration) { s.FileSystem.ReplayLag = lag }(s.FileSystem.ReplayLag)
	s.FileSystem.ReplayLag = time.Since(creationTime)
	account := profile.Account{Name: name, UID: id, GID: id, Home: "/home/" + name}
	s.addedAccounts = append(s.addedAccounts, account)
	for path, line := range map[string]string{
		"/etc/passwd": fmt.Sprintf("%s:x:%d:%d::%s:/bin/bash\n", name, id, id, account.Home),
		"/etc/group":  fmt.Sprintf("%s:x:%d:\n", name, id),
	} {
		if file, err := s.FileSystem.Open(nil, text.New(path), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_ = file.Write(text.New(line)) // an append to a small file cannot fail
		}
	}
	if shadow, err := s.FileSystem.Stat(nil, "/etc/shadow"); err == nil {
		shadow.Size, shadow.ModTime = shadow.Size+int64(len(name+":*::0:99999:7:::\n")), creationTime
	}
	if home, err := s.FileSystem.Create(nil, text.New(account.Home), vfs.TypeDirectory|0o755); err == nil {
		home.UID, home.GID = id, id
	}
}

// RecordLogin follows the end of a terminal that was opened at startTime.
func (s *System) RecordLogin(startTime time.Time) {
	s.RunSilently(func() {
		s.FileSystem.Record(statedelta.Operation{Kind: statedelta.AddLogin, User: s.Account.Name, StartTime: startTime, EndTime: s.FileSystem.GetTime()})
	})
}

// ListPastLogins returns the finished terminal sessions of other connections, oldest first.
func (s *System) ListPastLogins() []hostmodel.PastLogin {
	return append(hostmodel.ListPastLogins(s.Binding), s.pastLogins...)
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
	for _, account := range append([]profile.Account{s.Account}, s.addedAccounts...) {
		if account.UID == id {
			return account.Name
		}
	}
	return fmt.Sprint(id)
}
