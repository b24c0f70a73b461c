package hostmodel

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/persona"
)

func deriveChoice[T any](h Host, label string, choices []T) T {
	return choices[int(h.DeriveNumber(label, 0, float64(len(choices))))]
}

// DeriveHardware returns hardware.Default unless the host IsVaried.
func (h Host) DeriveHardware() hardware.Machine {
	if !h.IsVaried {
		return hardware.Default
	}
	machine := hardware.Machine{CPUCount: deriveChoice(h, "CPU count", hardware.CPUCounts), CPU: deriveChoice(h, "CPU", hardware.CPUs)}
	machine.MemoryKiB = hardware.ComputeMemoryKiB(machine.CPUCount * deriveChoice(h, "memory", []int{1, 2, 4}))
	machine.DiskGiB = deriveChoice(h, "disk", []uint64{20, 40, 80, 160})
	machine.UsedBlockCount = hardware.Default.UsedBlockCount + uint64(h.DeriveNumber("disk use", 0, 0.55)*float64(machine.CountBlocks()))
	return machine
}

var userNames = strings.Fields(`ansible build ci deploy devops dba infra jenkins maint monitor nagios netops ops release rundeck
	salt service sre support svc sysadm tech zabbix`)

// ListUsers returns the accounts that the host has beyond those of the image.
func (h Host) ListUsers() (names []string) {
	if !h.IsVaried {
		return nil
	}
	for index := range int(h.DeriveNumber("user count", 1, 4)) {
		if name := deriveChoice(h, fmt.Sprint("user ", index), userNames); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// ExpandBait returns template, a text of a persona.Role, with the values of a host that IsVaried.
func (h Host) ExpandBait(template string) string {
	return h.newBaitReplacer(h.ListUsers()[0]).Replace(template)
}

func (h Host) newBaitReplacer(user string) *strings.Replacer {
	digest := sha256.Sum256([]byte("bait " + h.Name))
	return strings.NewReplacer("{hostname}", h.Name, "{user}", user, "{secret}", strings.ToLower(base32.StdEncoding.EncodeToString(digest[:10])))
}

// initialModes has the directories of a slot to which a role can add entries. The others are in the image's
// layer, whose attributes change in a way that no emulator imitates.
var initialModes = map[string]uint32{"/": 0o755, "/etc": 0o755, "/var": 0o755, "/root": 0o700, "/root/.ssh": 0o700}

// ListInitialOperations returns what adds the host's users, and the files of role, to a new emulator or slot.
// role may be nil. firstUID is the lowest id of an ordinary user that the image leaves free.
func (h Host) ListInitialOperations(role *persona.Role, firstUID uint32) (operations []statedelta.Operation) {
	deriveTime := func(label string, minHours, maxHours float64) time.Time {
		return h.BootTime.Add(time.Duration(h.DeriveNumber(label, minHours, maxHours) * float64(time.Hour))).Truncate(time.Second)
	}
	users := h.ListUsers()
	for index, name := range users {
		operation := statedelta.Operation{Kind: statedelta.AddAccount, User: name, StartTime: deriveTime("accounts", 0.1, 1)}
		operation.UID = firstUID + uint32(index)
		operations = append(operations, operation)
	}
	if role == nil || len(users) == 0 {
		return operations
	}
	home, replacer := "/home/"+users[0], h.newBaitReplacer(users[0])
	// changed has the final attributes of each path, which follow all creations.
	changed := map[string]statedelta.Attributes{}
	var addEntry func(entryPath string, mode, owner uint32, modTime time.Time)
	addEntry = func(entryPath string, mode, owner uint32, modTime time.Time) {
		attributes, exists := changed[entryPath]
		switch initialMode, isInitial := initialModes[entryPath]; {
		case exists:
		case isInitial:
			attributes = statedelta.Attributes{Mode: statedelta.TypeDirectory | initialMode}
		default:
			if attributes = (statedelta.Attributes{Mode: mode, UID: owner, GID: owner}); entryPath != home {
				addEntry(path.Dir(entryPath), statedelta.TypeDirectory|0o755, owner, modTime)
				operations = append(operations, statedelta.Operation{Kind: statedelta.Create, Path: entryPath, Attributes: attributes})
			}
		}
		if modTime.After(attributes.ModTime) {
			attributes.AccessTime, attributes.ModTime = modTime, modTime
		}
		changed[entryPath] = attributes
	}
	for _, name := range slices.Sorted(maps.Keys(role.Files)) {
		filePath, mode, owner, content := name, uint32(0o644), uint32(0), replacer.Replace(role.Files[name])
		if rest, isInHome := strings.CutPrefix(name, "~"); isInHome {
			filePath, owner = home+rest, firstUID
		}
		if strings.HasPrefix(content, "#!") {
			mode = 0o755
		} else if strings.Contains(name, "/.") {
			mode = 0o600
		}
		addEntry(filePath, statedelta.TypeRegular|mode, owner, deriveTime(name, 1, 60))
		operations = append(operations, statedelta.Operation{Kind: statedelta.Write, Path: filePath, Data: []byte(content)})
	}
	for _, entryPath := range slices.Sorted(maps.Keys(changed)) {
		operations = append(operations, statedelta.Operation{Kind: statedelta.SetAttributes, Path: entryPath, Attributes: changed[entryPath]})
	}
	return operations
}
