package shell_test

import (
	"maps"
	"regexp"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	emulator "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol/shell"
)

// The edits reproduce the differences of a persona that 151484b has learned.
func TestPersonaOfAnEarlierSlotImageMatchesTheSandbox(t *testing.T) {
	const bootID = "3f1c2a9e-5b7d-4e10-9a64-0c8d2e7b41f5"
	earlier := *getFixture(t).persona
	values := maps.Clone(earlier.Services["ssh"])
	replacer := strings.NewReplacer("{{boot_id}}", bootID, "{{compact_boot_id}}", strings.ReplaceAll(bootID, "-", ""))
	for key, value := range values {
		values[key] = replacer.Replace(value)
	}
	for pattern, replacement := range map[string]string{
		`\d+(\|\d+\|/usr/bin/systemctl\|)`:        "7387$1",
		`.*(\|/proc/sys/kernel/random/boot_id\|)`: "|-1|f|444|1|65534|65534|0|0$1",
	} {
		values[profile.KeyTree] = regexp.MustCompile(pattern).ReplaceAllString(values[profile.KeyTree], replacement)
	}
	earlier.Services = map[string]map[string]string{"ssh": values}
	cheap, err := emulator.New(&earlier)
	testenv.RequireNoError(t, err)
	for _, command := range []string{"hostnamectl", "cat /proc/sys/kernel/random/boot_id", "ls -l /proc/sys/kernel/random/boot_id", "ls -l /usr/bin/systemctl"} {
		t.Run(command, func(t *testing.T) {
			f, binding := getFixture(t), newBinding("root")
			pair := &sessionPair{
				t: t, cheap: openClient(t, cheap.Open, binding), full: openClient(t, learn.NewMachineOpener(t.Context(), f.machine), binding),
				verifier: f.catalog.NewVerifier("ssh", shell.Codec{}),
			}
			pair.expectExact(runCommand(command))
		})
	}
}
