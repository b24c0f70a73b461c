package hostmodel

import (
	"fmt"
	"testing"

	"decoysplice/internal/decoy/sandbox/hardware"
)

func TestAddressesHaveManyMachines(t *testing.T) {
	machines, userLists := map[string]bool{}, map[string]bool{}
	for index := range 400 {
		host := Host{Name: fmt.Sprint("web-fra-", index), IsVaried: true}
		machine := host.DeriveHardware()
		machines[fmt.Sprint(machine.CPUCount, machine.CPU, machine.MemoryKiB, machine.DiskGiB)], userLists[fmt.Sprint(host.ListUsers())] = true, true
		if freeBlockCount := machine.CountBlocks() - machine.CountReservedBlocks() - machine.UsedBlockCount; freeBlockCount*hardware.BlockKiB < 2<<20 {
			t.Errorf("%s has %d free blocks, expected more than a slot can fill", host.Name, freeBlockCount)
		}
	}
	if len(machines) < 150 || len(userLists) < 150 {
		t.Errorf("400 addresses have %d machines and %d lists of users, expected at least 150 of each", len(machines), len(userLists))
	}
}

// Personas of release 8d213c5 have recorded these values.
func TestAddressWithoutVarietyHasTheRecordedMachine(t *testing.T) {
	host := Host{Name: "web-fra-1"}
	machine := host.DeriveHardware()
	actual := fmt.Sprintln(machine.CPUCount, machine.CPU.GetBogoMIPS(), machine.MemoryKiB, machine.CountBlocks(), machine.CountInodes(), machine.CountSectors(1), host.ListUsers())
	if expected := "4 4890.81 8138264 10263104 2621440 83881984 []\n"; actual != expected {
		t.Errorf("the machine is %q, expected %q", actual, expected)
	}
}
