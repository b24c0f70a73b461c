package visits

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/persona"
)

const sshRefusal = "Permission denied"

var sshLoginChecks = map[string]func(visitor){
	"earlier login": checkEarlierLoginRemains, "settings": checkLoginSurvivesNewSettings, "key": checkAddedKey, "password": checkChangedPassword,
	"rules of sshd": checkRulesOfServer, "two methods": checkListOfMethods, "passwd and su": checkProgramsAcceptPersonaPasswords,
}

func TestVisitLogsInWithItsOwnCredentials(t *testing.T) {
	t.Parallel()
	runChecks(t, lab.Options{}, map[string]map[string]func(visitor){
		"ssh": sshLoginChecks, "postgres": {"role": checkPostgresRole}, "mysql": {"full server": checkFullServerDeniesNoPassword, "user": checkMySQLUser},
	})
}

func TestVisitLogsInToOpenSSH(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	runChecks(t, lab.Options{Real: true}, map[string]map[string]func(visitor){"ssh": sshLoginChecks})
}

func checkAddedKey(v visitor) {
	keyPath := filepath.Join(v.t.TempDir(), "key")
	expectEqual(v.t, runCommand(v.newCommand("ssh-keygen", "-q", "-ted25519", "-N", "", "-f", keyPath), ""), "")
	publicKey, err := os.ReadFile(keyPath + ".pub")
	testenv.RequireNoError(v.t, err)
	addKey := "mkdir -p ~/.ssh; echo '" + strings.TrimSpace(string(publicKey)) + "' >> ~/.ssh/authorized_keys; echo added"
	runWithKey := func(v visitor, line string) string {
		return runCommand(v.newCommand("ssh", append(v.listSSHOptions(), "-oBatchMode=yes", "-oIdentitiesOnly=yes", "-i", keyPath, "target", line)...), "")
	}
	expectContains(v.t, runWithKey(v, "id -un"), sshRefusal)
	v.expectOnce(addKey, "added")
	expectContains(v.t, runWithKey(v.withSource(1), "id -un"), sshRefusal)
	expectEqual(v.t, runWithKey(v, "id -un; rm ~/.ssh/authorized_keys"), "root")
	expectContains(v.t, runWithKey(v, "id -un"), sshRefusal)

	v.expectOnce(strings.Replace(addKey, "echo '", `echo 'command="echo forced $SSH_ORIGINAL_COMMAND" `, 1), "added")
	expectEqual(v.t, runWithKey(v, "id -un"), "forced id -un")

	v.withSource(1).openClient().expectLine(addKey, "added")
	expectEqual(v.t, runWithKey(v.withSource(1), "id -un"), "root")
}

// The expected replies are those of Debian 12's sshd.
func checkRulesOfServer(v visitor) {
	testenv.RequireRoot(v.t) // for a second user id
	keyPath := filepath.Join(v.t.TempDir(), "key")
	expectEqual(v.t, runCommand(v.newCommand("ssh-keygen", "-q", "-trsa", "-N", "", "-f", keyPath), ""), "")
	publicKey, err := os.ReadFile(keyPath + ".pub")
	testenv.RequireNoError(v.t, err)
	eve := v.withLogin("eve", "created")
	runWithKey := func() string {
		return runCommand(eve.newCommand("ssh", slices.Concat([]string{"-oLogLevel=INFO"}, eve.listSSHOptions(), []string{"-oBatchMode=yes", "-oIdentitiesOnly=yes", "-i", keyPath, "target", "id -un"})...), "")
	}
	v.expectOnce("useradd -m eve; echo eve:created | chpasswd; mkdir ~eve/.ssh; echo 'from=\""+v.source.String()+"\" "+strings.TrimSpace(string(publicKey))+"' >~eve/.ssh/authorized_keys2", "")
	expectContains(v.t, runWithKey()+"$", "eve$")

	v.expectOnce("chmod 777 ~eve/.ssh", "")
	expectContains(v.t, runWithKey(), sshRefusal)
	eve.expectOnce("id -un", "eve")

	v.expectOnce("chmod 755 ~eve/.ssh; chage -E 1 eve", "")
	reply := runWithKey()
	expectContains(v.t, reply, "Your account has expired; please contact your system administrator.")
	expectContains(v.t, reply, "Connection closed by")
	if reply := eve.runOnce("echo entered"); strings.Contains(reply, "entered") {
		v.t.Errorf("the password of an expired account gives %q", reply)
	}

	v.expectOnce("chage -E -1 eve; echo DenyUsers eve >>/etc/ssh/sshd_config", "")
	eve.expectOnce("id -un", "eve")
	v.expectOnce("systemctl restart ssh", "")
	expectContains(v.t, eve.runOnce("id -un"), sshRefusal)
	expectContains(v.t, runWithKey(), sshRefusal)
	v.expectOnce("id -un", "root")
}

// The expected replies are those of Debian 12's sshd.
func checkListOfMethods(v visitor) {
	testenv.RequireRoot(v.t) // for sshd's second user id
	keyPath := filepath.Join(v.t.TempDir(), "key")
	expectEqual(v.t, runCommand(v.newCommand("ssh-keygen", "-q", "-ted25519", "-N", "", "-f", keyPath), ""), "")
	publicKey, err := os.ReadFile(keyPath + ".pub")
	testenv.RequireNoError(v.t, err)
	runWithMethods := func(methods, line string) string {
		options := []string{"-p", v.Password, "ssh", "-oPreferredAuthentications=" + methods, "-oNumberOfPasswordPrompts=1", "-oIdentitiesOnly=yes", "-i", keyPath}
		return runCommand(v.newCommand("sshpass", slices.Concat(options, v.listSSHOptions(), []string{"target", line})...), "")
	}
	const restart = " >/etc/ssh/sshd_config.d/a.conf; systemctl restart ssh"
	v.expectOnce("mkdir -p ~/.ssh; echo '"+strings.TrimSpace(string(publicKey))+"' >~/.ssh/authorized_keys; echo AuthenticationMethods publickey,password"+restart, "")
	expectContains(v.t, runWithMethods("password", "id -un"), sshRefusal)
	expectContains(v.t, runWithMethods("publickey", "id -un"), sshRefusal+" (password)")
	expectEqual(v.t, runWithMethods("publickey,password", "id -un; echo AuthenticationMethods publickey,publickey password,publickey"+restart), "root")
	expectContains(v.t, runWithMethods("publickey", "id -un"), sshRefusal+" (publickey)")
	expectEqual(v.t, runWithMethods("password,publickey", "id -un"), "root")
}

func checkEarlierLoginRemains(v visitor) {
	testenv.RequireRoot(v.t) // for a second user id
	countRecords := "last | grep -c 'pts/0 *" + v.source.String() + " '"
	runOnTerminal := func(v visitor) { runCommand(v.newSSHCommand("ssh", "-qtt", "target"), "exit\n") }
	runOnTerminal(v)
	v.expectOnce(countRecords, "1")
	admin := v.withLogin("admin", v.Password)
	account := admin.runOnce("id")
	runOnTerminal(admin)
	v.expectOnce("id admin; "+countRecords, account+"\n2")
}

func checkLoginSurvivesNewSettings(v visitor) {
	const settings = "PermitRootLogin yes"
	v.expectOnce("rm -f /etc/ssh/authorized_keys; "+trigger, triggerReply)
	// sshd rewrites its pid file once it listens again.
	v.expectOnce("mkdir -p /etc/ssh; echo "+settings+" > /etc/ssh/sshd_config; if [ -e /etc/ssh/sshd_config.d/keys.conf ]; then "+
		"pid=$(cat /run/sshd.pid); rm /run/sshd.pid; kill -HUP $pid; until [ -s /run/sshd.pid ]; do sleep 0.01; done; fi", "")
	v.expectOnce("cat /etc/ssh/sshd_config", settings)
}

func checkChangedPassword(v visitor) {
	testenv.RequireRoot(v.t) // for a second user id
	v.expectOnce("useradd -m -G sudo eve && printf 'root:changed\\neve:created\\n' | chpasswd", "")
	v.withLogin("root", "changed").expectOnce("id -un", "root")
	v.withLogin("eve", "created").expectOnce("id -Gn", "eve sudo")
	for _, refused := range []visitor{v, v.withLogin("eve", "changed"), v.withSource(1).withLogin("root", "changed")} {
		expectContains(v.t, refused.runOnce("id -un"), sshRefusal)
	}
	v.withSource(1).expectOnce("id -un", "root")
}

func checkPostgresRole(v visitor) {
	v.expectOnce("CREATE ROLE eve LOGIN PASSWORD 'created'", "")
	v.withLogin("eve", "created").expectOnce("SELECT rolname, rolsuper FROM pg_roles WHERE rolname = current_user", "eve|f")
	v.expectOnce("ALTER ROLE postgres PASSWORD 'changed'", "")
	expectContains(v.t, v.withLogin("eve", "changed").runOnce("SELECT 1"), "password authentication failed")
	v.withLogin("postgres", "changed").expectOnce("DROP ROLE eve", "")
	for _, refused := range []visitor{v, v.withLogin("eve", "created")} {
		expectContains(v.t, refused.runOnce("SELECT 1"), "password authentication failed")
	}
}

func checkFullServerDeniesNoPassword(v visitor) {
	const connectionLimit = 10
	v.openClient().expectLine(fmt.Sprint("SET GLOBAL max_connections = ", connectionLimit, "; SELECT 1"), "1")
	for range 2 * connectionLimit {
		if reply := v.openClient().runLine("SELECT 1"); reply != "1" {
			expectContains(v.t, reply, "ERROR 20") // the client's own errors, unlike the server's 1045
			return
		}
	}
	v.t.Error("the server has refused no connection")
}

func checkMySQLUser(v visitor) {
	v.expectOnce("CREATE USER eve IDENTIFIED BY 'created'; GRANT SELECT ON scratch.* TO eve", "")
	v.withLogin("eve", "created").expectOnce("SELECT current_user()", "eve@%")
	expectContains(v.t, v.withLogin("eve", "created").runOnce("CREATE TABLE t (n int)"), "CREATE command denied")
	v.expectOnce("SET PASSWORD = PASSWORD('changed'); ALTER USER root@localhost IDENTIFIED BY 'local'", "")
	v.withLogin("root", "changed").expectOnce("DROP USER eve", "")
	for _, refused := range []visitor{v, v.withLogin("root", "local"), v.withLogin("eve", "created")} {
		expectContains(v.t, refused.runOnce("SELECT 1"), "ERROR 1045")
	}
}

func TestPersonaAcceptsAnyPassword(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	for _, path := range deployment.Personas {
		edited, err := persona.Load(path)
		testenv.RequireNoError(t, err)
		edited.Accounts = []persona.Account{
			{Protocol: "ssh", User: "root", AnyPassword: true, Except: []string{"123456"}},
			{Protocol: "ssh", User: "admin", AnyPassword: true, Attempt: 3},
		}
		testenv.RequireNoError(t, edited.Save(path))
	}
	c.RunCLI(t, "config", "apply")
	testenv.WaitUntil(t, "all proxies have the persona", func() bool {
		return runInParallel(16, func(index int) string { return v.withSource(10+index).withLogin("root", "x").runOnce("id -un") })["root"] == 16
	})
	for _, attempt := range []struct {
		sourceIndex    int
		user, password string
		isAccepted     bool
	}{
		{0, "root", "123456", false}, {0, "root", "a", true}, {0, "root", "b", false}, {0, "root", "a", true}, {1, "root", "b", true},
		{0, "admin", "a", false}, {0, "admin", "b", false}, {0, "admin", "a", false}, {1, "admin", "c", false},
		{0, "admin", "c", true}, {0, "admin", "d", false}, {0, "admin", "c", true},
	} {
		output := v.withSource(attempt.sourceIndex).withLogin(attempt.user, attempt.password).runOnce("id -un")
		if (output == attempt.user) != attempt.isAccepted || strings.Contains(output, sshRefusal) == attempt.isAccepted {
			t.Errorf("%+v has the output %q", attempt, output)
		}
	}
	for sourceIndex := 30; sourceIndex < 36; sourceIndex++ {
		// The paused owners answer all connections at once.
		waitForResume := v.pauseNodes(400*time.Millisecond, "agent-1", "agent-2")
		resultCounts := runInParallel(8, func(index int) string {
			return v.withSource(sourceIndex).withLogin("root", fmt.Sprint("guess", index)).runOnce("id -un")
		})
		waitForResume()
		if resultCounts["root"] != 1 {
			t.Errorf("simultaneous guesses have the results %v, expected one login", resultCounts)
		}
	}
}

func checkProgramsAcceptPersonaPasswords(v visitor) {
	testenv.RequireRoot(v.t) // for a second user id
	admin := v.withLogin("admin", v.Password)
	admin.expectOnce("for password in wrong "+v.Password+"; do echo $password | su -c 'id -un' 2> /dev/null; done", "root")
	// The hashes are not the visit's own, so the persona's accounts still apply.
	v.applyChange(v.t, func(f deploymentFiles) {
		f.persona.Accounts = append(f.persona.Accounts, persona.Account{Protocol: "ssh", User: "root", Password: "second"}, persona.Account{Protocol: "ssh", User: "admin", Password: "second"})
	})
	admin.withLogin("admin", "second").expectOnce("id -un", "admin")
	v.withLogin("root", "second").expectOnce("grep -cE '^(root|admin):.y.j9T' /etc/shadow", "2")
	const changed = "Xk4-changed-9Qz"
	changePassword := "printf '%s\\n' " + v.Password + " " + changed + " " + changed + " | passwd"
	expectContains(v.t, admin.runOnce(changePassword), "password updated successfully")
	expectContains(v.t, admin.runOnce("true"), sshRefusal)
	admin.withLogin("admin", changed).expectOnce("echo "+v.Password+" | su -c 'id -un' 2> /dev/null", "root")

	admin = admin.withSource(1)
	expectContains(v.t, runCommand(admin.newClientCommand(), "cat > /tmp/other <<'END'\n#!/bin/sh\n"+changePassword+"\nEND\nsh /tmp/other\n"), "password updated successfully")
}
