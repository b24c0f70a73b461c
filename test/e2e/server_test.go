package e2e

import (
	"regexp"
	"testing"

	"decoysplice/internal/lab"
)

func TestSlotIsACompleteServer(t *testing.T) {
	t.Parallel()
	const unit = `printf '[Service]\nExecStart=/bin/sleep 777\n[Install]\nWantedBy=multi-user.target\n' >/etc/systemd/system/a.service`
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}})
	run := c.takeTarget(t, "ssh").openExecSession()
	expectEqual(t, run("factor 91"), "91: 7 13")
	for _, step := range [][2]string{
		// The image, and nothing of this host, which has Go.
		{"dpkg -l openssh-server cron | grep -c ^ii; ls /usr/local/go /usr/lib/go* 2>/dev/null", `^2$`},
		{"apt-get install -y curl; apt-get install -s nmap", `(?s)curl is already the newest version.*\nInst nmap `},
		{"ls /boot /etc/ssh", `(?s)vmlinuz-6.*ssh_host_ed25519_key\n.*sshd_config`},
		{"grep ^root: /etc/shadow", `^root:\$y\$j9T\$.{22}\$.{43}:`},
		{"ping -c 1 127.0.0.1", ` 0% packet loss`},
		{"useradd -m bob; printf 'a\\na\\n' | passwd bob; su bob -c id", `(?s)updated successfully.*uid=1000\(bob\)`},
		{"systemctl status ssh", `(?s)Active: active \(running\).*Main PID: \d+ \(sshd\)`},
		{unit + "; systemctl enable --now a; systemctl is-active a; for i in {1..100}; do pgrep -x sleep && break; done", `(?s)^Created symlink .*\nactive\n\d+$`},
		{"service cron reload; systemctl disable b", `^Reloading .* cron\.\nFailed to disable unit: Unit file b\.service does not exist\.$`},
		// Processes, sockets and history.
		{"ps aux", `(?s)/sbin/init\n.* \[kthreadd\]\n.* \[kswapd0\]\n.*sshd: /usr/sbin/sshd -D`},
		{"ss -tlnp", `0\.0\.0\.0:22 .*"sshd"`},
		{"last", `(?s)root +pts/0 .*\nreboot +system boot`},
		// The hardware, and root's privileges.
		{"nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat; pgrep -c ^migration/", `^(4\n){4}4$`},
		{"lscpu; free -m", `(?s)CPU\(s\): +4\n.*EPYC-Rome.*L2 cache: +2 MiB \(4 instances\).*Mem: +7947 `},
		{"df -hT /", `/dev/vda1 +ext4 +40G`},
		{"ls -la / | awk 'NR > 1 { print $3 }' | sort -u", `^root$`},
		{"touch a; chattr +i a; rm a; chattr -i a; rm a; ls", `^rm: cannot remove 'a': Operation not permitted$`},
		{"touch b; chattr +a b; lsattr b; chattr -a b; su bob -c 'chattr -ia ~'; rm b", `^-----a--------e------- b$`},
		{"dmesg", `^\[ +0\.000000\] Linux version `},
		{"cp /bin/true /bin/a && a && rm /bin/true && echo ok", `^ok$`},
		{"hostnamectl set-hostname other; hostname; systemd-detect-virt --container", `^other\nnone$`},
	} {
		if output := run("exec 2>&1; " + step[0] + "; true"); !regexp.MustCompile(step[1]).MatchString(output) {
			t.Errorf("%s printed %q, expected a match of %s", step[0], output, step[1])
		}
	}
	run = c.takeTarget(t, "ssh").openExecSession()
	expectEqual(t, run("factor 91; /bin/true && ! test -e /bin/a && ! id bob 2>/dev/null && echo unchanged"), "91: 7 13\nunchanged")
}

func TestAddressesDifferInDaemonPIDsAndFileTimes(t *testing.T) {
	t.Parallel()
	const addressCount = 4
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": addressCount}})
	outputs := map[string]map[string]bool{"ps -e | grep cron": {}, "ss -tlnp | grep sshd": {}, "ls -la /root": {}}
	for range addressCount {
		run, before := c.takeTarget(t, "ssh").openExecSession(), map[string]string{}
		for command := range outputs {
			before[command] = run(command)
			outputs[command][before[command]] = true
		}
		expectEqual(t, run("factor 91"), "91: 7 13")
		for command := range outputs {
			expectEqual(t, run(command), before[command])
		}
		expectEqual(t, run("systemctl show -p MainPID --value ssh"), run("pgrep -x sshd"))
	}
	for command, distinct := range outputs {
		if len(distinct) == 1 {
			t.Errorf("%s printed %v on all addresses", command, distinct)
		}
	}
}
