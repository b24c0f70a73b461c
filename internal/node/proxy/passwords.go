package proxy

import "decoysplice/internal/protocol"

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
	return passwords
}
