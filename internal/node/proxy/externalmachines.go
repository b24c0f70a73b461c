package proxy

import (
	"slices"

	"decoysplice/internal/cluster/config"
)

// hasExternalMachines returns protocol.Binding.HasExternalMachines.
func hasExternalMachines(deployment *config.Deployment, personaName, protocolName string) bool {
	for _, host := range deployment.ListDecoyHosts() {
		if host.External != nil && host.IsSingleSlot() && host.Decoys[0].Persona == personaName && host.ServesProtocol(host.Decoys[0], protocolName) {
			return true
		}
	}
	return false
}

// hasRealServers returns protocol.Binding.HasRealServers.
func hasRealServers(deployment *config.Deployment, personaName, protocolName string) bool {
	return protocolName == "ssh" && slices.ContainsFunc(deployment.ListDecoyHosts(), func(host config.DecoyHost) bool {
		return host.Real && slices.ContainsFunc(host.Decoys, func(member config.Decoy) bool {
			return member.Persona == personaName && host.ServesProtocol(member, protocolName)
		})
	})
}
