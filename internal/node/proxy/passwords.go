package proxy

import (
	"maps"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// bindShellPasswords follows the login. A user other than root can give its password to passwd, and root's to su.
func (c *connection) bindShellPasswords() {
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
	maps.Copy(passwords, c.binding.Passwords)
	return passwords
}
