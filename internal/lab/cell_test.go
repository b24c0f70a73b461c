package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestCellsShareNoMachineAndOnlyFullHosts(t *testing.T) {
	hosts := []Host{ParseHost("a=switch,controller"), ParseHost("b=full")}
	for index := range 6 {
		hosts = append(hosts, ParseHost(fmt.Sprintf("front%d=proxy,capture,cheap", index)))
	}
	for _, options := range []Options{{}, {ProxyCount: 3, CaptureCount: 7, AgentCount: 5}, {Hosts: hosts}} {
		options.CellCount, options.CheapCounts = 2, map[string]int{"modbus": 2}
		options = options.applyDefaults()
		testenv.RequireNoError(t, options.validate())
		plan, _ := planLab(options)
		machineCells, kinds := map[string]string{}, map[string][]string{}
		for _, node := range plan.Nodes {
			if cell, found := machineCells[node.Machine]; found && cell != node.Cell {
				t.Errorf("machine %s is in the cells %q and %q", node.Machine, cell, node.Cell)
			}
			machineCells[node.Machine], kinds[node.Cell] = node.Cell, append(kinds[node.Cell], node.Role+string(node.Tier))
		}
		front := []string{"agent", "capture", RoleDecoy + string(protocol.Cheap), "proxy"}
		for cell, expected := range map[string][]string{"cell-1": front, "cell-2": front, "": {"agent", "controller", RoleDecoy + string(protocol.Full), "switch"}} {
			if found := slices.Compact(slices.Sorted(slices.Values(kinds[cell]))); !slices.Equal(found, expected) {
				t.Errorf("%d hosts: cell %q has %q, expected %q", len(options.Hosts), cell, found, expected)
			}
		}
	}
}

func TestGenerateAddsCellsButDividesNoLog(t *testing.T) {
	directory := t.TempDir()
	generateLab := func(cellCount, captureCount int) error {
		return Generate(t.Context(), Options{Directory: directory, CellCount: cellCount, CaptureCount: captureCount, CheapCounts: map[string]int{"modbus": 1}})
	}
	testenv.RequireNoError(t, generateLab(0, 0))
	testenv.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "data", "capture-3"), 0o700))
	if err := generateLab(2, 4); err == nil || !strings.Contains(err.Error(), "in its cell") {
		t.Errorf("moving capture-3 to cell-2 gives the error %v", err)
	}
	if err := generateLab(2, 3); err == nil || !strings.Contains(err.Error(), "expected at least 4 for 2 cells") {
		t.Errorf("3 capture nodes in 2 cells give the error %v", err)
	}
	testenv.RequireNoError(t, generateLab(2, 0))
	deployment, err := config.Load(filepath.Join(directory, config.FileName))
	testenv.RequireNoError(t, err)
	if cells := deployment.ListCells(); !slices.Equal(cells, []string{"cell-1", "cell-2"}) {
		t.Errorf("the cells are %q", cells)
	}
}
