package layout

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"strings"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

var hostKeyPaths = map[string]string{
	ssh.KeyAlgoRSA: "/etc/ssh/ssh_host_rsa_key", ssh.KeyAlgoECDSA256: "/etc/ssh/ssh_host_ecdsa_key", ssh.KeyAlgoED25519: "/etc/ssh/ssh_host_ed25519_key",
}

// readHostKeyComment returns "" for an image without host keys.
func readHostKeyComment(image fs.FS) string {
	content, _ := fs.ReadFile(image, hostKeyPaths[ssh.KeyAlgoED25519][1:]+".pub")
	if fields := strings.Fields(string(content)); len(fields) > 2 {
		return fields[2]
	}
	return ""
}

// ListHostKeyFiles keeps the comment of the image's keys, and so the sizes that a persona lists.
func (l *Layout) ListHostKeyFiles(binding protocol.Binding) ([]control.File, error) {
	if l.hostKeyComment == "" {
		return nil, nil
	}
	return FormatHostKeys(binding.HostKeys, l.hostKeyComment)
}

// FormatHostKeys returns the files of OpenSSH for keys, which may be nil.
func FormatHostKeys(keys *protocol.HostKeys, comment string) (files []control.File, _ error) {
	if keys == nil {
		return nil, nil
	}
	for _, encoded := range *keys {
		key, err := x509.ParsePKCS8PrivateKey(encoded)
		if err != nil {
			return nil, err
		}
		signer, err := ssh.NewSignerFromKey(key)
		if err != nil {
			return nil, err
		}
		private, err := ssh.MarshalPrivateKey(key, comment)
		if err != nil {
			return nil, err
		}
		path, public := hostKeyPaths[signer.PublicKey().Type()], bytes.TrimSpace(ssh.MarshalAuthorizedKey(signer.PublicKey()))
		files = append(files,
			newFile(path, 0o600, installDelay, string(pem.EncodeToMemory(private))),
			newFile(path+".pub", 0o644, installDelay, fmt.Sprintf("%s %s\n", public, comment)))
	}
	return files, nil
}
