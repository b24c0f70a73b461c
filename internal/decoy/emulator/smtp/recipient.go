package smtp

import (
	"regexp"
	"strings"
)

// wildcard stands for any other user, domain or subdomain in a recipient class.
const wildcard = "*"

// plainAddress matches the addresses that have no quoting, route or literal.
var plainAddress = regexp.MustCompile(`^\w[\w+=-]*(?:\.[\w+=-]+)*(?:@(?:\w(?:[\w-]{0,40}\w)?\.){0,5}[A-Za-z](?:[\w-]{0,20}\w)?)?$`)

func trimBrackets(path string) string {
	if len(path) >= 2 && path[0] == '<' && path[len(path)-1] == '>' {
		return path[1 : len(path)-1]
	}
	return path
}

// formatRecipientClass returns a class such as "rcpt *@*.example.test". The
// domain of an address that has none is empty.
func formatRecipientClass(verb, user, domain string) string { return verb + " " + user + "@" + domain }

func (s *session) hasClass(class string) bool { return s.templates[class] != "" }

// findDomain returns the most specific learned domain that covers domain.
func (s *session) findDomain(verb, domain string) string {
	if domain == strings.ToLower(s.binding.Hostname) && domain != "" {
		domain = placeholderHostname
	}
	for candidate, hasParent := domain, true; hasParent; candidate = wildcard + "." + domain {
		if s.hasClass(formatRecipientClass(verb, wildcard, candidate)) {
			return candidate
		}
		_, domain, hasParent = strings.Cut(domain, ".")
	}
	return wildcard
}

func (s *session) classifyRecipient(verb, path string) answer {
	address := trimBrackets(path)
	user, domain, _ := strings.Cut(strings.ToLower(address), "@")
	domain = s.findDomain(verb, domain)
	result := answer{class: formatRecipientClass(verb, user, domain), argument: path, address: address}
	switch {
	case domain == wildcard && s.authenticated:
		result.class = verb + "_authenticated"
	case !s.hasClass(result.class):
		result.class = formatRecipientClass(verb, wildcard, domain)
		// Where the reply depends on the user, only the probed users are known.
		result.isApproximate = s.hasClass(formatRecipientClass(verb, probedUsers[0], domain))
	}
	result.unsupported = !plainAddress.MatchString(address)
	return result
}
