package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestVirtualMachineSettings(t *testing.T) {
	const external = "external: {services: {ssh: {port: 22}}"
	for _, current := range []struct{ host, decoy, expectedError string }{
		{host: "port: 7500, vm: {qemu: {}}", decoy: "session_limit: 5"},
		{host: external + ", set_identity: true}, vm: {libvirt: {domain: a, snapshot: b}}"},
		{host: external + ", reset_command: [a]}, vm: {start_timeout: 20m}"},
		{host: external + ", reset_command: [a]}", decoy: "session_limit: 5", expectedError: "session_limit is 5"},
		{host: "port: 7500, vm: {qemu: {}, whole: true}", decoy: "session_limit: 5", expectedError: "session_limit is 5"},
		{host: "port: 7500, vm: {whole: true}", expectedError: "has 0 of the keys"},
		{host: "port: 7500, vm: {qemu: {}, reset_command: [a]}", expectedError: "has 2 of the keys"},
		{host: "port: 7500, vm: {qemu: {memory_mib: 2}}", expectedError: "memory_mib is 2"},
		{host: "port: 7500, vm: {qemu: {}, lifetime: -1s}", expectedError: "lifetime is -1s"},
		{host: "port: 7500, vm: {libvirt: {}}", expectedError: "domain is empty"},
		{host: external + "}, vm: {qemu: {}}", expectedError: "not external"},
	} {
		added := fmt.Sprintf("    hosts:\n      - {name: guest, interface: decoy9, address: 10.9.0.2, %s, decoys: [{name: guest, tier: full, persona: debian, %s}]}\n", current.host, current.decoy)
		_, err := Parse(FileName, []byte(strings.Replace(string(ExampleFile), "    hosts:\n", added, 1)))
		if (err == nil) != (current.expectedError == "") || err != nil && !strings.Contains(err.Error(), current.expectedError) {
			t.Errorf("%s: the error is %v, expected %q", current.host, err, current.expectedError)
		}
	}
}
