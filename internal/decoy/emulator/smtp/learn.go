package smtp

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

var (
	queueID      = regexp.MustCompile(`(queued as )\w+`)
	shortQueueID = regexp.MustCompile(`queued as ([0-9A-F]{7,16})\b`)
)

type learner struct {
	open      func(protocol.Binding) (protocol.Conn, error)
	templates map[string]string
}

// Learn records the reply templates of the mail server that open connects to.
// It sends that server's postmaster two short messages.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	current := learner{open: open, templates: map[string]string{}}
	for class, inputs := range listProbes() {
		address := probeSender
		if strings.HasSuffix(class, "_authenticated") {
			address = probeForeign
		}
		if err := current.learnTemplate(ctx, class, inputs, address); err != nil {
			return nil, err
		}
	}
	for _, domain := range current.listDomains() {
		for _, verb := range []string{"rcpt", "vrfy"} {
			if err := current.learnDomain(ctx, verb, domain); err != nil {
				return nil, err
			}
		}
	}
	return current.templates, nil
}

// listDomains returns the domains that the server may treat as its own.
func (l learner) listDomains() []string {
	domains := []string{wildcard, "", "localhost", placeholderHostname, probeDomain, wildcard + "." + probeDomain}
	if words := strings.Fields(strings.ToLower(l.templates["greeting"])); len(words) > 1 {
		domains = append(domains, words[1])
		if _, parent, found := strings.Cut(words[1], "."); found {
			domains = append(domains, parent, wildcard+"."+parent)
		}
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// formatProbeAddress returns an address in the class of user and domain.
func formatProbeAddress(user, domain string) string {
	if domain == wildcard {
		return probeForeign
	}
	address := strings.TrimSuffix(user+"@"+domain, "@")
	return strings.NewReplacer(wildcard, probeLabel, placeholderHostname, probeHostname).Replace(address)
}

func (l learner) learnDomain(ctx context.Context, verb, domain string) error {
	hello, mail, _ := listEnvelopeSteps()
	for _, user := range slices.Concat([]string{wildcard}, probedUsers) {
		address := formatProbeAddress(user, domain)
		inputs := hello.addCommands("VRFY " + address)
		if verb == "rcpt" {
			inputs = mail.addCommands("RCPT TO:<" + address + ">")
		}
		class := formatRecipientClass(verb, user, domain)
		if err := l.learnTemplate(ctx, class, inputs, address); err != nil || domain == wildcard {
			return err
		}
		if user == probedUsers[0] && l.templates[class] == l.templates[formatRecipientClass(verb, wildcard, domain)] {
			// The domain treats all users alike.
			delete(l.templates, class)
			break
		}
	}
	return nil
}

// learnTemplate runs inputs on a new connection and stores the last reply.
func (l learner) learnTemplate(ctx context.Context, class string, inputs dialog, address string) error {
	const clientPort = 49152
	binding := protocol.Binding{
		SessionID: rand.Text(),
		Protocol:  smtp.Name,
		Hostname:  probeHostname,
		Source:    netip.AddrPortFrom(netip.MustParseAddr(probeClient), clientPort),
	}
	replies, err := decoy.RunProbe(ctx, l.open, binding, inputs...)
	if err != nil {
		return fmt.Errorf("learn SMTP reply %q: %w", class, err)
	}
	template := strings.NewReplacer(
		"\r\n", "\n",
		probeHostname, placeholderHostname,
		probeClient, placeholderClient,
		"<"+address+">", "<"+placeholderAddress+">",
		address, placeholderArgument,
		probeName, placeholderArgument,
		probeParameter, placeholderArgument,
		" "+strconv.Itoa(probeChunkSize)+" ", " "+placeholderArgument+" ",
	).Replace(strings.TrimSuffix(string(replies[len(replies)-1]), "\r\n"))
	l.templates[class] = replaceQueueID(template)
	return nil
}

// replaceQueueID keeps the length of a short id, which depends on the inode numbers of the server's file system.
func replaceQueueID(reply string) string {
	replacement := placeholderQueueID
	if match := shortQueueID.FindStringSubmatch(reply); match != nil && len(match[1]) != defaultQueueIDLength {
		replacement = fmt.Sprintf("{queue_id:%d}", len(match[1]))
	}
	return queueID.ReplaceAllString(reply, "${1}"+replacement)
}
