package full

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/mysql"
)

// inventoryCommand prints what a visitor could learn about an earlier one. The last
// commands give the sandbox lasting state.
const inventoryCommand = `echo $$; hostname; grep btime /proc/stat; cat /proc/sys/kernel/random/boot_id; mktemp -u -d | wc -c
	find / /etc /var /var/log -maxdepth 1 ! -name proc -printf '%p %M %U %G %s %T@\n'
	find /tmp /var/tmp /root /home /opt /run /dev ! -type c ! -name tty -printf '%p %M %U %G %s %l %T@\n'; stat -c '%n %a' /dev/null /dev/pts/*
	md5sum /etc/{hostname,hosts,machine-id,passwd,motd} /root/.bashrc /run/utmp /var/log/wtmp /usr/bin/true; lsattr -d /tmp /root
	python3 -c 'import os; print([os.listxattr(path) for path in ("/", "/tmp", "/run")])'
	df / /run /dev/shm; cat /proc/self/{limits,oom_score_adj} /proc/sysvipc/* /proc/net/{unix,snmp}; ps -e -o comm=`

func newEarlierBinding(protocolName string) protocol.Binding {
	binding := newBinding(protocolName, "root")
	binding.Hostname, binding.Source, binding.Seed = "earlier-host", netip.MustParseAddrPort("198.51.100.99:50000"), 8
	binding.BootTime = binding.BootTime.Add(-3 * time.Minute)
	return binding
}

// Each command claims to be emulated, so the reset must be safe by itself.
func TestNothingPassesToTheNextSessionOfASandbox(t *testing.T) {
	machine := startMachine(t, Options{})
	expected := logIn(t, machine, "root").runCommand(inventoryCommand)
	for command, isReused := range map[string]bool{
		"uname -a; w; uptime; df -h; free; ls -l /etc; crontab -l; id; mktemp -d":                                                             true,
		"for d in / /tmp /var/tmp /root /root/.ssh /etc /run /dev /dev/shm; do mkdir -p $d/a/b; echo secret >$d/a/b/c; ln -s /usr $d/l; done": true,
		"echo secret | tee -a /root/.bashrc /etc/hosts /var/log/wtmp; chmod 0 /etc/hostname; rm /run/utmp; touch -d @5 /home /var/tmp":        true,
		"exec 3>/tmp/held; rm /tmp/held; setsid flock /etc/passwd sleep 600 &>/dev/null &":                                                    true,
		"hostname secret":                        true,
		"echo secret >>/etc/motd":                false,
		"rm /usr/bin/true":                       false,
		"touch /opt/secret":                      false,
		"chmod 700 /tmp":                         false,
		"rmdir /var/tmp; mkdir -m 1777 /var/tmp": false,
		"ln -sfn /secret /dev/core":              false,
		"chmod 600 /dev/pts/ptmx":                false,
		"chattr +d /tmp":                         false,
		"prlimit --pid 1 --stack=1234567":        false,
		"ipcmk -M 4096":                          false,
		"echo secret >/dev/udp/127.0.0.1/9":      false,
		"ps aux":                                 false,
		`python3 -c 'import os; os.setxattr("/run", "user.a", b"secret")'`: false,
	} {
		earlier, client := openFollower(t, machine, newEarlierBinding("ssh"))
		client.startTerminal()
		client.typeLine("echo secret")
		namespace := client.runCommand("readlink /proc/self/ns/net")
		client.runCommand(command)
		// The kernel reuses the number of a namespace that no longer exists.
		pinned, err := earlier.slot.sandbox.OpenNetworkNamespace()
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, earlier.Close())

		next, client := openFollower(t, machine, newBinding("ssh", "root"))
		if diff := cmp.Diff(expected, client.runCommand(inventoryCommand)); diff != "" {
			t.Errorf("after %s, the slot differs from a new one (-new +actual):\n%s", command, diff)
		}
		if actual := client.runCommand("readlink /proc/self/ns/net") == namespace; actual != isReused {
			t.Errorf("after %s, isReused is %t, expected %t", command, actual, isReused)
		}
		pinned.Close()
		testenv.RequireNoError(t, next.Close())
	}
}

func TestOnlyEmulatedSpeculationIsReset(t *testing.T) {
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	for name, use := range map[string]func(*speculativeSlot, *shellClient){
		"emulated": func(*speculativeSlot, *shellClient) {},
		"claimed":  func(slot *speculativeSlot, _ *shellClient) { testenv.RequireNoError(t, slot.Claim()) },
		"shared":   func(slot *speculativeSlot, _ *shellClient) { openShell(t, slot, binding) },
		"not emulated": func(_ *speculativeSlot, client *shellClient) {
			client.flags = 0
			client.runCommand("true")
		},
	} {
		slot, client := openFollower(t, machine, binding)
		client.runCommand("true")
		box := slot.slot.sandbox
		use(slot, client)
		testenv.RequireNoError(t, slot.Close())
		namespace, err := box.OpenNetworkNamespace()
		namespace.Close()
		if (err == nil) != (name == "emulated") {
			t.Errorf("%s: opening the closed slot's namespace gave the error %v", name, err)
		}
		if err := box.Run(t.Context(), sandbox.Command{Script: "true", User: "root"}, nil); err == nil {
			t.Errorf("%s: the closed slot can still start programs", name)
		}
	}
}

func TestOpenOrClaimedSlotHasItsSandbox(t *testing.T) {
	network, binding := &failingNetwork{}, newBinding("ssh", "root")
	machine := startMachine(t, Options{Network: network})
	follower := acquireSpeculativeSlot(t, machine, binding)
	network.failingMethod.Store("Bind")
	_, acquireErr := machine.Acquire(t.Context(), binding)
	claimErr := follower.Claim()
	if acquireErr == nil || claimErr == nil {
		t.Errorf("Acquire returned %v and Claim %v, expected the failure of Bind", acquireErr, claimErr)
	}
}

func TestNothingPassesToTheNextSessionOfMariaDB(t *testing.T) {
	machine := startMachine(t, Options{Protocols: []string{"mysql"}, Adapters: adapters.New(nil)})
	runQueries := func(binding protocol.Binding, queries ...string) (*sandbox.Sandbox, string) {
		slot := acquireSpeculativeSlot(t, machine, binding)
		defer slot.Close()
		var inputs []protocol.Message
		for _, query := range queries {
			inputs = append(inputs, mysql.NewQuery(query))
		}
		replies, err := decoy.RunProbe(t.Context(), func(binding protocol.Binding) (protocol.Conn, error) { return slot.Open(t.Context(), binding) }, binding, inputs...)
		testenv.RequireNoError(t, err)
		return slot.slot.sandbox, string(bytes.Join(replies[1:], nil))
	}
	inventory := []string{
		"SELECT @secret, @@character_set_client, @@autocommit, @@max_connections, @@hostname, user(), load_file('/etc/hostname')",
		"SELECT host FROM information_schema.processlist", "SHOW DATABASES", "SHOW TABLES FROM scratch", "SHOW GLOBAL STATUS LIKE 'Com%'",
	}
	_, expected := runQueries(newBinding("mysql", "root"), inventory...)
	for _, query := range []string{"SET @secret = 'a'", "SHOW DATABASES", "SET GLOBAL max_connections = 77", "SELECT 1 INTO OUTFILE '/tmp/secret'"} {
		earlier, _ := runQueries(newEarlierBinding("mysql"), query)
		if next, actual := runQueries(newBinding("mysql", "root"), inventory...); actual != expected || next == earlier {
			t.Errorf("after %s, isReused is %t, and the replies differ (-new +actual):\n%s", query, next == earlier, cmp.Diff(expected, actual))
		}
	}
}

func TestInodeNumbersDoNotCountTheFilesOfAnEarlierSession(t *testing.T) {
	var outputs []string
	for _, command := range []string{"true", "touch /tmp/{1..9} /run/a /dev/a /dev/shm/a"} {
		machine := startMachine(t, Options{})
		earlier, client := openFollower(t, machine, newEarlierBinding("ssh"))
		client.runCommand(command)
		testenv.RequireNoError(t, earlier.Close())
		_, client = openFollower(t, machine, newBinding("ssh", "root"))
		outputs = append(outputs, client.runCommand("touch /{tmp,run,dev,dev/shm}/b; ls -i /{tmp,run,dev,dev/shm}/b"))
	}
	expectMatch(t, outputs[1], "^"+outputs[0]+"$")
}

func TestResetSlotShowsTheMachineOfItsNextAddress(t *testing.T) {
	requireHostRoot(t)
	const survey = "nproc; grep -c ^processor /proc/cpuinfo; cat /sys/devices/system/cpu/online /sys/block/vda/size; ls /home /root; ls /var | grep www"
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	varied := binding
	varied.IsVaried, varied.Role = true, &persona.Role{Files: map[string]string{"/var/www/a": "", "/root/b": ""}}
	for index := 0; index == 0 || hostmodel.NewHost(varied).DeriveHardware().CPUCount != 8; index++ {
		varied.Hostname = fmt.Sprint("web-", index)
	}
	slot, client := openFollower(t, machine, varied)
	expectMatch(t, client.runCommand(survey), `(?s)^8\n8\n0-7\n.*\nb\nwww\n$`)
	box, err := slot.slot.sandbox.Reset(t.Context())
	testenv.RequireNoError(t, err)
	next := slot.service.newSlot(box)
	testenv.RequireNoError(t, next.bindIdentity(t.Context(), binding))
	openShell(t, next, binding).expectOutput(survey+"; grep -c ' /sys/devices/system ' /proc/self/mountinfo", "4\n4\n0-3\n83886080\n/home:\n\n/root:\n1\n")
}
