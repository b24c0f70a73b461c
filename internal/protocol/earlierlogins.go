package protocol

import (
	"cmp"
	"slices"
)

// EarlierLogin is an SSH connection of a visit that has left no machine behind.
type EarlierLogin struct {
	User string `json:"user,omitempty"`
	// StartTime and EndTime are in Unix milliseconds.
	StartTime   int64 `json:"start_time,omitempty"`
	EndTime     int64 `json:"end_time,omitempty"`
	HasTerminal bool  `json:"terminal,omitempty"`
	// History is what its terminals have appended to .bash_history.
	History string `json:"history,omitempty"`
}

// EarlierLogins has its entries first, the oldest first. A nil pointer has none.
type EarlierLogins [16]EarlierLogin

// List returns the entries.
func (l *EarlierLogins) List() []EarlierLogin {
	if l == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l[:]), func(login EarlierLogin) bool { return login.User == "" })
}

// ListAccounts returns the users whose logins have created their accounts, in that order.
func (l *EarlierLogins) ListAccounts() (users []string) {
	for _, login := range l.List() {
		if login.User != "root" && !slices.Contains(users, login.User) {
			users = append(users, login.User)
		}
	}
	return users
}

// Update adds login if it creates an account or a login record, or completes its entry.
// A full list loses its oldest entry that has created no account.
func (l *EarlierLogins) Update(login EarlierLogin) {
	entries := l.List()
	hasAccount := func(user string, earlier []EarlierLogin) bool {
		return user == "root" || slices.ContainsFunc(earlier, func(other EarlierLogin) bool { return other.User == user })
	}
	index := slices.IndexFunc(entries, func(other EarlierLogin) bool { return other.User == login.User && other.StartTime == login.StartTime })
	switch {
	case index >= 0:
		entries[index].EndTime, entries[index].HasTerminal = login.EndTime, login.HasTerminal || entries[index].HasTerminal
		entries[index].History = cmp.Or(entries[index].History, login.History)
	case login.HasTerminal || !hasAccount(login.User, entries):
		entries = append(entries, login)
	}
	for index := 0; len(entries) > len(l) && index < len(entries); index++ {
		if hasAccount(entries[index].User, entries[:index]) {
			moveHistory(entries, index)
			entries = slices.Delete(entries, index, index+1)
		}
	}
	remainingSize := SavedHistorySizeLimit
	for index := range slices.Backward(entries) {
		history := entries[index].History
		entries[index].History, remainingSize = TrimHistory(history, remainingSize), max(remainingSize-len(history), 0)
	}
	copy(l[:], entries)
}
