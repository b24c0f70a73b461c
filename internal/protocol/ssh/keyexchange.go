package ssh

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/kex"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

const serverSignatureAlgorithms = "ssh-ed25519,sk-ssh-ed25519@openssh.com,ecdsa-sha2-nistp256,ecdsa-sha2-nistp384," +
	"ecdsa-sha2-nistp521,sk-ecdsa-sha2-nistp256@openssh.com,webauthn-sk-ecdsa-sha2-nistp256@openssh.com," +
	"ssh-dss,ssh-rsa,rsa-sha2-256,rsa-sha2-512"

// keyExchange is a key exchange, from our KEXINIT to the client's NEWKEYS.
type keyExchange struct {
	selection
	isInitial      bool
	acceptsExtInfo bool
	expectedType   byte

	clientKexInit, serverKexInit []byte
	groupFields                  wire.Buffer // what a group exchange adds to the exchange hash
	group                        kex.Group
	inputKeys                    packet.Keys
}

func (t *transport) isInStrictExchange() bool {
	return t.IsStrict && t.exchange != nil && t.exchange.isInitial
}

// isOutputSuspended reports whether only transport messages may be sent.
func (t *transport) isOutputSuspended() bool {
	return t.exchange != nil && t.exchange.expectedType != wire.NewKeys
}

func (t *transport) startExchange() {
	t.exchange = &keyExchange{isInitial: t.SessionID == nil, expectedType: wire.KexInit, serverKexInit: t.buildProposal().encodeKexInit()}
	t.sendPayload(t.exchange.serverKexInit)
}

func (t *transport) rekeyIfDue() {
	if t.exchange == nil && (t.input.NeedsRekey() || t.output.NeedsRekey()) {
		t.startExchange()
	}
}

func (t *transport) runInitialExchange() error {
	for t.startExchange(); t.exchange != nil; {
		messageType, fields, err := t.receiveMessage()
		switch {
		case err != nil:
		case messageType > wire.LastTransportMessage:
			err = fmt.Errorf("unexpected message type %d", messageType)
		default:
			err = t.handleTransportMessage(messageType, &fields)
		}
		if err != nil {
			if t.exchange != nil && t.exchange.clientKexInit == nil {
				t.host.Record(event.Client{Properties: map[string]string{"version": t.ClientVersion}})
			}
			return err
		}
	}
	return nil
}

func (t *transport) handleTransportMessage(messageType byte, fields *wire.Reader) error {
	switch exchange := t.exchange; {
	case exchange == nil && messageType == wire.KexInit:
		return t.handleKexInit(fields)
	case exchange != nil && exchange.hasWrongGuess:
		exchange.hasWrongGuess = false
	case exchange != nil && messageType == exchange.expectedType:
		return t.advanceExchange(fields)
	case t.isInStrictExchange():
		return t.sendDisconnect("strict KEX violation: unexpected packet type %d (seqnr %d)", messageType, t.lastSequence)
	default:
		t.sendUnimplemented()
	}
	return nil
}

func (t *transport) advanceExchange(fields *wire.Reader) error {
	switch t.exchange.expectedType {
	case wire.KexInit:
		return t.handleKexInit(fields)
	case wire.KexGexRequest:
		return t.handleGroupRequest(fields)
	case wire.NewKeys:
		keys := t.exchange.inputKeys
		t.exchange = nil
		return cmp.Or(fields.CheckEnd(), t.input.ChangeKeys(keys, t.IsStrict))
	default:
		return t.handleClientValue(fields)
	}
}

func (t *transport) handleKexInit(fields *wire.Reader) error {
	payload := append([]byte{wire.KexInit}, fields.ReadFixed(fields.Len())...)
	client, err := parseClientProposal(payload)
	if err != nil {
		return fmt.Errorf("KEXINIT: %w", err)
	}
	if t.exchange == nil {
		t.startExchange()
	}
	exchange := t.exchange
	if exchange.clientKexInit = payload; exchange.isInitial {
		hassh, algorithms := client.computeHASSH()
		t.host.Record(event.Client{Properties: map[string]string{
			"version": t.ClientVersion, "hassh": hassh, "hassh_algorithms": algorithms,
			"host_key_algorithms": client.lists[hostKeyList], "languages": client.lists[languageList],
		}})
		exchange.acceptsExtInfo = client.findMatch(kexList, "ext-info-c") != ""
		t.RSAAlgorithm = selectRSAAlgorithm(client)
		if t.IsStrict = client.findMatch(kexList, strictClientName) != ""; t.IsStrict && t.lastSequence != 0 {
			return t.sendDisconnect("strict KEX violation: KEXINIT was not the first packet")
		}
	}
	if exchange.selection, err = negotiateAlgorithms(client, t.buildProposal()); err != nil {
		t.recordRefusal("algorithms", err.Error())
		return err
	}
	if exchange.expectedType = wire.KexDHInit; exchange.method.Name == kex.GroupExchange {
		exchange.expectedType = wire.KexGexRequest
	}
	return nil
}

func selectRSAAlgorithm(client *clientProposal) string {
	for _, algorithm := range rsaAlgorithms {
		if client.findMatch(hostKeyList, algorithm, algorithm+"-cert-v01@openssh.com") != "" {
			return algorithm
		}
	}
	return xssh.KeyAlgoRSA
}

func (t *transport) handleGroupRequest(fields *wire.Reader) error {
	minBits, preferredBits, maxBits := fields.ReadUint32(), fields.ReadUint32(), fields.ReadUint32()
	group, err := kex.SelectGroup(minBits, preferredBits, maxBits)
	if err := cmp.Or(fields.CheckEnd(), err); err != nil {
		return fmt.Errorf("group exchange request: %w", err)
	}
	payload := wire.Buffer{wire.KexGexGroup}.AppendMPInt(group.Prime.Bytes()).AppendMPInt(group.Generator.Bytes())
	t.sendPayload(payload)
	t.exchange.groupFields = append(wire.Buffer{}.AppendUint32(minBits).AppendUint32(preferredBits).AppendUint32(maxBits), payload[1:]...)
	t.exchange.group, t.exchange.method.ComputeSecret = group, group.ComputeSecret
	t.exchange.expectedType = wire.KexGexInit
	return nil
}

func (t *transport) handleClientValue(fields *wire.Reader) error {
	start, exchange := time.Now(), t.exchange
	clientValue := fields.ReadBytes()
	if err := fields.CheckEnd(); err != nil {
		return fmt.Errorf("client key: %w", err)
	}
	var reply, secret, exchangeHash []byte
	compute := func() (err error) {
		reply, secret, exchangeHash, err = t.computeReply(clientValue)
		return err
	}
	var err error
	if exchange.isInitial { // max_startups and the proxy's admission limit those.
		err = compute()
	} else {
		err = t.runLimitedWork(compute)
	}
	if err != nil {
		return err
	}
	t.sendPayload(reply)
	if t.HostKeyAlgorithm = exchange.hostKeyAlgorithm; exchange.isInitial {
		t.SessionID = exchangeHash
		defer t.host.Pace(persona.PhaseKeyExchange, start)
	}
	return t.sendNewKeys(secret, exchangeHash)
}

func (t *transport) computeReply(clientValue []byte) (reply, secret, exchangeHash []byte, err error) {
	exchange := t.exchange
	serverValue, secret, err := exchange.method.ComputeSecret(clientValue)
	if err != nil {
		return nil, nil, nil, err
	}
	hostKey, err := t.findHostKey(exchange.hostKeyAlgorithm)
	if err != nil {
		return nil, nil, nil, err
	}
	replyType, values := byte(wire.KexDHReply), wire.Buffer{}.AppendBytes(clientValue)
	if exchange.groupFields != nil {
		replyType, values = wire.KexGexReply, exchange.groupFields.AppendMPInt(clientValue)
	}
	publicKey := hostKey.PublicKey().Marshal()
	exchangeHash = t.computeExchangeHash(publicKey, values.AppendBytes(serverValue), secret)
	signature, err := signData(hostKey, exchange.hostKeyAlgorithm, exchangeHash)
	return wire.Buffer{replyType}.AppendBytes(publicKey).AppendBytes(serverValue).AppendBytes(signature), secret, exchangeHash, err
}

func (t *transport) computeExchangeHash(hostKey, publicValues, secret []byte) []byte {
	exchange := t.exchange
	prefix := wire.Buffer{}.AppendText(t.ClientVersion).AppendText(t.ServerVersion)
	prefix = slices.Grow(prefix, 3*4+len(exchange.clientKexInit)+len(exchange.serverKexInit)+len(hostKey))
	prefix = prefix.AppendBytes(exchange.clientKexInit).AppendBytes(exchange.serverKexInit).AppendBytes(hostKey)
	return exchange.method.ComputeHash(prefix, publicValues, secret)
}

func (t *transport) deriveKeys(direction protocol.Direction, secret, exchangeHash []byte) packet.Keys {
	selected := t.exchange.directions[direction]
	derive := func(inputLabel byte, size int) []byte {
		return t.exchange.method.DeriveKey(secret, exchangeHash, t.SessionID, inputLabel+byte(direction), size)
	}
	return packet.Keys{
		Cipher: selected.cipher.Name, MAC: selected.mac.Name, HasCompression: selected.hasCompression,
		IV: derive('A', selected.cipher.IVSize), Key: derive('C', selected.cipher.KeySize), MACKey: derive('E', selected.mac.KeySize),
	}
}

func (t *transport) sendNewKeys(secret, exchangeHash []byte) error {
	exchange := t.exchange
	exchange.inputKeys = t.deriveKeys(protocol.Input, secret, exchangeHash)
	outputKeys := t.deriveKeys(protocol.Output, secret, exchangeHash)
	// The keys are durable before the reply is sent, hence before the client can use them.
	if err := t.recordSecret(loggedSecret{Input: &exchange.inputKeys, Output: &outputKeys, IsStrict: t.IsStrict}); err != nil {
		return err
	}
	t.sendPacket(t.startPacket(wire.NewKeys))
	if err := t.output.ChangeKeys(outputKeys, t.IsStrict); err != nil {
		return err
	}
	if exchange.expectedType = wire.NewKeys; exchange.acceptsExtInfo {
		t.sendPacket(t.startPacket(wire.ExtInfo).AppendUint32(2).
			AppendText("server-sig-algs").AppendText(serverSignatureAlgorithms).
			AppendText("publickey-hostbound@openssh.com").AppendText("0"))
	}
	for payloads := wire.NewReader(t.deferred); payloads.Len() > 0; {
		t.sendPayload(payloads.ReadBytes())
	}
	t.deferred = nil
	return nil
}
