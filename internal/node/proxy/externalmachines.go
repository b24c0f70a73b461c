package proxy

import "decoysplice/internal/cluster/config"

// hasExternalMachines returns protocol.Binding.HasExternalMachines.
func hasExternalMachines(deployment *config.Deployment, personaName, protocolName string) bool {
	for _, host := range deployment.ListDecoyHosts() {
		if host.External != nil && host.IsSingleSlot() && host.Decoys[0].Persona == personaName && host.ServesProtocol(host.Decoys[0], protocolName) {
			return true
		}
	}
	return false
}
