package shell_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/persona"
)

var varietyCommands = []string{
	"nproc", "nproc --all", "getconf _NPROCESSORS_ONLN", "lscpu", "cat /proc/cpuinfo /proc/partitions", "ls -l /proc/cpuinfo", "cat /proc/meminfo", "free -m", "free -h",
	"df", "df -h", "cat /proc/uptime", "ps aux", "ps -ef", "cat /etc/passwd /etc/group", "id", "ls -l /etc/passwd /etc/shadow",
	"ls -la /", "ls -la /home", "ls -la /home/*", "ls -la /root", "ls -l /var", "ls -ld /etc",
}

// The hosts have each number of CPUs, and each shipped role.
func TestVariedAddressMatchesTheSandbox(t *testing.T) {
	testenv.Require(t, profile.AllowsVariety(getFixture(t).persona.Services["ssh"]), "the test needs root and /dev/fuse")
	roles := (&persona.Persona{Roles: persona.ListShippedRoles()}).ListRoles()
	roles = append(roles, nil, &persona.Role{Files: map[string]string{"/var/a/b": "1\n", "/etc/c": "", "/data/d/.e": "{user}", "~/f/g": "2", "/root/.ssh/config": "Host a\n"}})
	for index, role := range roles {
		binding := newBinding([]string{"root", "guest"}[index/6])
		binding.IsVaried, binding.Role = true, role
		for number := 0; number == 0 || hostmodel.NewHost(binding).DeriveHardware().CPUCount != hardware.CPUCounts[index%len(hardware.CPUCounts)]; number++ {
			binding.Hostname = fmt.Sprintf("host-%d-%d", index, number)
		}
		t.Run(binding.Hostname, func(t *testing.T) {
			t.Parallel()
			pair := openPairWithBinding(t, binding)
			for _, command := range varietyCommands {
				pair.expectExact(runCommand(command))
			}
			if role != nil {
				for _, name := range slices.Sorted(maps.Keys(role.Files)) {
					filePath := strings.Replace(name, "~", "/home/*", 1)
					pair.expectExact(runCommand(fmt.Sprintf("cat %[1]s; ls -la $(dirname %[1]s)", filePath)))
					if !strings.HasPrefix(name, "/etc/") { // A write there escalates.
						pair.expectExact(runCommand(fmt.Sprintf("echo more >> %[1]s; wc %[1]s", filePath)))
					}
				}
			}
			pair.expectExact(startTerminal("xterm", 100))
			pair.expectExact(typeLine("lscpu"))
		})
	}
}
