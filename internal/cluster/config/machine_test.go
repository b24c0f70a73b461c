package config

import (
	"net/netip"
	"slices"
	"testing"

	"decoysplice/internal/protocol"
)

func TestOnlyAnAddressWithSeveralProtocolsHasListeners(t *testing.T) {
	first, second := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2")
	deployment := Deployment{Services: []Service{
		{Addresses: AddressRange{first, second}, Ports: Ports{NewPort(2222): "ssh", NewPort(22): "ssh", AllPorts: "raw"}},
		{Addresses: AddressRange{second, second}, Ports: Ports{NewPort(5432): "postgres", NewPort(25): "smtp"}},
	}}
	if listeners := deployment.ListListeners(first); listeners != nil {
		t.Errorf("%s has the listeners %v, expected none", first, listeners)
	}
	expected := []protocol.Listener{{Port: 22, Protocol: "ssh"}, {Port: 25, Protocol: "smtp"}, {Port: 2222, Protocol: "ssh"}, {Port: 5432, Protocol: "postgres"}}
	if listeners := deployment.ListListeners(second); !slices.Equal(listeners, expected) {
		t.Errorf("%s has the listeners %v, expected %v", second, listeners, expected)
	}
	deployment.Services[0].Ports = Ports{{First: 23, Last: 24}: "telnet"}
	if listeners := deployment.ListListeners(first); !slices.Equal(listeners, []protocol.Listener{{Port: 23, Protocol: "telnet"}, {Port: 24, Protocol: "telnet"}}) {
		t.Errorf("%s has the listeners %v, expected those of Telnet", first, listeners)
	}
	if names := deployment.ListSlotProtocols(expected); !slices.Equal(names, []string{"ssh", "postgres"}) {
		t.Errorf("the slot has the protocols %q, expected ssh and postgres", names)
	}
}

func TestProtocolsShareASlotOnlyIfEachDecoyCan(t *testing.T) {
	newHost := func(tier protocol.Tier, personaName string, protocolNames ...string) DecoyHost {
		return DecoyHost{Decoys: []Decoy{{Tier: tier, Persona: personaName, Protocols: protocolNames}}}
	}
	whole, external := newHost(protocol.Full, "web"), newHost(protocol.Cheap, "web")
	whole.VM, external.External = &VM{Whole: true}, &External{Services: map[string]ExternalService{"ssh": {}}}
	for name, test := range map[string]struct {
		host     DecoyHost
		expected bool
	}{
		"an emulator of one protocol": {newHost(protocol.Cheap, "web", "ssh"), true},
		"a machine of neither":        {newHost(protocol.Full, "web", "smtp"), true},
		"another persona's machine":   {newHost(protocol.Full, "mail", "ssh"), true},
		"a machine of one protocol":   {newHost(protocol.Full, "web", "ssh"), false},
		"a whole machine":             {whole, false},
		"a third-party emulator":      {external, false},
	} {
		deployment := Deployment{Agents: []Agent{{Hosts: []DecoyHost{newHost(protocol.Full, "web"), test.host}}}}
		if actual := deployment.ServesInOneSlot("web", []string{"ssh", "postgres"}); actual != test.expected {
			t.Errorf("ServesInOneSlot is %t with %s, expected %t", actual, name, test.expected)
		}
	}
}

func TestAddedDecoyTakesOnlyTheVisitsWhoseMachineItCanShow(t *testing.T) {
	listeners := []protocol.Listener{{Port: 23, Protocol: "telnet"}, {Port: 25, Protocol: "smtp"}, {Port: 3306, Protocol: "mysql"}}
	plain, varied, shared := protocol.Binding{}, protocol.Binding{IsVaried: true}, protocol.Binding{VisitProtocol: "ssh", Listeners: listeners}
	external := DecoyHost{External: &External{Services: map[string]ExternalService{"ssh": {}, "mysql": {}}}}
	for index, test := range []struct {
		host     DecoyHost
		member   Decoy
		binding  protocol.Binding
		expected bool
	}{
		{external, Decoy{Tier: protocol.Full}, plain, true},
		{external, Decoy{Tier: protocol.Full}, varied, false},
		{external, Decoy{Tier: protocol.Cheap}, shared, false},
		{DecoyHost{VM: &VM{Whole: true}}, Decoy{Tier: protocol.Full}, varied, false},
		{DecoyHost{VM: &VM{}}, Decoy{Tier: protocol.Full, Protocols: []string{"ssh"}}, varied, true},
		{DecoyHost{}, Decoy{Tier: protocol.Full, Protocols: []string{"ssh"}}, shared, false},
		{DecoyHost{}, Decoy{Tier: protocol.Full, Protocols: []string{"mysql"}}, shared, false},
		{DecoyHost{}, Decoy{Tier: protocol.Full, Protocols: []string{"ssh", "mysql"}}, shared, true},
		{DecoyHost{}, Decoy{Tier: protocol.Cheap, Protocols: []string{"ssh"}}, shared, true},
	} {
		if test.host.Decoys = []Decoy{test.member}; test.host.CanShowMachine(test.member, &test.binding) != test.expected {
			t.Errorf("case %d is %t, expected %t", index, !test.expected, test.expected)
		}
	}
}
