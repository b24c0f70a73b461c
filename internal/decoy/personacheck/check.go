// Package personacheck finds the mistakes in a persona file that would otherwise show
// only when an attacker connects.
package personacheck

import (
	"errors"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh"
)

// ValidateFile checks the file of the persona personaName.
func ValidateFile(deployment *config.Deployment, personaName string) error {
	path, protocols := deployment.Personas[personaName], deployment.ListProtocols()
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	parsed, err := persona.Parse(path, source)
	if err != nil {
		return err
	}
	failures := []error{ValidateVersion(deployment, personaName, parsed)}
	report := func(position []any, format string, arguments ...any) {
		failures = append(failures, yamlfile.Locate(path, source).At(position...).Errorf(format, arguments...))
	}
	checkProtocol := func(name string, position ...any) {
		if !slices.Contains(protocols, name) {
			report(position, "unknown protocol %q, expected one of %q", name, protocols)
		}
	}
	for index, account := range parsed.Accounts {
		checkProtocol(account.Protocol, "accounts", index, "protocol")
	}
	for _, name := range slices.Sorted(maps.Keys(parsed.Latencies)) {
		checkProtocol(name, "latencies_us", name)
	}
	for _, name := range slices.Sorted(maps.Keys(parsed.Services)) {
		checkProtocol(name, "services", name)
		values := parsed.Services[name]
		for _, key := range slices.Sorted(maps.Keys(values)) {
			switch pattern, isKnown := findValuePattern(name, key); {
			case !isKnown:
				report([]any{"services", name, key}, "unknown key %q in services.%s", key, name)
			case pattern != "" && !regexp.MustCompile("^(?:"+pattern+")$").MatchString(values[key]):
				report([]any{"services", name, key}, "services.%s.%s is %q, expected a match of %s", name, key, values[key], pattern)
			}
		}
		if err := startService(parsed, name, isEmulated(deployment, personaName, name)); err != nil {
			report([]any{"services", name}, "%w", err)
		}
	}
	hasVariedShell := parsed.Variety && deployment.ServesInOneSlot(personaName, []string{"ssh"})
	if hasVariedShell && !profile.AllowsVariety(parsed.Services["ssh"]) {
		report([]any{"variety"}, "variety needs a persona that was learned from a bundled full machine, as root")
	}
	for index, role := range parsed.ListRoles() {
		for _, name := range role.Protocols {
			if !slices.Contains(deployment.ListServiceProtocols(), name) {
				report([]any{"roles", index}, "unknown protocol %q, expected one of %q", name, deployment.ListServiceProtocols())
			}
		}
		if err := addRoleFiles(parsed, role); err != nil && hasVariedShell {
			report([]any{"roles", index}, "%w", err)
		}
	}
	return errors.Join(failures...)
}

// addRoleFiles fails if the machine already has a file or a directory of role.
func addRoleFiles(parsed *persona.Persona, role *persona.Role) error {
	bundled, _ := emulators.Find("ssh")
	emulator, err := bundled.New(parsed)
	if err != nil {
		return nil //nolint:nilerr // startService reports it if the persona needs that emulator.
	}
	conn, err := emulator.Open(protocol.Binding{IsVaried: true, Role: role})
	if err != nil {
		return err
	}
	return conn.Close()
}

func findValuePattern(protocolName, key string) (pattern string, isKnown bool) {
	emulator, _ := emulators.Find(protocolName)
	if index := strings.IndexAny(key, ". "); index >= 0 {
		key = key[:index+1]
	}
	pattern, isKnown = emulator.Keys[key]
	return pattern, isKnown || emulator.Keys == nil
}

// startService parses the values of one protocol as a proxy and a cheap decoy do.
func startService(parsed *persona.Persona, protocolName string, needsEmulator bool) (err error) {
	if emulator, isBundled := emulators.Find(protocolName); isBundled && needsEmulator {
		_, err = emulator.New(parsed)
	}
	if protocolName == "ssh" {
		err = errors.Join(err, ssh.ValidateSettings(parsed))
	}
	return err
}

func isEmulated(deployment *config.Deployment, personaName, protocolName string) bool {
	return slices.ContainsFunc(deployment.ListDecoyHosts(), func(host config.DecoyHost) bool {
		return host.External == nil && slices.ContainsFunc(host.Decoys, func(decoy config.Decoy) bool {
			return decoy.Tier == protocol.Cheap && decoy.Persona == personaName && (len(decoy.Protocols) == 0 || slices.Contains(decoy.Protocols, protocolName))
		})
	})
}
