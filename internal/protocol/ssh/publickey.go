package ssh

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/netip"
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
	options, isAuthorized := keyOptions{}, false
	if isUsable {
		options, isAuthorized = a.authorizeKey(blob)
	}
	if isAuthorized && !isSigned {
		a.host.Pace(persona.PhaseLoginQuery, a.requestTime)
		a.sendPacket(a.startPacket(wire.UserAuthKeyOK).AppendText(algorithm).AppendBytes(blob))
		return nil
	}
	signedData := slices.Concat(wire.Buffer{}.AppendBytes(a.SessionID), wire.Buffer{wire.UserAuthRequest}, signedFields)
	isValid := isAuthorized && verifySignature(key, algorithm, signedData, signature)
	a.host.Record(event.Login{Method: methodPublicKey, User: a.sentUser, Credential: formatPublicKey(blob), Success: isValid && a.completesLogin(methodPublicKey)})
	if isValid {
		a.keyOptions, a.methods.usedKeys = options, append(a.methods.usedKeys, string(blob))
		return a.acceptCredential(methodPublicKey)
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

// authorizeKey searches the user's keys in the visit's slot and in the persona.
func (a *authenticator) authorizeKey(blob []byte) (options keyOptions, isAuthorized bool) {
	if a.storedKeys == nil {
		a.storedKeys = new(protocol.QueryAccount(a.host, protocol.AccountQuery{User: a.user, NeedsKeys: true}))
	}
	textCount := len(a.debugTexts)
	for _, file := range a.storedKeys.KeyFiles {
		if options, isAuthorized = a.findAuthorizedKey(file, blob); isAuthorized {
			break
		}
	}
	if isAuthorized && a.getKeyVerdict(blob, blob).IsKeyRefused {
		isAuthorized, a.debugTexts = false, a.debugTexts[:textCount]
	}
	if !isAuthorized {
		options, isAuthorized = a.findAuthorizedKey(a.getPersonaKeyFile(), blob)
	}
	if !isAuthorized || a.service != connectionService || slices.Contains(a.methods.usedKeys, string(blob)) {
		return options, false
	}
	a.getKeyVerdict(blob, nil)
	_, isAuthorized = a.matchMethod(methodPublicKey)
	return options, isAuthorized
}

// getKeyVerdict asks once for a key's query and its signed request.
func (a *authenticator) getKeyVerdict(blob, visitKey []byte) protocol.LoginVerdict {
	if !bytes.Equal(a.verdictKey, blob) {
		a.verdict, a.verdictKey = a.askServer(*a.storedKeys, protocol.LoginQuery{Method: protocol.LoginByKey, VisitKey: visitKey}), bytes.Clone(blob)
	}
	return a.verdict
}

func (a *authenticator) getPersonaKeyFile() protocol.KeyFile {
	homeDirectory := "/home/" + a.user
	if a.user == "root" {
		homeDirectory = "/root"
	}
	return protocol.KeyFile{Path: homeDirectory + "/.ssh/authorized_keys", Content: a.host.Persona().Services[protocolName]["authorized_keys."+a.user]}
}

// findAuthorizedKey returns the options of the first line that admits the key.
// Like sshd, it reports each line with that key or with bad options to the client after the login.
func (a *authenticator) findAuthorizedKey(file protocol.KeyFile, blob []byte) (_ keyOptions, found bool) {
	for index, line := range strings.Split(file.Content, "\n") {
		key, _, texts, _, err := xssh.ParseAuthorizedKey([]byte(line))
		options, optionErr := parseKeyOptions(texts)
		if err != nil || optionErr == nil && !bytes.Equal(key.Marshal(), blob) {
			continue
		}
		source, _ := netip.ParseAddrPort(a.conn.RemoteAddr().String())
		location := fmt.Sprintf("%.256s:%d: ", file.Path, index+1)
		switch refusal := options.describeRefusal(source.Addr().Unmap(), a.requestTime); {
		case optionErr != nil:
			a.addDebugText(location + "bad key options: " + optionErr.Error())
		case options.isAuthority:
		case refusal != "":
			a.addDebugText(location + refusal)
			a.addDebugText("Refused by key options")
		default:
			a.addDebugText(location + options.formatSummary())
			return options, true
		}
	}
	return keyOptions{}, false
}

func (a *authenticator) addDebugText(text string) {
	if len(a.debugTexts) < maxAttemptCount {
		a.debugTexts = append(a.debugTexts, text)
	}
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
