package ssh

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"decoysplice/internal/protocol/ssh/kex"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	cookieSize         = 16
	strictServerName   = "kex-strict-s-v00@openssh.com"
	strictClientName   = "kex-strict-c-v00@openssh.com"
	delayedCompression = "zlib@openssh.com"
)

// Indexes of the name lists of a KEXINIT. The list for output follows each list
// for input.
const (
	kexList         = 0
	hostKeyList     = 1
	cipherList      = 2
	macList         = 4
	compressionList = 6
	languageList    = 8
	listCount       = 10
)

var (
	kexNames         = listNames(kex.Methods, func(method kex.Method) string { return method.Name })
	cipherNames      = listNames(packet.Ciphers, func(cipher packet.Cipher) string { return cipher.Name })
	macNames         = listNames(packet.MACs, func(mac packet.MAC) string { return mac.Name })
	compressionNames = []string{"none", delayedCompression}
)

func listNames[T any](algorithms []T, getName func(T) string) (names []string) {
	for _, algorithm := range algorithms {
		names = append(names, getName(algorithm))
	}
	return names
}

// serverProposal holds the server's name lists.
type serverProposal [listCount][]string

func (t *transport) buildProposal() *serverProposal {
	methods := slices.DeleteFunc(slices.Concat(kexNames, []string{strictServerName}), func(name string) bool {
		return t.Quirks&quirkNoLibsshCurve != 0 && name == "curve25519-sha256@libssh.org" ||
			t.Quirks&quirkNoGroupExchange != 0 && name == kex.GroupExchange
	})
	return &serverProposal{methods, t.listHostKeyAlgorithms(), cipherNames, cipherNames, macNames, macNames, compressionNames, compressionNames}
}

func (p *serverProposal) encodeKexInit() []byte {
	const usualSize = 1200
	payload := make(wire.Buffer, 1+cookieSize, usualSize)
	payload[0] = wire.KexInit
	rand.Read(payload[1:])
	for _, names := range p {
		payload = payload.AppendText(strings.Join(names, ","))
	}
	return payload.AppendBool(false).AppendUint32(0)
}

// clientProposal is the client's KEXINIT.
type clientProposal struct {
	lists    [listCount]string
	hasGuess bool // the first packet of the client's preferred method follows
}

func parseClientProposal(payload []byte) (*clientProposal, error) {
	var proposal clientProposal
	fields := wire.NewReader(payload)
	fields.ReadFixed(1 + cookieSize)
	for index := range proposal.lists {
		proposal.lists[index] = fields.ReadText()
	}
	proposal.hasGuess = fields.ReadBool()
	fields.ReadUint32()
	return &proposal, fields.CheckEnd()
}

// findMatch returns the first name of a list that is in supported, or "". As in
// OpenSSH, an empty name ends the list.
func (p *clientProposal) findMatch(list int, supported ...string) string {
	for name := range strings.SplitSeq(p.lists[list], ",") {
		if name == "" {
			break
		}
		if index := slices.Index(supported, name); index >= 0 {
			return supported[index]
		}
	}
	return ""
}

// computeHASSH returns the client's fingerprint and the text that it is the hash of.
func (p *clientProposal) computeHASSH() (fingerprint, algorithms string) {
	algorithms = strings.Join([]string{p.lists[kexList], p.lists[cipherList], p.lists[macList], p.lists[compressionList]}, ";")
	return fmt.Sprintf("%x", md5.Sum([]byte(algorithms))), algorithms
}

// selection is the outcome of a negotiation.
type selection struct {
	method           kex.Method
	hostKeyAlgorithm string
	directions       [2]directionSelection // indexed by protocol.Direction
	hasWrongGuess    bool
}

type directionSelection struct {
	cipher         packet.Cipher
	mac            packet.MAC
	hasCompression bool
}

func negotiateAlgorithms(client *clientProposal, server *serverProposal) (result selection, err error) {
	// selectIndex returns the index of the negotiated name in known, or 0 and sets err.
	selectIndex := func(list int, known []string) int {
		index := slices.Index(known, client.findMatch(list, server[list]...))
		if index < 0 && err == nil {
			err = fmt.Errorf("no supported algorithm in the client's list %.400q", client.lists[list])
		}
		return max(index, 0)
	}
	result.method = kex.Methods[selectIndex(kexList, kexNames)]
	hostKeyIndex := selectIndex(hostKeyList, server[hostKeyList])
	for index := range result.directions {
		direction := &result.directions[index]
		if direction.cipher = packet.Ciphers[selectIndex(cipherList+index, cipherNames)]; !direction.cipher.IsAEAD {
			direction.mac = packet.MACs[selectIndex(macList+index, macNames)]
		}
		direction.hasCompression = compressionNames[selectIndex(compressionList+index, compressionNames)] == delayedCompression
	}
	if err != nil {
		return result, err
	}
	result.hostKeyAlgorithm = server[hostKeyList][hostKeyIndex]
	for _, list := range []int{kexList, hostKeyList} {
		if first, _, _ := strings.Cut(client.lists[list], ","); client.hasGuess && first != server[list][0] {
			result.hasWrongGuess = true
		}
	}
	return result, nil
}
