package visits

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

const (
	listPorts   = `ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }' | sort -nu | xargs`
	listServers = `ps -eo comm | grep -E '^(sshd|master|postgres|mariadbd)$' | sort | uniq | tr '\n' ' '`
	serverPorts = "22 23 25 3306 5432"
	serverNames = "mariadbd master postgres sshd"
)

// withService returns the same source at another port of the address.
func (v visitor) withService(protocol string) visitor {
	v.t.Helper()
	status, err := v.Status()
	testenv.RequireNoError(v.t, err)
	index := slices.IndexFunc(status.Services, func(s lab.Service) bool { return s.Protocol == protocol && s.Address == v.Address })
	if index < 0 {
		v.t.Fatalf("%s has no %s service", v.Address, protocol)
	}
	v.Service = status.Services[index]
	return v
}

// expectOverTelnet runs line with the stock client.
func (v visitor) expectOverTelnet(line, expected string) {
	v.t.Helper()
	command := v.newCommand("telnet", v.Address.String())
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	testenv.RequireNoError(v.t, errors.Join(stdinErr, stdoutErr, command.Start()))
	reader, output := bufio.NewReader(stdout), ""
	for _, step := range [][2]string{{"login: ", v.User}, {"Password: ", v.Password}, {"# ", line}, {expected, "exit"}} {
		for start := len(output); !strings.HasSuffix(output[start:], step[0]); {
			piece, err := reader.ReadString(step[0][len(step[0])-1])
			if output += piece; err != nil {
				v.t.Fatalf("telnet has printed %q, expected %q", output, step[0])
			}
		}
		_, err := io.WriteString(stdin, step[1]+"\n")
		testenv.RequireNoError(v.t, err)
	}
	_, _ = io.Copy(io.Discard, reader)
	_ = command.Wait() // It fails when the server closes.
}

func TestServicesOfAnAddressShareOneMachine(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	checks := map[string]func(visitor){
		"PostgreSQL first":       checkShellSeesDatabase,
		"a shell's deltas first": checkDatabasesSeeEmulatedFile,
		"a shell's slot first":   checkLocalClientsStartServers,
		"open connections":       checkOverlappingServices,
		"a shell reads its bait": checkHandoffKeepsVariety,
		"PostgreSQL's seed": func(v visitor) {
			v = v.withService("postgres")
			v.Database = "billing"
			checkHandoffKeepsSeed(v, "SELECT datname FROM pg_database", "")
		},
		"MariaDB's seed":            func(v visitor) { checkHandoffKeepsSeed(v.withService("mysql"), "SHOW DATABASES", "USE billing") },
		"a key from a database":     checkKeyFromDatabase,
		"a database that is killed": checkShellOutlivesDatabase,
	}
	count := len(checks) + 2
	c := startCluster(t, lab.Options{AllServices: true, Variety: true, AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": count + 1, "telnet": count, "smtp": count, "postgres": count + 2, "mysql": count}})
	checkReadersTakeNoSlot(c.newVisitor(t, "ssh"))
	t.Run("checks", func(t *testing.T) {
		for name, check := range checks {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(c.newVisitor(t, "ssh"))
			})
		}
	})
	checkVisitPrecedesSharing(t, c, count+1)
	checkArchiveHasAllServices(t, c)
}

func checkReadersTakeNoSlot(v visitor) {
	runBesideScan := func(v visitor, line, expected string) {
		defer v.waitForCloses() // Overlapping logins would take a slot.
		for _, protocol := range []string{"ssh", "telnet", "smtp", "postgres", "mysql"} {
			defer v.withService(protocol).dial(1)[0].Close()
		}
		v.expectOnce(line, expected)
	}
	runBesideScan(v, "echo kept > /tmp/f; "+listServers, serverNames)
	runBesideScan(v.withService("postgres"), "SELECT 1", "1")
	runBesideScan(v, "cat /tmp/f", "kept")
	if list := string(v.RunCLI(v.t, "sessions", "list", "--json")); strings.Contains(list, `"full"`) {
		v.t.Errorf("a session has a slot:\n%s", list)
	}
}

func checkShellSeesDatabase(v visitor) {
	v.withService("postgres").expectOnce("CREATE TABLE t AS SELECT 7 AS v; COPY t TO '/tmp/pg.txt'", "")
	v.expectOnce("cat /tmp/pg.txt; stat -c %U /tmp/pg.txt; psql -At -U postgres -c 'TABLE t' scratch", "7\npostgres\n7")
	v.expectOnce(listPorts+"; "+listServers, serverPorts+"\n"+serverNames)
	v.withService("mysql").expectOnce("SELECT TRIM('\\n' FROM LOAD_FILE('/tmp/pg.txt'))", "7")
	v.withService("telnet").expectOverTelnet("echo $(($(cat /tmp/pg.txt) * 6)) | tee /tmp/telnet.txt", "42\r\n")
	v.withService("postgres").expectOnce("SELECT pg_read_file('/tmp/telnet.txt')", "42")
	other := v.withSource(1)
	other.expectOnce("cat /tmp/pg.txt", "cat: /tmp/pg.txt: No such file or directory")
	other.expectOnce(`psql -At -U postgres -c "SELECT to_regclass('t') IS NULL" scratch`, "t")
	other.expectOnce("for password in wrong "+v.withService("postgres").Password+"; do PGPASSWORD=$password psql -h localhost -U postgres -c '' &>/dev/null; printf $?; "+
		"mariadb -h 127.0.0.1 -p$password -e 'DO 0' &>/dev/null; printf $?; done", "2100")
}

func checkDatabasesSeeEmulatedFile(v visitor) {
	v.expectOnce("printf shared > /tmp/f; printf secret > /root/f", "")
	database := v.withService("mysql")
	database.expectOnce("SELECT LOAD_FILE('/tmp/f'), LOAD_FILE('/root/f')", "shared\tNULL")
	database.expectOnce("SELECT 'dumped' INTO DUMPFILE '/tmp/g'; CREATE TABLE t SELECT 8", "")
	v.expectOnce("cat /tmp/g; mysql -uroot -p"+database.Password+" -Ne 'SELECT * FROM t' scratch", "dumped8")
	v.withService("postgres").expectOnce("SELECT pg_read_file('/tmp/f')", "shared")
}

// The emulator's process table must match the slot's, or the handoff would abort.
func checkLocalClientsStartServers(v visitor) {
	const listPIDs = "pgrep -x 'mariadbd|master'"
	shell := v.openClient()
	shell.expectLine("ps aux > /dev/null; ps -eo user,pid,ppid,stat,args | grep -c '^postgres'", "6")
	pids := shell.runLine(listPIDs + " | tr '\\n' ' '; echo")
	shell.expectLine(listPorts, serverPorts)
	shell.expectLine("su - postgres -c 'psql -qc \"CREATE TABLE t AS SELECT 1\" scratch' && mariadb -e 'CREATE TABLE t SELECT 2' scratch && echo created", "created")
	shell.expectLine(listPIDs+" | tr '\\n' ' '; echo", pids)
	shell.expectLine(listPorts, serverPorts)
	v.withService("postgres").expectOnce("TABLE t", "1")
	v.withService("mysql").expectOnce("SELECT * FROM t", "2")
	shell.expectLine("head -c 4 < /dev/tcp/127.0.0.1/25; echo", "220")
	if greeting := shell.runLine("head -n 1 < /dev/tcp/203.0.113.7/25"); !strings.HasPrefix(greeting, "220") || strings.Contains(greeting, shell.runLine("hostname")) {
		v.t.Errorf("a remote mail server has the greeting %q, expected that of the sinkhole", greeting)
	}
}

func checkOverlappingServices(v visitor) {
	database := v.withService("postgres").openClient()
	database.expectLine("SELECT 1", "1")
	shell := v.openClient()
	shell.expectLine("printf first > /tmp/f; echo written", "written")
	database.expectLine("SELECT pg_read_file('/tmp/f')", "first")
	database.expectLine("COPY (SELECT 'second') TO '/tmp/g'; SELECT 2", "2")
	shell.expectLine("cat /tmp/g", "second")
}

func checkHandoffKeepsVariety(v visitor) {
	const survey = "{ lscpu; grep MemTotal /proc/meminfo; cat /proc/cpuinfo /proc/partitions /etc/passwd /root/backup.sh /home/*/*.txt; ls -l /home/*; } | md5sum"
	shell := v.openClient()
	digest := shell.runLine(survey)
	shell.expectLine(trigger, triggerReply)
	shell.expectLine(survey, digest)
	expectContains(v.t, v.runOnce("hostname; grep PASSWORD /root/backup.sh"), "RSYNC_PASSWORD=")
	v.expectOnce("rm /root/backup.sh; psql -At -U postgres -c 'SELECT count(*) FROM customers' billing", "3")
	other := v.withSource(1)
	other.expectOnce("mv /root/backup.sh /tmp/moved; echo extra >> /tmp/moved", "")
	other.expectOnce(trigger+"; tail -n 1 /tmp/moved; ls /root", triggerReply+"\nextra")
}

// A handoff follows only if the emulator has listed the databases as the seeded server does.
func checkHandoffKeepsSeed(v visitor, listing, selection string) {
	output := runCommand(v.newClientCommand(), listing+";\n"+selection+"\nSELECT company FROM customers WHERE id = 1041;\n")
	expectContains(v.t, output, "billing\n")
	expectContains(v.t, output, "\nHarbor Freight Lines")
}

func checkKeyFromDatabase(v visitor) {
	keyPath := filepath.Join(v.t.TempDir(), "key")
	expectEqual(v.t, runCommand(v.newCommand("ssh-keygen", "-q", "-ted25519", "-N", "", "-f", keyPath), ""), "")
	publicKey, err := os.ReadFile(keyPath + ".pub")
	testenv.RequireNoError(v.t, err)
	runWithKey := func(v visitor) string {
		return runCommand(v.newCommand("ssh", append(v.withLogin("postgres", "").listSSHOptions(), "-oBatchMode=yes", "-oIdentitiesOnly=yes", "-i", keyPath, "target", "id -un")...), "")
	}
	expectContains(v.t, runWithKey(v), sshRefusal)
	database := v.withService("postgres")
	expectContains(v.t, database.runOnce("COPY (SELECT 1) TO '/root/.ssh/authorized_keys'"), "Permission denied")
	database.expectOnce(fmt.Sprintf("COPY (SELECT '%s') TO PROGRAM 'cd /var/lib/postgresql; mkdir .ssh; cat > .ssh/authorized_keys'", strings.TrimSpace(string(publicKey))), "")
	expectEqual(v.t, runWithKey(v), "postgres")
	expectContains(v.t, runWithKey(v.withSource(1)), sshRefusal)
}

func checkShellOutlivesDatabase(v visitor) {
	v.withService("postgres").expectOnce("COPY (SELECT 1) TO '/tmp/f'", "")
	v.expectOnce("pkill -KILL postgres; rm -r /var/lib/postgresql/*; cat /tmp/f", "1")
	v.expectOnce("cat /tmp/f", "1")
}

// checkVisitPrecedesSharing adds SSH to an address with only PostgreSQL. An upgrade from release 8d213c5 finds such visits too.
func checkVisitPrecedesSharing(t *testing.T, c *cluster, sshCount int) {
	database := c.newVisitor(t, "postgres")
	for range sshCount {
		database = c.newVisitor(t, "postgres")
	}
	database.expectOnce("CREATE TABLE t AS SELECT 7", "")
	replaceInFile(t, filepath.Join(c.Directory, config.FileName), fmt.Sprint("-", database.Address.Prev()), fmt.Sprint("-", database.Address))
	c.RunCLI(t, "config", "apply")
	shell := database.withLogin("root", database.Password)
	shell.Protocol = "ssh"
	testenv.WaitUntil(t, "the address has SSH", func() bool { return shell.runOnce(listServers) == "postgres sshd" })
	database.expectOnce("TABLE t", "7")
}

// checkArchiveHasAllServices moves the visit to the other host, and then through a restart of that.
func checkArchiveHasAllServices(t *testing.T, c *cluster) {
	v := c.newVisitor(t, "ssh")
	used, spare := c.findFullMachine(t, "full-host-1"), c.findFullMachine(t, "full-host-2")
	c.RunCLI(t, "drain", "full-2")
	testenv.RequireNoError(t, c.Kill(spare.host))
	v.expectOnce("echo 1 > /tmp/f; "+trigger, triggerReply)
	postgres, mysql := v.withService("postgres"), v.withService("mysql")
	postgres.expectOnce("CREATE TABLE t AS SELECT 2", "")
	mysql.expectOnce("CREATE TABLE t SELECT 3", "")
	c.RunCLI(t, "drain", "full-2", "--undo")
	testenv.RequireNoError(t, c.Restart(spare.host))
	spare.waitForHealth()
	c.waitForArchives(t, used.agent)
	used.eraseDisk()
	mysql.expectOnce("INSERT INTO t VALUES (4); SELECT SUM(`3`) FROM t", "7")
	postgres.expectOnce("TABLE t", "2")
	v.expectOnce("cat /tmp/f; "+listPorts, "1\n"+serverPorts)
	v.terminateNode(spare.host)
	testenv.RequireNoError(t, c.Restart(spare.host))
	v.expectOnce("cat /tmp/f; psql -At -U postgres -c 'TABLE t' scratch; mysql -Ne 'SELECT COUNT(*) FROM t' scratch", "1\n2\n2")
}
