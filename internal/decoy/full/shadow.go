package full

import (
	"context"
	"encoding/hex"
	"log/slog"
	"path"
	"slices"
	"sync"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/layout"
)

// passwordPrograms check a password against /etc/shadow.
var passwordPrograms = []string{"su", "sudo", "passwd", "chsh", "chfn"}

// pendingPasswords has, by user, the shell's passwords that no program has needed yet. Each hash takes
// about 30 ms, which would delay a handoff and waste a speculative slot.
type pendingPasswords struct {
	// writeMutex makes a program wait for the hashes that another one has requested.
	writeMutex sync.Mutex
	byUser     sync.Map
}

func (p *pendingPasswords) addPasswords(passwords map[string]string) {
	for user, password := range passwords {
		p.byUser.Store(user, password)
	}
}

// preparePrivilegedProgram is audit.Options.PreparePrivilegedProgram. Only su gets the password of root.
func (s *sandboxSlot) preparePrivilegedProgram(programPath string) {
	name := path.Base(programPath)
	if !slices.Contains(passwordPrograms, name) {
		return
	}
	s.passwords.writeMutex.Lock()
	defer s.passwords.writeMutex.Unlock()
	for user, password := range s.passwords.byUser.Range {
		if user != "root" || name == "su" {
			s.passwords.byUser.CompareAndDelete(user, password)
			s.writePasswordHash(user.(string), password.(string))
		}
	}
}

// writePasswordHash keeps the salt by which readAccount knows that the persona's accounts still apply.
func (s *sandboxSlot) writePasswordHash(user, password string) {
	ctx, cancel := context.WithTimeout(s.sandbox.GetContext(), accountTimeout)
	defer cancel()
	command := sandbox.Command{Script: readScript("shadow-password.sh"), User: "root", Environment: []string{
		"LOGIN_USER=" + user, "INITIAL_HASH=" + layout.DerivePasswordHash(s.binding, user), "PASSWORD_HEX=" + hex.EncodeToString([]byte(password)),
	}}
	if err := s.sandbox.RunUnrecorded(ctx, command); err != nil {
		slog.Debug("a slot's programs reject the persona's password", "user", user, "error", err)
	}
}
