package packet_test

import (
	"fmt"
	"testing"

	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// fragmentScript sends the client's segments over a route with an MTU that its TCP does not know.
// Each full segment then ends with a fragment that is shorter than a TCP header.
const fragmentScript = `
echo 1 >/proc/sys/net/ipv4/ip_no_pmtu_disc
ip link set eth0 gso_max_segs 1
ip route add $(ip route show default | cut -d' ' -f1-5) mtu lock 1492 table 7
ip rule add fwmark 7 table 7
nft 'table ip fragment { chain output { type route hook output priority 0; ip protocol tcp meta mark set 7; }; }'`

const undoFragmentScript = `
echo 0 >/proc/sys/net/ipv4/ip_no_pmtu_disc
ip link set eth0 gso_max_segs 65535
ip route flush table 7
ip rule delete fwmark 7
nft delete table ip fragment`

func checkFragmentedInput(t *testing.T, running *labtest.Lab) {
	runScript := func(script string) {
		if output, err := running.Command(lab.AttackerNamespace, "sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, output)
		}
	}
	runScript(fragmentScript)
	defer runScript(undoFragmentScript)
	c := dialService(t, running, "smtp", false)
	c.beginMail(t)
	c.runCommand(t, fmt.Sprint(buildBody(100<<10), "."), 250)
	c.endSession(t)
	requireCompleteLog(t, c, waitForEvent(t, running, c, "close"))
	runScript("nstat --ignore --noupdate IpFragCreates | grep IpFragCreates")
}
