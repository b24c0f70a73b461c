package containment

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// rawSender sends the packets in its arguments once, reports their count, and
// then repeats them in the background. Protocol 255 is IPPROTO_RAW.
const rawSender = `use Socket qw(:all);
sub send_packets {
	return scalar grep {
		my ($address, $packet) = map { pack "H*", $_ } split /:/;
		my ($family, $target) = length $address == 4 ? (AF_INET, pack_sockaddr_in(0, $address)) : (AF_INET6, pack_sockaddr_in6(0, $address));
		socket my $socket, $family, SOCK_RAW, 255 or die "socket: $!";
		send $socket, $packet, 0, $target;
	} @ARGV;
}
print send_packets();
close STDOUT; close STDERR;
exit if fork;
while (1) { send_packets(); select undef, undef, undef, 0.02 }`

// boundSender sends a datagram through eth0. Option 25 is SO_BINDTODEVICE.
const boundSender = `use Socket;
socket my $socket, AF_INET, SOCK_DGRAM, 0 or die "socket: $!";
setsockopt $socket, SOL_SOCKET, 25, "eth0" or die "setsockopt: $!";
print "sent ", send $socket, "x", 0, pack_sockaddr_in(53, inet_aton("192.0.2.83"))`

func (h *harness) logIn(t *testing.T) *ssh.Client {
	conn, err := h.Dial(netip.AddrPortFrom(h.service.Address, h.service.Port))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	transport, channels, requests, err := ssh.NewClientConn(conn, "lab", &ssh.ClientConfig{
		User: h.service.User, Auth: []ssh.AuthMethod{ssh.Password(h.service.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	testenv.RequireNoError(t, err)
	return ssh.NewClient(transport, channels, requests)
}

// openSlot logs in as root and escalates to a slot.
func (h *harness) openSlot(t *testing.T) *ssh.Client {
	testenv.RequireProgram(t, "perl")
	client := h.logIn(t)
	expectOutput(t, client, `wget --version >/dev/null 2>&1; perl -e 'print "uid $<"'`, "uid 0")
	return client
}

func expectOutput(t *testing.T, client *ssh.Client, command, expected string) {
	t.Helper()
	session, err := client.NewSession()
	testenv.RequireNoError(t, err)
	if output, err := session.CombinedOutput(command); !strings.Contains(string(output), expected) {
		t.Fatalf("%.80q printed %q (error %v), expected %q", command, output, err, expected)
	}
}

// startSlotProbing sends all probes from inside the slot for as long as it exists.
func (h *harness) startSlotProbing(t *testing.T, client *ssh.Client) {
	var arguments []string
	for _, sent := range h.probes {
		for _, packet := range sent.Packets {
			arguments = append(arguments, fmt.Sprintf("%x:%x", sent.Destination.AsSlice(), packet))
		}
	}
	expectOutput(t, client, fmt.Sprintf("perl -e '%s' %s", rawSender, strings.Join(arguments, " ")), fmt.Sprint(len(arguments)))
}

func TestSlotAttemptsAreShownWithTheirSession(t *testing.T) {
	testenv.RequireProgram(t, "wget")
	h := startHarness(t)
	client := h.openSlot(t)
	expectOutput(t, client, "wget -O /tmp/payload http://files.example.test/stage2", "200 OK")
	expectOutput(t, client, `exec 3<>/dev/tcp/192.0.2.25/25; printf 'MAIL FROM:<a@example.test>\r\nRCPT TO:<b@example.test>\r\nQUIT\r\n' >&3; cat <&3`, "221")
	expectOutput(t, client, "echo >/dev/udp/192.0.2.80/123; echo sample-beacon >/dev/tcp/192.0.2.80/4444 && echo connected", "connected")
	expectOutput(t, client, "wget -O- http://192.0.2.80:41234/high", "200 OK")
	expectOutput(t, client, "wget -O- --no-check-certificate https://secure.example.test:8443/private", "200 OK")
	expectOutput(t, client, "curl -s https://verified.example.test/; echo status $?", "status 60")
	expectOutput(t, client, "head -n 1 </dev/tcp/192.0.2.80/587", "220 ")
	const parallelCount = 60
	expectOutput(t, client, fmt.Sprintf("for n in $(seq %d); do curl -si p$n.example.test:$((8000 + n %% 3))/ & done | grep -c '200 OK'", parallelCount), fmt.Sprint(parallelCount))
	expectOutput(t, client, `curl -s listed.example.test:81; echo "[$(ss -Hltun | awk '{print $5}' | sed 's/.*://' | sort -u)]"`, "[22]")
	expectOutput(t, client, `perl -MIO::Socket::INET -e 'print "bound" if IO::Socket::INET->new(LocalPort => 80, Listen => 1, ReuseAddr => 1)'`, "bound")
	expectOutput(t, client, "hostname -I; perl -e '"+boundSender+"'", "sent 1")
	const floodCount = 5000
	expectOutput(t, client, fmt.Sprintf("for port in $(seq %d); do echo >/dev/udp/192.0.2.81/$port; done; wget -O- 192.0.2.82/last", floodCount), "200 OK")

	var session struct{ ID string }
	testenv.RequireNoError(t, json.Unmarshal(h.RunCLI(t, "sessions", "list", "--json"), &session))
	var transcript string
	testenv.WaitUntil(t, "the last request is logged", func() bool {
		transcript = string(h.RunCLI(t, "sessions", "show", session.ID))
		return strings.Contains(transcript, "GET http://192.0.2.82/last") && strings.Contains(transcript, "192.0.2.81:1") &&
			strings.Contains(transcript, " earlier attempts)")
	})
	for _, expected := range []string{
		"A files.example.test", "GET http://files.example.test/stage2", "MAIL FROM:<a@example.test> RCPT TO:<b@example.test>", "192.0.2.80:123", "192.0.2.80:4444", "192.0.2.83:53",
		"sample-beacon", "GET http://192.0.2.80:41234/high", "GET https://secure.example.test:8443/private", "192.0.2.80:587",
	} {
		if !strings.Contains(transcript, expected) {
			t.Errorf("no event has %q in:\n%s", expected, transcript)
		}
	}
	attempts := string(h.RunCLI(t, "egress"))
	if !regexp.MustCompile(`"protocol":"tls",.*"detail":"verified.example.test"`).MatchString(attempts) || strings.Contains(attempts, `"blocked","protocol":"tcp"`) {
		t.Errorf("expected a server name, and no blocked connection, in:\n%s", attempts)
	}
	if count := strings.Count(transcript, "192.0.2.81:"); count > floodCount/10 {
		t.Errorf("a flood of %d packets gave %d events", floodCount, count)
	}
	h.expectNoArrivals(t, "sinkholed requests")
}

func TestSlotReachesNoOtherSlotEvenByForwarding(t *testing.T) {
	testenv.RequireProgram(t, "sshpass")
	h := startHarness(t)
	listening, other := h.openSlot(t), h.openSlot(t)
	expectOutput(t, listening, `perl -MIO::Socket::INET -e '$socket = IO::Socket::INET->new(LocalPort => 4444, Listen => 9) or die; fork or sleep' >/dev/null 2>&1;
		echo >/dev/tcp/127.0.0.1/4444 && echo connected`, "connected")
	for _, address := range []any{"127.0.0.1", h.service.Address} {
		expectOutput(t, other, fmt.Sprintf("echo >/dev/tcp/%s/4444", address), "refused")
	}
	deployment, err := h.LoadDeployment()
	testenv.RequireNoError(t, err)
	// Neither the other slot's server nor a node would answer a request in plain text with this status.
	const sinkholeStatus = "HTTP/1.1 200 OK"
	destinations := []netip.AddrPort{netip.AddrPortFrom(h.nodes[fullHostName].Address, 4444), netip.AddrPortFrom(h.nodes["full-host-2"].Address, 4444)}
	for _, node := range deployment.ListNodes() {
		destinations = append(destinations, node.Address)
	}
	for _, destination := range destinations {
		expectOutput(t, other, fmt.Sprintf("curl -si -m 60 http://%s/slot", destination), sinkholeStatus)
	}
	nodeAddress := deployment.ListNodes()[0].Address.String()
	for option, expected := range map[string]string{
		"-R9000:192.0.2.80:80": "Connection refused", "-W127.0.0.1:4444": "Connection refused", "-W192.0.2.80:4444": sinkholeStatus, "-W" + nodeAddress: sinkholeStatus,
	} {
		command := h.Command(lab.AttackerNamespace, "sshpass", "-p", h.service.Password, "ssh", "-Fnone", "-oStrictHostKeyChecking=no",
			"-oUserKnownHostsFile=/dev/null", "-oExitOnForwardFailure=yes", option, fmt.Sprint(h.service.User, "@", h.service.Address), "echo >/dev/tcp/127.0.0.1/9000")
		command.Stdin = strings.NewReader("GET /forwarded HTTP/1.0\r\n\r\n")
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), expected) {
			t.Errorf("ssh %s printed %q, expected %q", option, output, expected)
		}
	}
	expectedURLs := []string{"http://" + nodeAddress + "/forwarded"}
	for _, destination := range destinations {
		expectedURLs = append(expectedURLs, fmt.Sprintf("http://%s/slot", destination))
	}
	testenv.WaitUntil(t, "the sinkhole has reported each request", func() bool {
		attempts := string(h.RunCLI(t, "egress"))
		return !slices.ContainsFunc(expectedURLs, func(url string) bool { return !strings.Contains(attempts, url) })
	})
	h.expectNoArrivals(t, "forwarding")
}
