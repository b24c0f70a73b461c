package conformance

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/pem"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
)

var keyOptionCases = []struct{ options, expectedPattern string }{
	{`no-X11-forwarding,no-agent-forwarding,no-user-rc,environment="A=b",tunnel="1",no-touch-required`, "requested"},
	{`restrict`, "PTY allocation request failed"},
	{`restrict,pty,verify-required,expiry-time="20990101"`, "requested terminal"},
	{`command="echo \"forced, $SSH_ORIGINAL_COMMAND\""`, "forced, echo 'requested'"},
	{`command="internal-sftp -d /tmp"`, "(?s)sftp connections only.*directory: /tmp"},
	{`permitopen="127.0.0.1:8",permitlisten="localhost:4000"`, "administratively prohibited"},
	{`permitopen="127.0.0.1:*",from="10.*,127.0.0.0/8"`, "Connection refused"},
	{`from="127.*,!127.0.0.?"`, "Permission denied"},
	{`expiry-time="202001010000"`, "entry expired"},
	{`principals="root"`, "Permission denied"},
	{`cert-authority`, "Permission denied"},
	{`no-such-option`, "unknown key option"},
}

func deriveKey(options string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(options))
	return ed25519.NewKeyFromSeed(seed[:])
}

func formatAuthorizedKeys() string {
	lines := string(xssh.MarshalAuthorizedKey(getUserKey().PublicKey()))
	for _, testCase := range keyOptionCases {
		key, _ := xssh.NewPublicKey(deriveKey(testCase.options).Public()) // Ed25519 is supported.
		lines += testCase.options + " " + string(xssh.MarshalAuthorizedKey(key))
	}
	return lines
}

// A second key logs in after a refusal, so that the server reports the reason.
const keyOptionScript = `
options="-o LogLevel=DEBUG -o XAuthLocation=/nonexistent -i key $options"
{
	ssh ${options/-i \/run\/key2/} $host true || true
	DISPLAY=:0 ssh $options -Y -tt $host "echo 'requested' \$(test -t 0 && echo terminal)" || true
	ssh $options -R 0:127.0.0.1:9 $host "echo 'requested' \$A" || true
	ssh $options -W 127.0.0.1:9 $host || true
	echo pwd | sftp -b - -o LogLevel=QUIET $options $host || true
} </dev/null 2>log
grep -E 'Remote:|failed|denied' log | sed "s/host .127.0.0.1./SOURCE/"`

func TestKeyOptions(t *testing.T) {
	requireServers(t)
	testenv.RequireProgram(t, "ssh")
	for _, testCase := range keyOptionCases {
		block, err := xssh.MarshalPrivateKey(deriveKey(testCase.options), "")
		testenv.RequireNoError(t, err)
		t.Run(testCase.options, func(t *testing.T) {
			compareClients(t, "umask 077; echo '"+string(pem.EncodeToMemory(block))+"' >key"+keyOptionScript, testCase.expectedPattern)
		})
	}
}
