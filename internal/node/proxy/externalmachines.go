package proxy

// hasExternalMachines returns protocol.Binding.HasExternalMachines.
func (s *settings) hasExternalMachines(personaName, protocolName string) bool {
	for _, host := range s.wholeExternalHosts {
		if host.Decoys[0].Persona == personaName && host.ServesProtocol(host.Decoys[0], protocolName) {
			return true
		}
	}
	return false
}
