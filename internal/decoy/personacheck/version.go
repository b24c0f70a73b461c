package personacheck

import (
	"fmt"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// ValidateVersion returns an error if parsed, the persona personaName, was learned
// before its full machines ran on the slot image. Most handoffs would diverge.
func ValidateVersion(deployment *config.Deployment, personaName string, parsed *persona.Persona) error {
	for _, host := range deployment.ListDecoyHosts() {
		for _, decoy := range host.Decoys {
			if host.External != nil || decoy.Tier != protocol.Full || decoy.Persona != personaName {
				continue
			}
			for name := range parsed.Services {
				if parsed.PredatesImage(name) && host.ServesProtocol(decoy, name) {
					return fmt.Errorf("%[1]s has version %[2]d, which predates the slot image of %[3]s: on a full host, run `decoysplice persona learn --update --output %[1]s`",
						deployment.Personas[personaName], parsed.Version, decoy.Name)
				}
			}
		}
	}
	return nil
}
