package shell

import (
	"fmt"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// CheckPassword applies the password that the visit has given user, or else the persona's.
func CheckPassword(host protocol.Host, user, password string) (stored protocol.StoredAccount, isValid bool) {
	stored = protocol.QueryAccount(host, protocol.AccountQuery{User: user, Password: []byte(password)})
	if stored.PasswordHash != "" {
		return stored, stored.IsPasswordValid
	}
	return stored, protocol.TryPersonaPassword(host, Protocol, user, password)
}

// IsAddedUser reports whether a visit has created the account of user. It then usually
// has the .bashrc of /etc/skel, which sets HISTCONTROL. The bundled accounts do not.
func IsAddedUser(p *persona.Persona, user string) bool {
	return user != "root" && len(p.ListPasswords(Protocol, user)) == 0 && p.FindOpenAccount(Protocol, user) == nil &&
		p.Services[Protocol]["authorized_keys."+user] == ""
}

// GetServerPort returns the port on which a decoy's own server would take the session.
func GetServerPort(binding protocol.Binding) uint16 {
	const sshPort = 22
	if binding.Protocol == Protocol && binding.Frontend != "" {
		return sshPort
	}
	return binding.Target.Port()
}

// ListConnectionVariables returns the NAME=value pairs by which sshd, or else telnetd and login, describe
// a connection. terminalPath is empty without a terminal.
func ListConnectionVariables(binding protocol.Binding, terminalPath string) []string {
	source, target := binding.Source.Addr().Unmap(), binding.Target.Addr().Unmap()
	if binding.Frontend != "" && !binding.HidesFrontend {
		return []string{"REMOTEHOST=" + source.String(), "HUSHLOGIN=FALSE", "MAIL=/var/mail/" + binding.Login.User}
	}
	pairs := []string{
		fmt.Sprintf("SSH_CLIENT=%s %d %d", source, binding.Source.Port(), GetServerPort(binding)),
		fmt.Sprintf("SSH_CONNECTION=%s %d %s %d", source, binding.Source.Port(), target, GetServerPort(binding)),
	}
	if terminalPath != "" {
		pairs = append(pairs, "SSH_TTY="+terminalPath)
	}
	return pairs
}
