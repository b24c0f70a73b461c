// Package adapters is the registry of protocols.
package adapters

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/ssh"
	"decoysplice/internal/protocol/telnet"
)

var builtinDescriptors = []*protocol.Descriptor{
	ssh.Descriptor.FillDefaults(),
	telnet.Descriptor.FillDefaults(),
	smtp.Descriptor.FillDefaults(),
	postgres.Descriptor.FillDefaults(),
	mysql.Descriptor.FillDefaults(),
	modbus.Descriptor.FillDefaults(),
	s7comm.Descriptor.FillDefaults(),
	generic.RawDescriptor.FillDefaults(),
}

var genericDescriptor = protocol.Descriptor{}.FillDefaults()

// ListNames returns the names of the built-in protocols.
func ListNames() (names []string) {
	for _, descriptor := range builtinDescriptors {
		names = append(names, descriptor.Name)
	}
	return names
}

// GetDescriptor returns the descriptor of a built-in protocol, and for any other name one with only defaults.
func GetDescriptor(name string) *protocol.Descriptor {
	for _, descriptor := range builtinDescriptors {
		if descriptor.Name == name {
			return descriptor
		}
	}
	return genericDescriptor
}

// New returns the built-in adapters and one generic adapter for each of
// framings, by protocol name. Each framing must have passed Validate.
func New(framings map[string]generic.Framing) map[string]protocol.Adapter {
	adapters := map[string]protocol.Adapter{}
	for _, descriptor := range builtinDescriptors {
		adapters[descriptor.Name] = descriptor.NewAdapter()
	}
	for name, framing := range framings {
		adapters[name] = generic.New(framing)
	}
	return adapters
}
