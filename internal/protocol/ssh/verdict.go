package ssh

import (
	"fmt"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh/wire"
)

// askServer returns the verdict of the sshd of the visit's slot on a valid credential.
// stored is the answer that the credential was checked against.
func (a *authenticator) askServer(stored protocol.StoredAccount, login protocol.LoginQuery) protocol.LoginVerdict {
	if !stored.HasServer {
		return protocol.LoginVerdict{}
	}
	return protocol.QueryAccount(a.host, protocol.AccountQuery{User: a.user, Login: &login}).Verdict
}

// sendDenial follows sshd after PAM has denied the account: it closes without a message.
func (a *authenticator) sendDenial() error {
	a.host.Pace(persona.PhaseLogin, a.requestTime)
	if a.verdict.Banner != "" {
		a.sendPacket(a.startPacket(wire.UserAuthBanner).AppendText(a.verdict.Banner).AppendText(""))
	}
	return fmt.Errorf("PAM denies the account %q", a.user)
}
