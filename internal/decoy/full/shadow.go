package full

import (
	"bytes"
	"context"
	"encoding/hex"
	"log/slog"
	"regexp"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

// passwordProgram matches the name of a program that checks a password against /etc/shadow.
var passwordProgram = regexp.MustCompile(`(^|[^\w/.-]|bin/)(su|sudo|passwd|chsh|chfn)($|[^\w/.-])`)

// passwordConn is a shell session that writes the hashes of passwords to /etc/shadow once a program may check one.
// Each takes about 30 ms, which would delay a handoff and waste a speculative slot.
type passwordConn struct {
	protocol.Conn
	slot *sandboxSlot
	// passwords is keyed by user, and nil once they are written.
	passwords map[string]string
	isNeeded  bool
}

func (c *passwordConn) Write(inputs ...protocol.Message) error {
	const maxSearchedSize = 64 << 10
	for index := 0; index < len(inputs) && c.passwords != nil; index++ {
		input := inputs[index]
		data := input.Data[:min(len(input.Data), maxSearchedSize)]
		c.isNeeded = c.isNeeded || passwordProgram.MatchString(input.Command) || bytes.Contains(data, []byte("#!/")) && passwordProgram.Match(data)
		if !c.isNeeded || input.Command == "" || input.Has(protocol.Emulated) {
			continue
		}
		if index > 0 {
			if err := c.Conn.Write(inputs[:index]...); err != nil {
				return err
			}
		}
		c.slot.writePasswordHashes(c.passwords)
		c.passwords, inputs = nil, inputs[index:]
	}
	return c.Conn.Write(inputs...)
}

// writePasswordHashes keeps the salts by which readAccount knows that the persona's accounts still apply.
func (s *sandboxSlot) writePasswordHashes(passwords map[string]string) {
	ctx, cancel := context.WithTimeout(s.sandbox.GetContext(), accountTimeout)
	defer cancel()
	for user, password := range passwords {
		command := sandbox.Command{Script: readScript("shadow-password.sh"), User: "root", Environment: []string{
			"LOGIN_USER=" + user, "INITIAL_HASH=" + layout.DerivePasswordHash(s.binding, user), "PASSWORD_HEX=" + hex.EncodeToString([]byte(password)),
		}}
		if err := s.sandbox.Run(ctx, command, nil); err != nil {
			slog.Debug("a slot's programs reject the persona's password", "user", user, "error", err)
		}
	}
}
