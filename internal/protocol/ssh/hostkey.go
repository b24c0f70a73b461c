package ssh

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	proveHostKeysRequest = "hostkeys-prove-00@openssh.com"
	// maxProofCount limits the signatures that one request costs.
	maxProofCount = 16
)

var rsaAlgorithms = []string{xssh.KeyAlgoRSASHA512, xssh.KeyAlgoRSASHA256}

func listSignatureAlgorithms(key crypto.Signer) []string {
	if persona.IsRSAKey(key) {
		return rsaAlgorithms
	}
	switch public := key.Public().(type) {
	case *ecdsa.PublicKey:
		return []string{fmt.Sprintf("ecdsa-sha2-nistp%d", public.Params().BitSize)}
	case ed25519.PublicKey:
		return []string{xssh.KeyAlgoED25519}
	default:
		return nil
	}
}

func (t *transport) listHostKeyAlgorithms() (algorithms []string) {
	for _, key := range t.host.Identity().HostKeys {
		algorithms = append(algorithms, listSignatureAlgorithms(key)...)
	}
	return algorithms
}

func (t *transport) findHostKey(algorithm string) (xssh.Signer, error) {
	for _, key := range t.host.Identity().HostKeys {
		if slices.Contains(listSignatureAlgorithms(key), algorithm) {
			return xssh.NewSignerFromSigner(key)
		}
	}
	return nil, fmt.Errorf("no host key for algorithm %s", algorithm)
}

// signData returns an encoded signature. key comes from xssh.NewSignerFromSigner.
func signData(key xssh.Signer, algorithm string, data []byte) ([]byte, error) {
	signature, err := key.(xssh.AlgorithmSigner).SignWithAlgorithm(rand.Reader, data, algorithm)
	if err != nil {
		return nil, fmt.Errorf("sign with %s: %w", algorithm, err)
	}
	return wire.Buffer{}.AppendText(signature.Format).AppendBytes(signature.Blob), nil
}

func (t *transport) announceHostKeys() error {
	if t.Quirks&quirkNoHostKeys != 0 {
		return nil
	}
	request := t.startPacket(wire.GlobalRequest).AppendText("hostkeys-00@openssh.com").AppendBool(false)
	for _, key := range t.host.Identity().HostKeys {
		public, err := xssh.NewPublicKey(key.Public())
		if err != nil {
			return fmt.Errorf("announce host keys: %w", err)
		}
		request = request.AppendBytes(public.Marshal())
	}
	t.sendPacket(request)
	return nil
}

// proveHostKeys returns the reply fields for a request that lists public keys.
func (t *transport) proveHostKeys(fields *wire.Reader) (proofs wire.Buffer, err error) {
	for count := 0; fields.Len() > 0; count++ {
		if count == maxProofCount {
			return nil, fmt.Errorf("more than %d keys", maxProofCount)
		}
		proof, err := t.proveHostKey(fields.ReadBytes())
		if err != nil {
			return nil, err
		}
		proofs = proofs.AppendBytes(proof)
	}
	return proofs, nil
}

func (t *transport) proveHostKey(public []byte) ([]byte, error) {
	for _, key := range t.host.Identity().HostKeys {
		signer, err := xssh.NewSignerFromSigner(key)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(signer.PublicKey().Marshal(), public) {
			continue
		}
		algorithm := signer.PublicKey().Type()
		if algorithm == xssh.KeyAlgoRSA {
			if algorithm = t.RSAAlgorithm; slices.Contains(rsaAlgorithms, t.HostKeyAlgorithm) {
				algorithm = t.HostKeyAlgorithm
			}
		}
		return signData(signer, algorithm, wire.Buffer{}.AppendText(proveHostKeysRequest).AppendBytes(t.SessionID).AppendBytes(public))
	}
	return nil, fmt.Errorf("the key of %d bytes is not a host key", len(public))
}
