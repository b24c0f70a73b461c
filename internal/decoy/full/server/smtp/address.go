package smtp

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

const relayDomain = "example.test"

// localUsers lists the recipients that exist in the host's own domains.
var localUsers = []string{"root", "postmaster", "mailer-daemon", "double-bounce"}

// splitWords splits a command at white space outside quotes and angle brackets.
// "FROM:" and "TO:" end a word by themselves.
func splitWords(line string) []string {
	var words []string
	start, depth, quoted := 0, 0, false
	endWord := func(end, nextStart int) {
		if end > start {
			words = append(words, line[start:end])
		}
		start = nextStart
	}
	for index := 0; index < len(line); index++ {
		switch character := line[index]; {
		case character == '\\':
			index++
		case character == '"':
			quoted = !quoted
		case quoted:
		case character == '<':
			depth++
		case character == '>' && depth > 0:
			depth--
		case depth > 0:
		case strings.IndexByte(" \t\v\f\r", character) >= 0:
			endWord(index, index+1)
		case character == ':' && (strings.EqualFold(line[start:index], "to") || strings.EqualFold(line[start:index], "from")):
			endWord(index+1, index+1)
		}
	}
	endWord(len(line), len(line))
	return words
}

var (
	sourceRoute   = regexp.MustCompile(`^@[^:"]+:`)
	addressSyntax = regexp.MustCompile(`^(?:"(?:[^"\\]|\\.)*"|\[[^\]]*\]|\\.|[^\s"<>(),;:\[\]\\])*$`)
	quoting       = regexp.MustCompile(`\\(.)|"`)
	hostnameLabel = regexp.MustCompile(`^[\w\pL](?:[\w\pL-]{0,61}[\w\pL])?$`)
)

// mailbox is a parsed address.
type mailbox struct {
	// text is the address without brackets and quotes, as replies show it.
	text string
	// user and domain are in lower case. An address without a domain is local.
	user, domain string
}

func parseMailbox(word string) (mailbox, bool) {
	if len(word) >= 2 && word[0] == '<' && word[len(word)-1] == '>' {
		word = strings.TrimSpace(word[1 : len(word)-1])
	}
	if word = sourceRoute.ReplaceAllString(word, ""); !addressSyntax.MatchString(word) {
		return mailbox{}, false
	}
	parsed := mailbox{text: quoting.ReplaceAllString(word, "$1")}
	text, hasDomain := strings.ToLower(parsed.text), true
	if index := strings.LastIndexByte(text, '@'); index >= 0 {
		parsed.user, parsed.domain = text[:index], text[index+1:]
	} else if domain, user, found := strings.Cut(text, "!"); found {
		parsed.user, parsed.domain = user, domain
	} else if index := strings.LastIndexByte(text, '%'); index >= 0 {
		parsed.user, parsed.domain = text[:index], text[index+1:]
	} else {
		parsed.user, hasDomain = text, false
	}
	parsed.domain = strings.TrimSuffix(parsed.domain, ".")
	return parsed, !strings.HasPrefix(text, "-") && (!hasDomain || isValidHostname(parsed.domain) || isAddressLiteral(parsed.domain))
}

func isValidHostname(name string) bool {
	const maxHostnameSize = 255
	isNumeric := strings.Trim(name, "0123456789.") == ""
	return !isNumeric && len(name) <= maxHostnameSize &&
		!slices.ContainsFunc(strings.Split(name, "."), func(label string) bool { return !hostnameLabel.MatchString(label) })
}

func isAddressLiteral(domain string) bool {
	if !strings.HasPrefix(domain, "[") || !strings.HasSuffix(domain, "]") {
		return false
	}
	text, isVersion6 := strings.CutPrefix(domain[1:len(domain)-1], "ipv6:")
	address, err := netip.ParseAddr(text)
	return err == nil && address.Is6() == isVersion6
}

func isRelayDomain(domain string) bool {
	return domain == relayDomain || strings.HasSuffix(domain, "."+relayDomain)
}

// checkRecipient returns the refusal of recipient, or "" if it is accepted.
func (s *session) checkRecipient(recipient mailbox) string {
	isLocal := recipient.domain == "" || recipient.domain == "localhost" || strings.EqualFold(recipient.domain, s.binding.Hostname)
	isRouted := strings.ContainsAny(recipient.user, "@%!")
	user, _, _ := strings.Cut(recipient.user, "+")
	switch {
	case !s.authenticated && (isRouted || !isLocal && !isRelayDomain(recipient.domain)):
		return "454 4.7.1 <" + recipient.text + ">: Relay access denied"
	case isLocal && !isRouted && !slices.Contains(localUsers, user):
		return "550 5.1.1 <" + recipient.text + ">: Recipient address rejected: User unknown in local recipient table"
	}
	return ""
}
