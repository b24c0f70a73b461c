package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func runScript(target *os.File, format string, arguments ...any) (output []byte, err error) {
	script := fmt.Sprintf(format, arguments...)
	err = namespace.Run(target, func() (err error) {
		if output, err = exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, output)
		}
		return nil
	})
	return output, err
}

func requireScript(t *testing.T, target *os.File, format string, arguments ...any) string {
	t.Helper()
	output, err := runScript(target, format, arguments...)
	testenv.RequireNoError(t, err)
	return string(output)
}

func TestLabSpansSeveralHosts(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	testenv.RequireProgram(t, "nft")
	const tunnelPort = 9123
	binary, generated := labtest.Build(t), t.TempDir()
	ethernet, hosts := labtest.CreateHosts(t, 3)
	// Until its part has started, a host's kernel answers tunnel packets with an
	// ICMP error, which quotes their port at bit 240.
	requireScript(t, ethernet, `nft 'table bridge test { chain forward { type filter hook forward priority 0;
		ether type arp accept; udp dport %d accept; icmp type destination-unreachable @th,240,16 %[1]d accept; counter; }; }'`, tunnelPort)
	requireScript(t, hosts[0], "%s lab generate --dir %s --cheap smtp=3 --host-tunnel-port %d --host 10.9.0.1=switch,controller --host 10.9.0.2 --host 10.9.0.3", binary, generated, tunnelPort)
	parts := make([]*labtest.Lab, len(hosts))
	var group errgroup.Group
	for index, host := range hosts {
		directory := filepath.Join(t.TempDir(), "copy")
		group.Go(func() error {
			if _, err := runScript(host, "cp -a %s %s; %s lab start --detach --dir %[2]s --host-index %[4]d", generated, directory, binary, index); err != nil {
				return err
			}
			running, err := lab.Open(directory)
			if err == nil {
				parts[index] = labtest.Adopt(t, running, binary)
			}
			return err
		})
	}
	testenv.RequireNoError(t, group.Wait())
	first := parts[0]

	testenv.RequireNoError(t, first.Kill("proxy-1"))
	waitForHealth(t, first, "proxy-1", flowtable.Dead)
	testenv.RequireNoError(t, first.Restart("proxy-1"))
	waitForHealth(t, first, "proxy-1", flowtable.Ready)
	t.Run("sessions", func(t *testing.T) { startLoad(t, first).replaceSessions() })

	// Full-size segments exceed the MTU inside both tunnels.
	upload := first.Command(lab.AttackerNamespace, "bash", "-c", fmt.Sprintf("exec 3<>/dev/tcp/%s/25; head -n 1 <&3; cat >&3; cat <&3", first.FindService(t, "smtp").Address))
	upload.Stdin = strings.NewReader("EHLO a\r\nMAIL FROM:<a@example.test>\r\nRCPT TO:<postmaster@example.test>\r\nDATA\r\n" + strings.Repeat("0123456789abcd\r\n", 1<<16) + ".\r\nQUIT\r\n")
	if output, err := upload.CombinedOutput(); !strings.Contains(string(output), "queued as") {
		t.Errorf("a 1 MiB message gives %q, %v", output, err)
	}

	if rules := requireScript(t, ethernet, "nft list ruleset"); !strings.Contains(rules, "counter packets 0 ") {
		t.Errorf("hosts exchanged packets outside the tunnel:\n%s", rules)
	}
	if links := requireScript(t, hosts[1], "ip -oneline link; nft list ruleset"); strings.Count(links, "\n") != 2 {
		t.Errorf("the lab changed its host's network:\n%s", links)
	}

	// The second host still receives, but now sends from an unlisted address.
	requireScript(t, hosts[1], "ip address add 10.9.0.66/24 dev eth0; ip route replace 10.9.0.0/24 dev eth0 src 10.9.0.66")
	waitForHealth(t, first, "proxy-1", flowtable.Dead)
}
