package proxy

import (
	"context"
	"maps"
	"slices"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/visit"
)

// bindShellPasswords follows the login. A user other than root can give its password to passwd, and root's to su.
func (c *connection) bindShellPasswords() {
	defer c.bindChosenPasswords()
	user := c.binding.Login.User
	if c.binding.Protocol != shell.Protocol || user == "root" {
		return
	}
	passwords := map[string]string{}
	for _, name := range []string{"root", user} {
		if listed := c.Persona().ListPasswords(shell.Protocol, name); len(listed) > 0 {
			passwords[name] = listed[0]
		}
	}
	if accepted := c.acceptedPassword.Load(); accepted != nil {
		passwords[user] = *accepted
	}
	c.binding.Passwords = protocol.Passwords{shell.Protocol: passwords}
}

// bindChosenPasswords adds those that the source has chosen for the databases of the session's slot, since only an emulator may have seen them.
func (c *connection) bindChosenPasswords() {
	key := visit.NewKey(c.binding)
	for _, key.Protocol = range []string{"postgres", "mysql"} {
		isOpen := func(account persona.Account) bool { return account.Protocol == key.Protocol && account.AnyPassword }
		if !c.sharesMachine() || !c.binding.SharesSlotWith(key.Protocol) || !slices.ContainsFunc(c.Persona().Accounts, isOpen) {
			continue
		}
		observer := c.server.visits.Observe(key)
		ctx, cancel := context.WithTimeout(c.socket.ctx, c.getVisitTimeout())
		if _, _, err := observer.ReadState(ctx); err == nil { // Without its owners, that database has no login either.
			if c.binding.Passwords == nil {
				c.binding.Passwords = protocol.Passwords{}
			}
			c.binding.Passwords[key.Protocol] = observer.ListChosenPasswords()
		}
		cancel()
		observer.Leave()
	}
}

// listDatabasePasswords supplies protocol.Binding.Passwords.
func (c *connection) listDatabasePasswords() protocol.Passwords {
	const maxUserCount = 64 // The slot's first local client waits for the creation of all.
	passwords := protocol.Passwords{"postgres": {}, "mysql": {}}
	for _, account := range c.profile.persona.Accounts {
		users := passwords[account.Protocol]
		if _, isKnown := users[account.User]; users != nil && !isKnown && !account.AnyPassword && len(users) < maxUserCount {
			users[account.User] = account.Password
		}
	}
	for name, bound := range c.binding.Passwords {
		if passwords[name] == nil {
			passwords[name] = map[string]string{}
		}
		maps.Copy(passwords[name], bound)
	}
	return passwords
}
