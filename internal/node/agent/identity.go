package agent

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	_ "embed"
	"encoding/base64"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

//go:embed identity.sh
var identityScript string

// identityPrologue takes the time. Its function rewrite applies a sed script and keeps the file's time.
const identityPrologue = `set -e
date -s @%.3f >/dev/null
rewrite() { touch -r "$1" /run/.time; sed -i "$2" "$1"; touch -r /run/.time "$1"; rm /run/.time; }
`

// setIdentity prepares a clean host for the visit of binding, and returns the
// private key with which every account then accepts a login.
func (b *externalBackend) setIdentity(ctx context.Context, binding protocol.Binding) (loginKey []byte, err error) {
	hostKeys, err := formatHostKeys(binding)
	if err != nil {
		return nil, err
	}
	for _, file := range hostKeys {
		if strings.HasSuffix(file.Path, "ed25519_key") {
			loginKey = []byte(file.Content)
		}
	}
	credentials := protocol.Server{Password: b.host.External.Services["ssh"].Password, PrivateKey: b.privateKeys["ssh"]}
	return loginKey, b.runAsRoot(ctx, binding, credentials, func() string { return b.buildIdentityScript(binding, hostKeys) })
}

// runAsRoot connects from the attacker's address, so that the host's logs name no
// other. It calls buildScript after the login.
func (b *externalBackend) runAsRoot(ctx context.Context, binding protocol.Binding, credentials protocol.Server, buildScript func() string) error {
	binding.Protocol, binding.Source, credentials.User = "ssh", netip.AddrPortFrom(binding.Source.Addr(), 0), "root"
	client, err := probe.Open(ctx, func(binding protocol.Binding) (protocol.Conn, error) {
		return b.connectService(ctx, binding, credentials)
	}, binding)
	if err != nil {
		return err
	}
	client.Start(shell.KindExec, "sh")
	client.SendStdin(buildScript())
	_, err = finishScript(client)
	return err
}

// finishScript closes client, and returns the output of its program if that has succeeded.
func finishScript(client *probe.Client) (string, error) {
	reply := client.Finish()
	if err := client.Close(); err != nil {
		return "", err
	}
	if status := reply.GetText(shell.KindExitStatus); status != "0" {
		return "", fmt.Errorf("the script ended with the status %.10q and the output %.500q", status, reply.GetText(shell.KindStderr))
	}
	return reply.GetText(shell.KindData), nil
}

func buildAccountScript(user string) string {
	return fmt.Sprintf("id -- %[1]s >/dev/null 2>&1 || useradd -m -s /bin/bash -p '*' -- %[1]s\n", quoteWord(user))
}

// formatHostKeys generates a key for a binding that has none, as that of a probe.
func formatHostKeys(binding protocol.Binding) ([]control.File, error) {
	if binding.HostKeys == nil {
		_, key, _ := ed25519.GenerateKey(nil)          // the default source never fails
		encoded, _ := x509.MarshalPKCS8PrivateKey(key) // the type is supported
		binding.HostKeys = &protocol.HostKeys{encoded}
	}
	return layout.FormatHostKeys(binding.HostKeys, "root@"+binding.Hostname)
}

func (b *externalBackend) buildIdentityScript(binding protocol.Binding, hostKeys []control.File) string {
	var script strings.Builder
	fmt.Fprintf(&script, identityPrologue, float64(time.Now().UnixMilli())/1000)
	for _, file := range hostKeys {
		fmt.Fprintf(&script, "printf %%s %s >%[2]s; chmod %o %[2]s\n", quoteWord(file.Content), file.Path, file.Mode&0o777)
	}
	script.WriteString("touch -r /etc/ssh /etc/ssh/ssh_host_*\n")
	agentKey := rand.Text() // matches no line if the agent has a password
	if binding.Protocol == "ssh" {
		script.WriteString(buildAccountScript(b.getUser(binding)))
	}
	if signer, err := ssh.ParsePrivateKey(b.privateKeys["ssh"]); err == nil {
		agentKey = base64.StdEncoding.EncodeToString(signer.PublicKey().Marshal())
	}
	fmt.Fprintf(&script, "name=%s boot_time=%d agent_key=%s\n", quoteWord(binding.Hostname), binding.BootTime.Unix(), agentKey)
	return script.String() + identityScript
}

func quoteWord(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
