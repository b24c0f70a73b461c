package profile

import (
	"maps"
	"regexp"
	"strings"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// systemctlSize is the size of the script that the slot image has as /usr/bin/systemctl.
	systemctlSize = "10350"
)

var (
	// bundledSystemctl matches each size that the script has had, and so identifies the tree of a bundled machine.
	bundledSystemctl = regexp.MustCompile(`\|(?:7387|7612|8254|` + systemctlSize + `)(\|\d+\|/usr/bin/systemctl\|)`)
	bootIDMetadata   = regexp.MustCompile(`\|.*\|` + bootIDPath + `\|`)
	literalUUID      = regexp.MustCompile(`^[0-9a-f-]{36}$`)
)

// upgradeValues returns the values that the current bundled machine shows, if values
// were learned from an earlier one. It does not modify values.
func upgradeValues(values map[string]string) map[string]string {
	if !bundledSystemctl.MatchString(values[KeyTree]) {
		return values
	}
	values = maps.Clone(values)
	values[KeyTree] = bundledSystemctl.ReplaceAllString(values[KeyTree], "|"+systemctlSize+"$1")
	// Earlier slots showed the boot ID of their host.
	if bootID := strings.TrimSpace(values[PrefixFile+bootIDPath]); literalUUID.MatchString(bootID) {
		replacer := strings.NewReplacer(bootID, "{{boot_id}}", strings.ReplaceAll(bootID, "-", ""), "{{compact_boot_id}}")
		for key, value := range values {
			values[key] = replacer.Replace(value)
		}
		values[KeyTree] = bootIDMetadata.ReplaceAllString(values[KeyTree], "|"+BootTimePrefix+"0|f|444|1|0|0|37|8|"+bootIDPath+"|")
	}
	return values
}
