package ssh

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/wire"
)

// handlePublicKey answers a key query or a signed request. request holds all the
// fields of the message, and fields those after the method name.
func (a *authenticator) handlePublicKey(method string, request []byte, fields *wire.Reader) error {
	isSigned, algorithm, blob := fields.ReadBool(), fields.ReadText(), fields.ReadBytes()
	if err := fields.Err(); err != nil {
		return err
	}
	if method == methodHostBound {
		if err := a.checkBoundHostKey(fields.ReadBytes()); err != nil {
			return err
		}
	}
	signedFields := request[:len(request)-fields.Len()]
	var signature []byte
	if isSigned {
		signature = fields.ReadBytes()
	}
	key, err := xssh.ParsePublicKey(blob)
	isUsable := err == nil && isAcceptedAlgorithm(key, algorithm)
	if err := fields.CheckEnd(); isUsable && err != nil {
		return err
	}
	isAuthorized := isUsable && a.authorizeKey(blob)
	if isAuthorized && !isSigned {
		a.host.Pace(persona.PhaseLoginQuery, a.requestTime)
		a.sendPacket(a.startPacket(wire.UserAuthKeyOK).AppendText(algorithm).AppendBytes(blob))
		return nil
	}
	signedData := slices.Concat(wire.Buffer{}.AppendBytes(a.SessionID), wire.Buffer{wire.UserAuthRequest}, signedFields)
	isValid := isAuthorized && verifySignature(key, algorithm, signedData, signature)
	a.host.Record(event.Login{Method: methodPublicKey, User: a.sentUser, Credential: formatPublicKey(blob), Success: isValid})
	if isValid {
		return a.sendSuccess()
	}
	return a.sendFailure(method, persona.PhaseLoginQuery)
}

func (a *authenticator) checkBoundHostKey(blob []byte) error {
	hostKey, err := a.findHostKey(a.HostKeyAlgorithm)
	if err == nil && !bytes.Equal(blob, hostKey.PublicKey().Marshal()) {
		return fmt.Errorf("the request is not bound to the %s host key", a.HostKeyAlgorithm)
	}
	return err
}

// isAcceptedAlgorithm applies sshd's default, which excludes SHA-1 signatures.
func isAcceptedAlgorithm(key xssh.PublicKey, algorithm string) bool {
	if key.Type() == xssh.KeyAlgoRSA {
		return slices.Contains(rsaAlgorithms, algorithm)
	}
	return algorithm == key.Type() && algorithm != "ssh-dss"
}

// findAuthorizedKey skips lines with options unless ignoresOptions, since the proxy applies none.
func findAuthorizedKey(authorizedKeys string, blob []byte, ignoresOptions bool) (lineIndex int) {
	return slices.IndexFunc(strings.Split(authorizedKeys, "\n"), func(line string) bool {
		key, _, options, _, err := xssh.ParseAuthorizedKey([]byte(line))
		return err == nil && (ignoresOptions || len(options) == 0) && bytes.Equal(key.Marshal(), blob)
	})
}

// authorizeKey searches the user's keys in the visit's slot and in the persona.
// Like sshd, it reports each match to the client after the login.
func (a *authenticator) authorizeKey(blob []byte) bool {
	if a.storedKeys == nil {
		a.storedKeys = new(protocol.QueryAccount(a.host, protocol.AccountQuery{User: a.user, NeedsKeys: true}))
	}
	index := findAuthorizedKey(a.storedKeys.AuthorizedKeys, blob, false)
	if index < 0 {
		index = findAuthorizedKey(a.host.Persona().Services[protocolName]["authorized_keys."+a.user], blob, true)
	}
	if index < 0 || a.service != connectionService {
		return false
	}
	homeDirectory := "/home/" + a.user
	if a.user == "root" {
		homeDirectory = "/root"
	}
	a.debugTexts = append(a.debugTexts, fmt.Sprintf(
		"%.256s/.ssh/authorized_keys:%d: key options: agent-forwarding port-forwarding pty user-rc x11-forwarding", cmp.Or(a.storedKeys.HomeDirectory, homeDirectory), index+1))
	return true
}

func verifySignature(key xssh.PublicKey, algorithm string, data, encoded []byte) bool {
	var signature xssh.Signature
	return xssh.Unmarshal(encoded, &signature) == nil && signature.Format == algorithm && key.Verify(data, &signature) == nil
}

// formatPublicKey returns the key as a line of an authorized_keys file.
func formatPublicKey(blob []byte) string {
	fields := wire.NewReader(blob)
	return fields.ReadText() + " " + base64.StdEncoding.EncodeToString(blob)
}
