// Package packaging_test checks the Debian package without installing it on the host.
package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(testenv.RequireProgram(t, name), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func TestPackageHasWorkingExecutableAndRestrictedUnits(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "systemd-analyze")
	testenv.ReserveCores(t, 4) // for the linker and the compression
	root, archive := t.TempDir(), filepath.Join(t.TempDir(), "test.deb")
	runProgram(t, "make", "-C", "../..", "deb", "VERSION=1.2.3", "BIN="+t.TempDir(), "DEB="+archive)
	runProgram(t, "dpkg-deb", "--raw-extract", archive, root)
	if output := runProgram(t, root+"/usr/bin/decoysplice", "version"); !strings.HasPrefix(output, "decoysplice 1.2.3 ") {
		t.Errorf("version is %q, expected 1.2.3", output)
	}
	runProgram(t, "diff", "--recursive", "../../examples", root+"/usr/share/doc/decoysplice/examples")

	runProgram(t, "mkdir", root+"/etc")
	runProgram(t, "env", "DPKG_ROOT="+root, root+"/DEBIAN/postinst")
	if target, err := os.Readlink(root + "/etc/decoysplice/data"); target != "/var/lib/decoysplice" {
		t.Errorf("the data directory is %q, error %v", target, err)
	}

	// Every service depends on this target.
	if err := os.WriteFile(root+"/usr/lib/systemd/system/sysinit.target", []byte("[Unit]\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, role := range []string{"controller", "switch", "proxy", "capture", "agent", "indexer", "console", "webhook", "decoy"} {
		unit := "decoysplice-" + role + "@node-1.service"
		if output := runProgram(t, "systemd-analyze", "verify", "--man=no", "--root", root, unit); output != "" {
			t.Errorf("%s: %s", unit, output)
		}
		documentation := runProgram(t, "sed", "-n", "s/^Documentation=file://p", root+"/usr/lib/systemd/system/decoysplice-"+role+"@.service")
		if _, err := os.ReadFile(root + strings.TrimSpace(documentation)); err != nil {
			t.Errorf("documentation of %s: %v", unit, err)
		}
		if role != "decoy" {
			runProgram(t, "systemd-analyze", "security", "--offline=yes", "--threshold=30", "--root", root, unit)
		}
	}

	if output := runProgram(t, "systemd-analyze", "verify", "--man=no", "--root", root, "decoysplice-namespace@node-1.service"); output != "" {
		t.Errorf("decoysplice-namespace@node-1.service: %s", output)
	}
	if settings := runProgram(t, "env", "SYSTEMD_LOG_LEVEL=debug", "systemd-analyze", "verify", "--man=no", "--root", root, "decoysplice-agent@node-1.service"); !strings.Contains(settings, "RestrictNamespaces: net\n") {
		t.Error("the agent's unit does not permit setns for its decoy namespace")
	}

	// The limit on starts also applies to a dependency that runs at each restart.
	if output := runProgram(t, "sh", "-c", `grep -Lx StartLimitIntervalSec=0 "$0"/decoysplice-*@.service; true`, root+"/usr/lib/systemd/system"); output != "" {
		t.Errorf("systemd would stop restarting %s", output)
	}
	if settings := runProgram(t, "env", "SYSTEMD_LOG_LEVEL=debug", "systemd-analyze", "verify", "--man=no", "--root", root, "decoysplice-indexer@node-1.service"); !strings.Contains(settings, "Slice: system.slice\n") {
		t.Error("the indexer's weights apply only against other indexers, expected its unit in system.slice")
	}

	// Drop-ins apply in the order of their names, whichever directory they are in.
	runProgram(t, "install", "-D", "-m", "644", "-t", root+"/etc/systemd/system/decoysplice-agent@.service.d", root+"/usr/share/doc/decoysplice/examples/vm/agent-qemu.conf")
	settings := runProgram(t, "env", "SYSTEMD_LOG_LEVEL=debug", "systemd-analyze", "verify", "--man=no", "--root", root, "decoysplice-agent@node-1.service")
	for _, expected := range []string{"PrivateDevices: no", "MemoryDenyWriteExecute: no", "OOMPolicy: continue"} {
		if !strings.Contains(settings, expected) {
			t.Errorf("the agent's unit with agent-qemu.conf lacks %q", expected)
		}
	}
}
