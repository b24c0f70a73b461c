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

var (
	// passwordProgram matches the name of a program that checks a password against /etc/shadow.
	passwordProgram = regexp.MustCompile(`(?:^|[^\w/.-]|bin/)(su|sudo|passwd|chsh|chfn)(?:$|[^\w/.-])`)
	// lookupCommand matches a command that names programs without running them.
	lookupCommand = regexp.MustCompile(`\b(which|whereis|type|command -[vV]|ls|stat|file|man|grep|getent)\s[^;|&\n($]*`)
)

// passwordConn is a shell session that writes the hashes of passwords to /etc/shadow once a program may check one.
// Each takes about 30 ms, which would delay a handoff and waste a speculative slot.
type passwordConn struct {
	protocol.Conn
	slot *sandboxSlot
	// passwords is keyed by user, and has those that no program has needed yet. due has those to write before the next command.
	passwords, due map[string]string
}

// selectPasswords makes the password of the login due for each program in script, and that of root only for su.
func (c *passwordConn) selectPasswords(script []byte) {
	for _, match := range passwordProgram.FindAllSubmatch(lookupCommand.ReplaceAll(script, nil), -1) {
		for user, password := range c.passwords {
			if user != "root" || string(match[1]) == "su" {
				c.due[user] = password
				delete(c.passwords, user)
			}
		}
	}
}

func (c *passwordConn) Write(inputs ...protocol.Message) error {
	const maxSearchedSize = 64 << 10
	start := 0
	for index, input := range inputs {
		if len(c.passwords) > 0 {
			c.selectPasswords([]byte(input.Command))
			if data := input.Data[:min(len(input.Data), maxSearchedSize)]; bytes.Contains(data, []byte("#!/")) {
				c.selectPasswords(data)
			}
		}
		if len(c.due) == 0 || input.Command == "" || input.Has(protocol.Emulated) {
			continue
		}
		if start < index {
			if err := c.Conn.Write(inputs[start:index]...); err != nil {
				return err
			}
		}
		start = index
		c.slot.writePasswordHashes(c.due)
		clear(c.due)
	}
	return c.Conn.Write(inputs[start:]...)
}

// writePasswordHashes keeps the salts by which readAccount knows that the persona's accounts still apply.
func (s *sandboxSlot) writePasswordHashes(passwords map[string]string) {
	ctx, cancel := context.WithTimeout(s.sandbox.GetContext(), accountTimeout)
	defer cancel()
	for user, password := range passwords {
		command := sandbox.Command{Script: readScript("shadow-password.sh"), User: "root", Environment: []string{
			"LOGIN_USER=" + user, "INITIAL_HASH=" + layout.DerivePasswordHash(s.binding, user), "PASSWORD_HEX=" + hex.EncodeToString([]byte(password)),
		}}
		if err := s.sandbox.RunUnrecorded(ctx, command); err != nil {
			slog.Debug("a slot's programs reject the persona's password", "user", user, "error", err)
		}
	}
}
