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
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh"
)

// valuePatterns holds the keys of Persona.Services by protocol, each with the
// pattern of its value. A key that ends in a dot or a space is a prefix. The
// adapter or emulator checks a value whose pattern is empty. SMTP is absent,
// since its emulator looks up arbitrary classes of input.
var valuePatterns = map[string]map[string]string{
	"ssh": {
		"version": "", "auth_methods": "", "authorized_keys.": "", "max_startups": "", "login_grace_time": "", "max_auth_tries": "", "max_sessions": "",
		"tree": "", "processes": "", "terminal_types": "", "fixed_user": "", "model_cpu_count": "", "unsupported": "", "sftp_version": "", "sftp_limits": "",
		"file ": "", "output ": "", "terminal_output ": "", "environment ": "", "greeting ": "", "prompt ": "", "aliases ": "",
		"cron_process": "", "binary_file ": "", "reply ": "", "root_reply ": "", "user_reply ": "",
	},
	"postgres": {
		"authentication": "scram-sha-256|md5|password", "tls": "on|off", "login_timeout": `\d{1,9}`,
		"parameters": "", "first_table_oid": "", "shows_session_addresses": "", "reserved_words": "", "report.": "", "reply.": "", "tables.": "",
	},
	"mysql": {
		"authentication": "mysql_native_password|caching_sha2_password", "tls": "on|off", "login_timeout": `\d{1,9}`,
		"version": "", "capabilities": `0x[0-9a-fA-F]{1,16}|\d{1,19}`, "collation": `\d{1,3}`,
		"account": "", "utc_offset": "", "reserved_words": "", "reply.": "", "tables.": "",
	},
	"modbus": {"coils.": "", "discrete_inputs.": "", "holding_registers.": "", "input_registers.": "", "reply.": ""},
	"s7comm": {"reference": "", "setup": "", "status.": "", "size.": ""},
}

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
	return errors.Join(failures...)
}

func findValuePattern(protocolName, key string) (pattern string, isKnown bool) {
	patterns, hasFixedKeys := valuePatterns[protocolName]
	if index := strings.IndexAny(key, ". "); index >= 0 {
		key = key[:index+1]
	}
	pattern, isKnown = patterns[key]
	return pattern, isKnown || !hasFixedKeys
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
