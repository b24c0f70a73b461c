package decoyhost

import (
	"fmt"
	"sync"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/decoy/personacheck"
	"decoysplice/internal/persona"
)

// emulatorCache shares one emulator among the decoys of a persona and protocol.
// It is safe for concurrent use.
type emulatorCache struct {
	deployment *config.Deployment

	mutex     sync.Mutex
	personas  map[string]*persona.Persona
	emulators map[emulatorKey]decoy.Emulator
}

type emulatorKey struct{ persona, protocol string }

func newEmulatorCache(deployment *config.Deployment) *emulatorCache {
	return &emulatorCache{deployment: deployment, personas: map[string]*persona.Persona{}, emulators: map[emulatorKey]decoy.Emulator{}}
}

// getEmulators returns the emulators of a cheap decoy, by protocol. The default
// is each protocol that the persona has recorded and that has an emulator.
func (c *emulatorCache) getEmulators(settings config.Decoy) (selected map[string]decoy.Emulator, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.personas[settings.Persona] == nil {
		if c.personas[settings.Persona], err = persona.Load(c.deployment.Personas[settings.Persona]); err != nil {
			return nil, err
		}
	}
	profile, protocols := c.personas[settings.Persona], settings.Protocols
	if err := personacheck.ValidateVersion(c.deployment, settings.Persona, profile); err != nil {
		return nil, err
	}
	if len(protocols) == 0 {
		for name := range profile.Services {
			if _, ok := emulators.Find(name); ok {
				protocols = append(protocols, name)
			}
		}
	}
	selected = map[string]decoy.Emulator{}
	for _, name := range protocols {
		key := emulatorKey{persona: settings.Persona, protocol: name}
		entry, ok := emulators.Find(name)
		if !ok {
			return nil, fmt.Errorf("protocol %q has no bundled emulator and needs an external host", name)
		}
		if c.emulators[key] == nil {
			if c.emulators[key], err = entry.New(profile); err != nil {
				return nil, fmt.Errorf("start the %s emulator: %w", name, err)
			}
		}
		selected[name] = c.emulators[key]
	}
	return selected, nil
}
