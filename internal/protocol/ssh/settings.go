package ssh

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/persona"
)

const defaultVersion = "SSH-2.0-OpenSSH_9.2p1 Debian-2+deb12u10"

// settings holds the values of Persona.Services["ssh"]. The defaults are sshd's.
type settings struct {
	version        string
	authMethods    []string
	startupLimit   startupLimit
	loginGraceTime time.Duration
	maxAuthTries   int
	maxSessions    int
}

func parseSettings(profile *persona.Persona) (settings, error) {
	values := profile.Services[protocolName]
	var problems []error
	report := func(key, expected string) {
		problems = append(problems, fmt.Errorf("persona %s: services.ssh.%s is %q, expected %s", profile.Name, key, values[key], expected))
	}
	parseCount := func(key, fallback string) int {
		count, err := strconv.ParseUint(cmp.Or(values[key], fallback), 10, 16)
		if err != nil {
			report(key, "an integer from 0 to 65535")
		}
		return int(count)
	}
	result := settings{
		version:        cmp.Or(values["version"], defaultVersion),
		authMethods:    strings.Split(cmp.Or(values["auth_methods"], methodPublicKey+","+methodPassword), ","),
		loginGraceTime: time.Duration(parseCount("login_grace_time", "120")) * time.Second,
		maxAuthTries:   parseCount("max_auth_tries", "6"),
		maxSessions:    parseCount("max_sessions", "10"),
	}
	var ok bool
	if result.startupLimit, ok = parseStartupLimit(cmp.Or(values["max_startups"], "10:30:100")); !ok {
		report("max_startups", "COUNT or START:PERCENT:FULL")
	}
	if !strings.HasPrefix(result.version, "SSH-2.0-") || strings.ContainsAny(result.version, "\r\n") {
		report("version", "one line that starts with SSH-2.0-")
	}
	for _, method := range result.authMethods {
		if !slices.Contains([]string{methodPublicKey, methodPassword, methodInteractive}, method) {
			report("auth_methods", "a comma-separated list of publickey, password and keyboard-interactive")
		}
	}
	return result, errors.Join(problems...)
}
