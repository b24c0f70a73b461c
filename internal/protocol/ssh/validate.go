package ssh

import (
	"errors"
	"fmt"
	"strings"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/persona"
)

// ValidateSettings checks the values that the server takes from profile.
func ValidateSettings(profile *persona.Persona) error {
	_, err := parseSettings(profile)
	for key, value := range profile.Services[protocolName] {
		if !strings.HasPrefix(key, "authorized_keys.") {
			continue
		}
		for line := range strings.Lines(value) {
			line = strings.TrimSpace(line)
			_, _, options, _, parseErr := xssh.ParseAuthorizedKey([]byte(line))
			if _, optionErr := parseKeyOptions(options); optionErr != nil {
				err = errors.Join(err, fmt.Errorf("services.ssh.%s has the line %.40q: %w", key, line, optionErr))
			}
			if parseErr != nil && line != "" && line[0] != '#' {
				err = errors.Join(err, fmt.Errorf("services.ssh.%s has the line %.40q, expected a public key", key, line))
			}
		}
	}
	return err
}
