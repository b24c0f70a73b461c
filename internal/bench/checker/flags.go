package checker

import (
	"fmt"
	"net/netip"
	"regexp"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/indicator"
	"decoysplice/internal/bench/workload"
)

// identityCommand matches the commands whose reply is a constant of the host or
// of the login.
var identityCommand = regexp.MustCompile(`^(?:uname(?: -\w+)*|hostname|whoami|id|nproc|cat /etc/(?:hostname|os-release|issue)|cat /proc/version|` +
	`(?i:SELECT (?:version|pg_backend_pid|connection_id)\(\)))(?: # .*)?$`)

// addressTraits counts, for each public address and trait, the connections that
// saw each value.
type addressTraits map[traitKey]map[string]int

type traitKey struct {
	target netip.AddrPort
	name   string
}

// The traits of an address.
const (
	traitBanner  = "banner"
	traitHostKey = "host key"
	traitTCP     = "TCP options"
)

type trait struct{ name, value string }

func (t *trace) listTraits() []trait {
	return []trait{{traitBanner, t.Banner}, {traitHostKey, t.HostKey}, {traitTCP, t.TCPTraits}}
}

func countTraits(sessions []*session) addressTraits {
	traits := addressTraits{}
	for _, s := range sessions {
		for _, t := range s.traces {
			for _, seen := range t.listTraits() {
				key := traitKey{target: t.Flow.Target, name: seen.name}
				if traits[key] == nil {
					traits[key] = map[string]int{}
				}
				if seen.value != "" {
					traits[key][seen.value]++
				}
			}
		}
	}
	return traits
}

// getUsualValue returns the most frequent value of a trait.
func (a addressTraits) getUsualValue(key traitKey) (usual string) {
	for value, count := range a[key] {
		if count > a[key][usual] || (count == a[key][usual] && value < usual) {
			usual = value
		}
	}
	return usual
}

// setFlag records the first thing that the attacker of s could notice.
func (s *session) setFlag(cause, format string, arguments ...any) {
	if s.flag == nil {
		s.flag = &history.Failure{Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
	}
}

// checkTraits compares what t saw of its address with what other connections saw.
func (c *checker) checkTraits(t *trace) {
	for _, seen := range t.listTraits() {
		usual := c.traits.getUsualValue(traitKey{target: t.Flow.Target, name: seen.name})
		switch {
		case seen.value == "":
		case seen.value != usual && seen.name == traitTCP:
			c.report.Fingerprints.addFinding(t, "TCP options of an address changed", fmt.Sprintf("%s, usually %s", seen.value, usual))
		case seen.value != usual:
			t.session.setFlag("changed "+seen.name, "%.100q, usually %.100q", seen.value, usual)
		case seen.name == traitHostKey || (seen.name == traitBanner && t.getProtocol() == workload.SMTP):
			c.checkUnique(t, seen)
		}
	}
}

// checkUnique reports an identity that two public addresses share.
func (c *checker) checkUnique(t *trace, identity trait) {
	address := t.Flow.Target.Addr()
	if first, ok := c.identityAddresses[identity]; !ok {
		c.identityAddresses[identity] = address
	} else if first != address {
		c.report.Fingerprints.addFinding(t, "two addresses share a "+identity.name, fmt.Sprintf("%s also has %.100q", first, identity.value))
	}
}

// checkContents flags giveaways and failed expectations, and reports the
// indicators and changes of identity that the workload's rules do not name.
func (c *checker) checkContents(t *trace) {
	protocol := workload.GetDecoyProtocol(t.getProtocol())
	matches := indicator.FindMatches(protocol, t.Banner)
	identities := map[string]string{}
	for _, command := range t.commands {
		giveaway := c.findGiveaway(t, command, command.Output)
		switch {
		case giveaway != "" && c.isExemptFallback(t, command):
			c.report.Votes.ExemptFallbackCount++
		case giveaway != "":
			t.session.setFlag("giveaway", "%q in the reply to %.80q", giveaway, command.Command)
		case command.IsUnexpected:
			t.session.setFlag(history.CauseExpect, "reply %.200q to %.100q does not match %q", command.Output, command.Command, command.step.Expect)
		case command.IsAnswered() && command.step.Shell == "" && identityCommand.MatchString(command.Command):
			class := removeComment(command.Command)
			if earlier, ok := identities[class]; ok && earlier != command.Output {
				c.report.Fingerprints.addFinding(t, "identity changed within a session", fmt.Sprintf("%s gave %.100q and then %.100q", class, earlier, command.Output))
			}
			identities[class] = command.Output
			if class == "hostname" || class == "uname -a" {
				c.checkUnique(t, trait{name: "host name", value: command.Output})
			}
		}
		for _, match := range indicator.FindMatches(protocol, command.Output) {
			if !t.hasSent(match.Text, command.index) {
				matches = append(matches, match)
			}
		}
	}
	for _, match := range indicator.SelectConclusive(matches) {
		c.report.Fingerprints.addFinding(t, "indicator: "+match.Name, fmt.Sprintf("%.100q", match.Text))
	}
	if giveaways := c.giveaways.FindMatches(t.Banner); giveaways != nil {
		t.session.setFlag("giveaway", "%q in the banner", giveaways[0])
	}
}

// isExemptFallback reports whether command reached three decoys, of which none
// had a clean reply by the deadline.
func (c *checker) isExemptFallback(t *trace, command *command) bool {
	ballots := c.listBallots(t, command)
	_, hasClean := findCleanBallot(ballots, c.getVoteDeadline())
	return command.step.Risky && len(selectVoters(ballots)) == voterCount && !hasClean
}
