// Package indicator recognizes the published defaults and mistakes of common
// honeypots in banners and replies. It is maintained apart from the product's
// giveaway rules, so that the checker is not a copy of the filter that it checks.
package indicator

import (
	"encoding/hex"
	"regexp"
	"slices"

	"decoysplice/internal/bench/workload"
)

// Match is an indicator that was found in a text.
type Match struct {
	Name string
	Text string
	// IsWeak reports that real hosts can show the indicator too.
	IsWeak bool
}

type indicator struct {
	name    string
	pattern *regexp.Regexp
	isWeak  bool
}

func newStrong(name, pattern string) indicator {
	return indicator{name: name, pattern: regexp.MustCompile(pattern)}
}

func newWeak(name, pattern string) indicator {
	return indicator{name: name, pattern: regexp.MustCompile(pattern), isWeak: true}
}

var commonIndicators = []indicator{
	newStrong("product name", `decoysplice`),
	newStrong("Go stack trace", `goroutine \d+ \[`),
	newStrong("Go formatting error", `%!\w?\(`),
}

var protocolIndicators = map[string][]indicator{
	workload.SSH: {
		newStrong("Cowrie or Kippo host name", `svr0[34]\b`),
		newStrong("SSH library version", `SSH-2\.0-(?:Twisted|Go|paramiko)`),
		newStrong("T-Pot SSH version", `OpenSSH_8\.9p1 Ubuntu-2ubuntu0\.10`),
		newStrong("T-Pot kernel", `5\.15\.0-23-generic-amd64`),
		newStrong("Cowrie df output", `4\.7G +731M +3\.8G +17%`),
		newStrong("Kippo MAC address", `00:4c:a8:ab:32:f4`),
		newStrong("multicast MAC address", `ether [0-9a-f][13579bdf](?::[0-9a-f]{2}){5}`),
		newStrong("Kippo joke", `O RLY\?`),
		newWeak("default honeypot SSH version", `OpenSSH_(?:5\.1p1 Debian-[45]|9\.2p1 Debian-2\+deb12u3)\b`),
		newWeak("T-Pot host name", `srv01\b`),
		newWeak("Cowrie user", `phil:x:1000:`),
		newWeak("Kippo user", `richard:x:1000:`),
		newWeak("Cowrie process dates", `Jun2[23] +\d+:\d\d`),
		newWeak("Cowrie memory size", `MemTotal: +4054744 kB`),
	},
	workload.SMTP: {
		newStrong("Mailoney banner", `220 mail\.example\.com ESMTP Service Ready`),
		newStrong("T-Pot mail banner", `mailrelay\.local ESMTP Exim 4\.69`),
		newStrong("T-Pot mail error", `implemented{2}`),
		newStrong("success code for a failed login", `235 .*Authentication failed`),
	},
	workload.MySQL: {
		newStrong("Dionaea error", `Learn SQL!`),
		newWeak("default honeypot MySQL version", `^5\.(?:5\.43-0ubuntu0\.14\.04\.1|7\.16)$`),
	},
	workload.Modbus: {
		newStrong("Conpot device identification", hex.EncodeToString([]byte("SIMATIC"))+`....`+hex.EncodeToString([]byte("S7-200"))),
	},
}

// FindMatches returns the indicators in text, a banner or reply of protocol.
func FindMatches(protocol, text string) (matches []Match) {
	for _, indicators := range [][]indicator{commonIndicators, protocolIndicators[protocol]} {
		for _, candidate := range indicators {
			if found := candidate.pattern.FindString(text); found != "" {
				matches = append(matches, Match{Name: candidate.name, Text: found, IsWeak: candidate.isWeak})
			}
		}
	}
	return matches
}

// SelectConclusive returns the distinct indicators among one session's matches,
// or nothing if there is only a single weak one.
func SelectConclusive(matches []Match) (distinct []Match) {
	for _, match := range matches {
		if !slices.ContainsFunc(distinct, func(other Match) bool { return other.Name == match.Name }) {
			distinct = append(distinct, match)
		}
	}
	if len(distinct) == 1 && distinct[0].IsWeak {
		return nil
	}
	return distinct
}
