package ssh

import "decoysplice/internal/persona"

// isAddedUser reports whether a visit has created the account of user. It then usually
// has the .bashrc of /etc/skel, which sets HISTCONTROL. The bundled accounts do not.
func isAddedUser(p *persona.Persona, user string) bool {
	return user != "root" && len(p.ListPasswords(protocolName, user)) == 0 && p.FindOpenAccount(protocolName, user) == nil &&
		p.Services[protocolName]["authorized_keys."+user] == ""
}
