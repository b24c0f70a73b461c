package agent

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestOnlyAChangedHostIsReplaced(t *testing.T) {
	buildInventory := func(edit func(*config.DecoyHost)) []config.DecoyHost {
		host := config.DecoyHost{Name: "host", VM: &config.VM{QEMU: &config.QEMU{}}, Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full}}}
		edit(&host)
		return []config.DecoyHost{host}
	}
	for key, edit := range map[string]func(*config.DecoyHost){
		"protocols":          func(host *config.DecoyHost) { host.Decoys[0].Protocols = []string{} },
		"reset_command":      func(host *config.DecoyHost) { host.VM.ResetCommand = []string{} },
		"sinkhole_directory": func(host *config.DecoyHost) { host.SinkholeDirectory = "/downloads" },
		"session_limit":      func(host *config.DecoyHost) { host.Decoys[0].SessionLimit = 100 },
		"lifetime":           func(host *config.DecoyHost) { host.VM.Lifetime = 24 * time.Hour },
		"cpus":               func(host *config.DecoyHost) { host.VM.QEMU.CPUCount = 2 },
		"memory_mib":         func(host *config.DecoyHost) { host.VM.QEMU.MemoryMiB = 999 },
	} {
		server, err := New(Options{Hosts: buildInventory(func(*config.DecoyHost) {}), Directory: t.TempDir()})
		testenv.RequireNoError(t, err)
		original := server.table.listHosts()[0]
		testenv.RequireNoError(t, server.SetHosts(buildInventory(edit)))
		if isReplaced := server.table.listHosts()[0] != original; isReplaced != (key == "memory_mib") {
			t.Errorf("%s: isReplaced = %t", key, isReplaced)
		}
	}
}
