package lab

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
)

const attachmentVersion = 1

// Attachment adds an operator's own servers to a lab. For each protocol that an
// attached host serves, the lab has no bundled decoy of that host's tier.
type Attachment struct {
	Version   int                        `yaml:"version"`
	Protocols map[string]generic.Framing `yaml:"protocols"`
	Hosts     []AttachedHost             `yaml:"hosts"`
	// directory is the working directory of each host's Command.
	directory string
}

// AttachedHost is an external decoy host whose process the lab supervises.
type AttachedHost struct {
	Name string        `yaml:"name"`
	Tier protocol.Tier `yaml:"tier"`
	// Command runs in the host's network namespace, and must not daemonize.
	Command []string `yaml:"command"`
	// The default ResetCommand of a full host restarts Command.
	config.External `yaml:",inline"`
}

// LoadAttachment reads and validates the attachment file at path.
func LoadAttachment(path string) (attachment Attachment, err error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return attachment, err
	}
	if err := yamlfile.Decode(path, source, &attachment); err != nil {
		return attachment, err
	}
	if attachment.directory, err = filepath.Abs(filepath.Dir(path)); err != nil {
		return attachment, err
	}
	return attachment, attachment.validate(yamlfile.Locate(path, source))
}

// validate leaves the checks that every decoy host has to config.Parse.
func (a Attachment) validate(root yamlfile.Position) error {
	if a.Version != attachmentVersion {
		return root.At("version").Errorf("version is %d, expected %d", a.Version, attachmentVersion)
	}
	var mistakes []error
	require := func(isValid bool, position yamlfile.Position, format string, arguments ...any) {
		if !isValid {
			mistakes = append(mistakes, position.Errorf(format, arguments...))
		}
	}
	protocols := (&config.Deployment{Protocols: a.Protocols}).ListProtocols()
	reservedNames := []string{AttackerNamespace, InternetNamespace, OperatorNamespace}
	for index, host := range a.Hosts {
		position := root.At("hosts", index)
		require(!slices.Contains(reservedNames, host.Name), position.At("name"), "name %q is that of a namespace of the lab", host.Name)
		require(host.Tier == protocol.Cheap || host.Tier == protocol.Full, position.At("tier"), "tier is %q, expected %q or %q", host.Tier, protocol.Cheap, protocol.Full)
		require(len(host.Command) > 0, position.At("command"), "host %q has no command", host.Name)
		require(len(host.Services) > 0, position.At("services"), "host %q has no services", host.Name)
		for _, name := range slices.Sorted(maps.Keys(host.Services)) {
			require(slices.Contains(protocols, name), position.At("services", name), "unknown protocol %q, expected one of %q", name, protocols)
			require(host.Services[name].Port != 0, position.At("services", name), "service %q has no port", name)
		}
	}
	return errors.Join(mistakes...)
}

func (a Attachment) replacesDecoys(tier protocol.Tier, protocolName string) bool {
	return slices.ContainsFunc(a.Hosts, func(host AttachedHost) bool { return host.Tier == tier && host.Services[protocolName].Port != 0 })
}

// findService returns the public port and the account of protocol. One that is
// not built in has the port of its first host.
func (a Attachment) findService(protocol string) (Service, bool) {
	if service, ok := serviceTemplates[protocol]; ok && !a.definesProtocol(protocol) {
		return service, true
	}
	for _, host := range a.Hosts {
		if service, ok := host.Services[protocol]; ok {
			return Service{Protocol: protocol, Port: service.Port}, true
		}
	}
	return Service{}, false
}

func (a Attachment) definesProtocol(name string) bool {
	_, isDefined := a.Protocols[name]
	return isDefined
}

func (a Attachment) getDecoyProtocol(name string) string {
	return (&config.Deployment{Protocols: a.Protocols}).GetDecoyProtocol(name)
}

// buildExternal returns the agent's settings for host in the lab at labDirectory.
func (a Attachment) buildExternal(host AttachedHost, labDirectory string) *config.External {
	external := config.External{Services: maps.Clone(host.Services), ResetCommand: host.ResetCommand, SetIdentity: host.SetIdentity}
	for name, service := range external.Services {
		if service.PrivateKeyFile != "" && !filepath.IsAbs(service.PrivateKeyFile) {
			service.PrivateKeyFile = filepath.Join(a.directory, service.PrivateKeyFile)
			external.Services[name] = service
		}
	}
	if host.Tier == protocol.Full && len(external.ResetCommand) == 0 {
		external.ResetCommand = []string{"/proc/self/exe", "lab", "fault", string(actionRestart), host.Name, "--dir", labDirectory}
	}
	return &external
}
