package conformance

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/ssh/kex"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
)

// scriptPrologue defines the options of OpenSSH's clients. Earlier options win.
const scriptPrologue = `set -e -o pipefail
options="-F /dev/null -i ` + userKeyPath + ` -o BatchMode=yes -o LogLevel=ERROR -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null
	-o KexAlgorithms=curve25519-sha256"
`

// compareClients runs a bash script with $host set to each server. Both outputs
// must be equal and match expectedPattern.
func compareClients(t *testing.T, script, expectedPattern string) {
	t.Helper()
	t.Parallel()
	var outputs []string
	for _, host := range []string{stockServers.sshdHost, stockServers.adapterHost} {
		ctx, cancel := context.WithTimeout(t.Context(), testenv.HangTimeout)
		command := exec.CommandContext(ctx, "bash", "-c", scriptPrologue+script)
		command.Dir, command.Env, command.WaitDelay = t.TempDir(), []string{"PATH=/usr/bin:/bin", "HOME=/root", "host=" + host}, time.Second
		output, err := command.CombinedOutput()
		if cancel(); err != nil {
			t.Fatalf("script for %s: %v\n%s", host, err, output)
		}
		outputs = append(outputs, strings.ReplaceAll(string(output), host, "HOST"))
	}
	if diff := cmp.Diff(outputs[0], outputs[1]); diff != "" {
		t.Errorf("outputs differ (-sshd +adapter):\n%s", diff)
	}
	if !regexp.MustCompile(expectedPattern).MatchString(outputs[0]) {
		t.Errorf("output %q does not match %q", outputs[0], expectedPattern)
	}
}

func TestEveryAlgorithm(t *testing.T) {
	requireServers(t)
	testenv.RequireProgram(t, "ssh")
	selections := []string{"Compression=yes", "Compression=yes -o RekeyLimit=64K", "Ciphers=aes128-gcm@openssh.com -o RekeyLimit=64K"}
	for _, method := range kex.Methods {
		selections = append(selections, "KexAlgorithms="+method.Name)
	}
	for _, cipher := range packet.Ciphers {
		selections = append(selections, "Ciphers="+cipher.Name)
	}
	for _, mac := range packet.MACs {
		selections = append(selections, "Ciphers=aes128-ctr -o MACs="+mac.Name)
	}
	for _, algorithm := range []string{"rsa-sha2-512", "rsa-sha2-256", "ecdsa-sha2-nistp256", "ssh-ed25519"} {
		selections = append(selections, "HostKeyAlgorithms="+algorithm)
	}
	for _, selection := range selections {
		t.Run(selection, func(t *testing.T) {
			compareClients(t, `(seq 60000; head -c 200000 /dev/urandom) >data
				ssh -o `+selection+` $options $host cat <data | cmp - data; echo equal`, "^equal\n$")
		})
	}
}

func TestOpenSSHClients(t *testing.T) {
	requireServers(t)
	testenv.RequireProgram(t, "ssh")
	cases := map[string]struct{ script, expectedPattern string }{
		"exit status": {`ssh $options -MNf -S /run/control-$host $host >/dev/null 2>&1
			for index in $(seq 100); do ssh -S /run/control-$host $host 'exit 5' || echo $?; ssh -S /run/control-$host $host 'echo x'; done | sort | uniq -c`,
			`^ +100 5\n +100 x\n$`},
		"half-close":     {`ssh $options $host 'sleep 1; echo done' </dev/null`, "^done\n$"},
		"stderr":         {`ssh $options $host 'echo a; echo b >&2' 2>errors; cat errors`, "^a\nb\n$"},
		"signal":         {`ssh $options $host 'kill -TERM $$' || echo $?`, "^255\n$"},
		"environment":    {`ssh -o 'SetEnv=LC_TEST=1 OTHER=2' $options $host 'echo $LC_TEST$OTHER'`, "^1\n$"},
		"script":         {`printf 'echo a\nread x\nb\necho $x' | ssh -T $options $host`, "^a\nb\n$"},
		"keepalive":      {`ssh -o ServerAliveInterval=1 $options $host 'sleep 2.5; echo done'`, "^done\n$"},
		"large download": {`ssh $options $host 'seq 3000000' | (sleep 1; cmp - <(seq 3000000)); echo equal`, "^equal\n$"},
		"closed pipe":    {`timeout 60 ssh $options $host yes </dev/ptmx | (sleep 1; head -1) || test $? != 124`, "^y\n$"},
		"scp": {`head -c 100000 /dev/urandom >data
			for flag in -O -s; do scp $flag $options data $host:scp-$host; scp $flag $options $host:scp-$host copy$flag; cmp data copy$flag; done; echo equal`, "^equal\n$"},
		"sftp": {`head -c 5000000 /dev/urandom >data
			printf '%s\n' "put data sftp-$host" "chmod 755 sftp-$host" "get sftp-$host copy" | sftp -B 65536 -b - $options $host >/dev/null
			cmp data copy; stat -c %a /root/sftp-$host`, "^755\n$"},
		"host key update": {`echo "$host $(ssh-keygen -y -f ` + userKeyPath + `)" >known
			ssh -o UpdateHostKeys=yes -o UserKnownHostsFile=known $options $host 'sleep 1'; cut -d ' ' -f 2 known`, "^ssh-ed25519\nssh-rsa\necdsa-sha2-nistp256\n$"},
		"obsolete method": {`ssh -o LogLevel=INFO -o KexAlgorithms=diffie-hellman-group1-sha1 $options $host true || true`, "no matching key exchange"},
		// cat exits after the client's EOF. sshd sends eow@openssh.com if a program exits before that arrives.
		"verbose login": {`ssh -o LogLevel=DEBUG -o KexAlgorithms=+curve25519-sha256 $options $host cat 2>&1 </dev/null | grep -Ev 'Transferred|Bytes per second|pledge' | sort`,
			"Authenticated to HOST"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) { compareClients(t, testCase.script, testCase.expectedPattern) })
	}
}

func TestScanners(t *testing.T) {
	requireServers(t)
	t.Run("ssh-audit", func(t *testing.T) {
		compareClients(t, testenv.RequireProgram(t, "ssh-audit")+" -n $host || true", "OpenSSH 9")
	})
	// One script per run, since nmap prints several in the order of their completion.
	buildScan := func(t *testing.T, script string) string {
		return testenv.RequireProgram(t, "nmap") + " -n -Pn -sT -sV -p 22 --script " + script + ` $host | grep -E '^(22/|\||Service Info)'`
	}
	for script, expectedPattern := range map[string]string{"ssh2-enum-algos": "umac-128", "ssh-auth-methods": "password"} {
		t.Run(script, func(t *testing.T) { compareClients(t, buildScan(t, script), "(?s)OpenSSH 9.*"+expectedPattern) })
	}
	// nmap encodes one Diffie-Hellman value in 512 as a negative mpint, which a
	// server refuses, and omits that host key. The union of two scans is compared.
	t.Run("ssh-hostkey", func(t *testing.T) {
		compareClients(t, "for scan in 1 2; do "+buildScan(t, "ssh-hostkey")+"; done | sed 's/^|_/| /' | sort -u", "(?s)OpenSSH 9.*ED25519")
	})
}

const paramikoScript = `
import os, time, paramiko
transport = paramiko.Transport((os.environ["host"], 22))
transport.use_compression(True)
transport.connect(username=%q, password=%q)

channel = transport.open_session()
channel.exec_command("bash")
time.sleep(1)
channel.sendall(b"echo a\n")
channel.shutdown_write()
print(channel.makefile().read(), channel.recv_exit_status())

def read_prompt():
    output = b""
    while not output.endswith(b"# "):
        output += channel.recv(1)
    return output

channel = transport.open_session()
channel.get_pty("dumb", 80, 24)
channel.invoke_shell()
read_prompt()
for _ in range(2):
    channel.sendall(b"stty size\r")
    print(read_prompt().splitlines()[-2])
    channel.sendall(b"echo $((6*7)); read line\r")
    while channel.recv(1) != b"4":
        pass
    channel.resize_pty(120, 40)
    transport.renegotiate_keys()
    channel.sendall(b"\r")
    read_prompt()

channels = [transport.open_session() for _ in range(9)]
try:
    transport.open_session()
except paramiko.ChannelException as error:
    print("refused", error.code)
transport.close()
`

func TestParamiko(t *testing.T) {
	requireServers(t)
	testenv.Require(t, exec.Command("/usr/bin/python3", "-c", "import paramiko").Run() == nil, "the test needs Paramiko")
	script := fmt.Sprintf(paramikoScript, sshtest.User, sshtest.Password)
	compareClients(t, "/usr/bin/python3 -u -W ignore <<'EOF'"+script+"EOF", `(?s)^b'a\\n' 0\nb'24 80'\nb'40 120'\n.*refused 2\n$`)
}
