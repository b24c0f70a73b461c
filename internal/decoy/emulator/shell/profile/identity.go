package profile

import (
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/protocol"
)

// HostnamePlaceholder stands for the host name in a recorded value.
const HostnamePlaceholder = "{{hostname}}"

// placeholderPattern matches {{name}}, and {{name WIDTH}} for a value that is padded to a column.
var placeholderPattern = regexp.MustCompile(`\{\{(\w+)(?: (\d{1,3}))?\}\}`)

// Identity supplies the values that differ between public addresses.
type Identity struct {
	hostmodel.Host
	address netip.Addr
}

// NewIdentity returns the identity that binding contacted.
func NewIdentity(binding protocol.Binding) Identity {
	return Identity{hostmodel.NewHost(binding), binding.Target.Addr().Unmap()}
}

var placeholderNames = []string{
	"hostname", "boot_id", "compact_boot_id", "machine_id", "address", "gateway", "network", "broadcast", "mac", "gateway_mac", "link_local",
	"cron_process",
}

// getValue returns "" if the identity has no value called name. The network is
// recorded with an IPv4 address, so an IPv6 address has no network values.
func (i Identity) getValue(name string) string {
	switch name {
	case "hostname":
		return i.Name
	case "boot_id":
		return i.GetBootID()
	case "compact_boot_id":
		return strings.ReplaceAll(i.GetBootID(), "-", "")
	case "machine_id":
		return i.GetMachineID()
	// The PID includes its context, because the number alone could occur by chance.
	case "cron_process":
		return fmt.Sprint(i.DeriveCronPID(), " cron")
	}
	if !i.address.Is4() {
		return ""
	}
	network, mac := hostmodel.DeriveNetwork(i.address), hostmodel.DeriveHardwareAddress(i.address)
	value, exists := map[string]fmt.Stringer{
		"address": i.address, "gateway": network.Gateway, "network": network.Prefix.Masked().Addr(), "broadcast": hostmodel.ReplaceLastByte(i.address, 255),
		"mac": mac, "gateway_mac": hostmodel.DeriveHardwareAddress(network.Gateway),
		"link_local": hostmodel.DeriveLinkLocalAddress(i.address),
	}[name]
	if !exists {
		return ""
	}
	return value.String()
}

// InsertPlaceholders replaces the identity's values in recording. A value that is
// followed by spaces may be padded, which MergeRecordings decides.
func (i Identity) InsertPlaceholders(recording string) string {
	for _, name := range placeholderNames {
		value := i.getValue(name)
		if value == "" || !strings.Contains(recording, value) {
			continue
		}
		recording = regexp.MustCompile(`\b`+regexp.QuoteMeta(value)+`\b *`).ReplaceAllStringFunc(recording, func(match string) string {
			return fmt.Sprintf("{{%s %d}}%s", name, len(match), match[len(value):])
		})
	}
	return recording
}

var paddedPlaceholder = regexp.MustCompile(`(\{\{\w+ \d+\}\})  +|(\{\{\w+) \d+(\}\})`)

// RemoveWidths returns a result of InsertPlaceholders as a template without padded values.
func RemoveWidths(recording string) string {
	return placeholderPattern.ReplaceAllString(recording, "{{$1}}")
}

// MergeRecordings returns the template of two results of InsertPlaceholders, for
// different identities. isMerged is false if they differ in more than numbers.
func MergeRecordings(first, second string) (template string, isMerged bool) {
	padded := paddedPlaceholder.ReplaceAllString(first, "$1$2$3")
	if RemoveWidths(first) != RemoveWidths(second) && padded == paddedPlaceholder.ReplaceAllString(second, "$1$2$3") {
		return padded, true
	}
	return proposeTemplate(RemoveWidths(first), RemoveWidths(second))
}

// Render returns the value of key for identity.
func (p *Profile) Render(key string, identity Identity) (value text.Text, ok bool) {
	template, ok := p.values[key]
	if identity.IsVaried && ok && hardwareValues[key] != nil {
		return text.New(hardwareValues[key](identity.DeriveHardware(), template.Data)), true
	}
	if !strings.Contains(template.Data, "{{") {
		return template, ok
	}
	var rendered text.Builder
	end := 0
	for _, match := range placeholderPattern.FindAllStringSubmatchIndex(template.Data, -1) {
		replacement := identity.getValue(template.Data[match[2]:match[3]])
		width, _ := strconv.Atoi(template.Data[max(match[4], 0):max(match[5], 0)]) // zero if there is none
		rendered.Append(template.Slice(end, match[0]))
		rendered.AppendString(replacement)
		rendered.AppendSpaces(width - len(replacement))
		end, ok = match[1], ok && replacement != ""
	}
	rendered.Append(template.SliceFrom(end))
	return rendered.Build(), ok
}
