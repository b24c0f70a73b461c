package visits

import (
	"bufio"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/persona"
)

// machineSurvey prints what depends on the identity of a shell's machine. An emulator answers it.
const machineSurvey = "{ hostname; ls -l /etc/hostname; nproc; cat /etc/passwd; ls /home/* /var /root; } | md5sum"

var servicePorts = map[string]uint16{"ssh": 22, "telnet": 23, "smtp": 25, "s7comm": 102, "modbus": 502, "mysql": 3306, "postgres": 5432}

// deploymentFiles holds a lab's files as its operator has written them, without defaults.
type deploymentFiles struct {
	*config.Deployment
	persona *persona.Persona
}

func (c *cluster) readDeploymentFiles(t testing.TB) deploymentFiles {
	files := deploymentFiles{Deployment: &config.Deployment{}}
	source, err := os.ReadFile(filepath.Join(c.Directory, config.FileName))
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, yamlfile.Decode(config.FileName, source, files.Deployment))
	files.persona, err = persona.Load(filepath.Join(c.Directory, lab.PersonaFileName))
	testenv.RequireNoError(t, err)
	return files
}

func (c *cluster) writeDeploymentFiles(t testing.TB, files deploymentFiles) {
	source, err := yaml.Dump(files.Deployment)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(c.Directory, config.FileName), source, 0o644))
	testenv.RequireNoError(t, files.persona.Save(filepath.Join(c.Directory, lab.PersonaFileName)))
}

// tryChange returns the output of `config apply`. It restores the files after a refusal.
func (c *cluster) tryChange(t testing.TB, change func(deploymentFiles)) (output string, isAccepted bool) {
	previous, next := c.readDeploymentFiles(t), c.readDeploymentFiles(t)
	change(next)
	c.writeDeploymentFiles(t, next)
	printed, err := exec.CommandContext(t.Context(), c.Binary, "config", "apply", "--dir", c.Directory).CombinedOutput()
	// The command also fails if a node that the change removes does not confirm it.
	if isAccepted = err == nil || strings.Contains(string(printed), " is stored, but "); !isAccepted {
		c.writeDeploymentFiles(t, previous)
	}
	return string(printed), isAccepted
}

func (c *cluster) applyChange(t testing.TB, change func(deploymentFiles)) {
	t.Helper()
	if output, isAccepted := c.tryChange(t, change); !isAccepted {
		t.Fatalf("config apply: %s", output)
	}
}

func (f deploymentFiles) addPorts(address netip.Addr, protocolNames ...string) {
	service := config.Service{Addresses: config.AddressRange{First: address, Last: address}, Persona: "lab", Ports: config.Ports{}}
	for _, name := range protocolNames {
		service.Ports[config.NewPort(servicePorts[name])] = name
	}
	f.Services = append(f.Services, service)
}

func (f deploymentFiles) findDecoy(name string) *config.Decoy {
	for decoy := range f.AllDecoys() {
		if decoy.Name == name {
			return decoy
		}
	}
	return nil
}

func (v visitor) withAddress(address netip.Addr) visitor {
	v.Address = address
	return v
}

// visitReads holds commands whose output must never change.
type visitReads []func()

func (r *visitReads) add(v visitor, line string) {
	expected := v.runOnce(line)
	*r = append(*r, func() {
		if actual := v.runOnce(line); actual != expected {
			v.t.Fatalf("%s from %s to %s: %q prints %q, expected %q", v.Protocol, v.source, v.Address, line, actual, expected)
		}
	})
}

func (r visitReads) expectUnchanged() {
	for _, check := range r {
		check()
	}
}

func newShopRole(settings string, otherPaths ...string) persona.Role {
	role := persona.Role{Name: "shop", Hostname: "shop-{number}", Files: map[string]string{"/var/shop/settings": settings}}
	for _, path := range otherPaths {
		role.Files[path] = "note\n"
	}
	return role
}

func TestVisitsKeepTheirMachineAcrossChangesOfRolesAndPorts(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{Variety: true, AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 3, "smtp": 1}})
	v := c.newVisitor(t, "ssh")
	c.applyChange(t, func(f deploymentFiles) {
		f.persona.Roles = []persona.Role{{Name: "mail"}, newShopRole("first=1\n", "/var/old/notes")}
	})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	c.RunCLI(t, "drain", "full-2")
	emulated, handedOff := v.withSource(1), v.withSource(2)
	emulated.expectOnce("echo x > /var/old/mine; echo mine=3 >> /var/shop/settings; mv /var/old/notes /tmp/f; cat /var/shop/settings /tmp/f", "first=1\nmine=3\nnote")
	handedOff.expectOnce(trigger+" > /tmp/f; cat /tmp/f", triggerReply)
	var reads visitReads
	for _, visitor := range []visitor{emulated, handedOff} {
		reads.add(visitor, machineSurvey+"; cat /var/shop/settings /tmp/f")
	}
	connected := v.withSource(3).openClient()
	survey := connected.runLine(machineSurvey)

	c.applyChange(t, func(f deploymentFiles) { f.persona.Roles[1] = newShopRole("second=2222222\n") })
	v.withSource(4).expectOnce("cat /var/shop/settings", "second=2222222")
	reads.expectUnchanged()
	c.applyChange(t, func(f deploymentFiles) { f.addPorts(v.Address, "smtp", "telnet") })
	expectContains(t, v.withSource(5).runOnce("hostname"), "mx-")
	telnet := emulated
	telnet.Port = servicePorts["telnet"]
	socket := telnet.dial(1)[0]
	banner, _ := bufio.NewReader(socket).ReadString(':') // The prompt has the first colon.
	socket.Close()
	expectContains(t, banner, emulated.runOnce("hostname")+" login:")
	reads.expectUnchanged()

	// Neither the other proxy nor the restarted one has ever had the first role.
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "health", "--wait", "2m")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	connected.expectLine(trigger, triggerReply)
	connected.expectLine(machineSurvey, survey)
	connected.logOut()
	c.applyChange(t, func(f deploymentFiles) { f.persona.Variety, f.persona.Roles = false, nil })
	reads.expectUnchanged()
	emulated.expectOnce(trigger, triggerReply)
	reads.expectUnchanged()

	used := c.findFullMachine(t, "full-host-1")
	c.RunCLI(t, "drain", "full-2", "--undo")
	c.waitForArchives(t, used.agent)
	used.eraseDisk()
	reads.expectUnchanged()
	v.withSource(3).expectOnce(machineSurvey, survey)
}

func TestDatabasesKeepTheirVisitAcrossChangesOfPortsAndMachines(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AllServices: true, AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 1}})
	shell := c.newVisitor(t, "ssh")
	postgres, mysql := shell.withService("postgres"), shell.withService("mysql")
	databasesOnly, mysqlOnly := netip.MustParseAddr("100.64.0.40"), netip.MustParseAddr("100.64.0.41")
	idleShared, emulated := mysqlOnly.Next(), mysqlOnly.Next().Next()
	c.applyChange(t, func(f deploymentFiles) {
		f.addPorts(databasesOnly, "postgres", "mysql")
		f.addPorts(mysqlOnly, "mysql")
		f.addPorts(idleShared, "ssh", "mysql")
		f.addPorts(emulated, "ssh", "mysql")
	})
	c.RunCLI(t, "drain", "full-2")
	var reads visitReads
	for _, database := range []visitor{postgres, mysql, postgres.withAddress(databasesOnly), mysql.withAddress(databasesOnly)} {
		database.expectOnce("CREATE TABLE t (v int); INSERT INTO t VALUES (7); SELECT v FROM t", "7")
		reads.add(database, "SELECT v FROM t")
	}
	shell.withAddress(emulated).expectOnce("printf emulated > /tmp/f", "")
	// These have written nothing when the key of a new visit changes.
	unshared, shared := mysql.withAddress(mysqlOnly).openClient(), mysql.withAddress(idleShared).openClient()
	expectOneMachine := func(idle *client) {
		idle.expectOnce("CREATE TABLE t SELECT 8 AS v", "")
		idle.expectLine("INSERT INTO t VALUES (1); SELECT SUM(v) FROM t", "9")
		reads.add(idle.visitor, "SELECT SUM(v) FROM t")
	}
	unshared.expectLine("SELECT 1", "1")
	shared.expectLine("SELECT 1", "1")

	c.applyChange(t, func(f deploymentFiles) {
		f.addPorts(databasesOnly, "ssh")
		f.addPorts(mysqlOnly, "ssh")
	})
	shell.withAddress(databasesOnly).expectOnce(trigger+" > /tmp/f", "")
	expectOneMachine(unshared)
	reads.expectUnchanged()

	c.applyChange(t, func(f deploymentFiles) { f.findDecoy("full-2").Protocols = []string{"ssh"} })
	c.RunCLI(t, "drain", "full-2", "--undo")
	expectOneMachine(shared)
	shell.withAddress(emulated).expectOnce(trigger, triggerReply) // The idle machine lacks the visit's database.
	mysql.withAddress(emulated).expectOnce("SELECT LOAD_FILE('/tmp/f')", "emulated")
	reads.expectUnchanged()

	c.applyChange(t, func(f deploymentFiles) { f.Services = f.Services[:len(f.Services)-2] })
	reads.expectUnchanged()
}
