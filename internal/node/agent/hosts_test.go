package agent

import (
	"slices"
	"testing"
	"testing/synctest"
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
		server, err := New(Options{Hosts: buildInventory(func(*config.DecoyHost) {}), Directory: t.TempDir(), Firewall: &bridgedFirewall{}})
		testenv.RequireNoError(t, err)
		original := server.table.listHosts()[0]
		testenv.RequireNoError(t, server.SetHosts(buildInventory(edit)))
		if isReplaced := server.table.listHosts()[0] != original; isReplaced != (key == "memory_mib") {
			t.Errorf("%s: isReplaced = %t", key, isReplaced)
		}
	}
}

func TestChangedSettingsEndNoLease(t *testing.T) {
	for key, edit := range map[string]func(*config.DecoyHost){
		"session_limit": func(host *config.DecoyHost) { host.Decoys[0].SessionLimit = 1 },
		"persona":       func(host *config.DecoyHost) { host.Decoys[0].Persona = "other" },
		"protocols":     func(host *config.DecoyHost) { host.Decoys[0].Protocols = []string{"ssh"} },
		"decoys": func(host *config.DecoyHost) {
			host.Decoys = append(host.Decoys, config.Decoy{Name: "added", Tier: protocol.Full})
		},
		"image": func(host *config.DecoyHost) { host.Image = "other.tar" },
	} {
		for _, machine := range []*config.VM{nil, {QEMU: &config.QEMU{}}} {
			synctest.Test(t, func(t *testing.T) {
				settings := config.DecoyHost{Name: "host", VM: machine, Decoys: []config.Decoy{{Name: "decoy", Tier: protocol.Full}}}
				server, err := New(Options{Hosts: []config.DecoyHost{settings}})
				testenv.RequireNoError(t, err)
				l, original := server.table, server.table.listHosts()[0]
				l.completeReset(original)
				l.updateHosts(func() { original.contained, original.ready = true, true })
				held := grantLease(t, l, newRequest(1))
				settings.Decoys = slices.Clone(settings.Decoys)
				edit(&settings)
				testenv.RequireNoError(t, server.SetHosts([]config.DecoyHost{settings}))
				if synctest.Wait(); held.ctx.Err() != nil || (l.findDecoy("decoy").getSlotLimit() == 1) != (key == "session_limit") {
					t.Errorf("%s: the lease has the error %v, and the limit is %d", key, held.ctx.Err(), l.findDecoy("decoy").getSlotLimit())
				}
				l.releaseLease(held)
				synctest.Wait()
				if isReplaced := l.listHosts()[0] != original; isReplaced != (machine != nil && key != "session_limit" && key != "persona") || len(l.decoys) != len(settings.Decoys) {
					t.Errorf("%s: after the last visit, isReplaced is %t, with %d decoys", key, isReplaced, len(l.decoys))
				}
			})
		}
	}
}
