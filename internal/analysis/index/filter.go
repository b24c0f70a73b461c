package index

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/analysis/geography"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
)

// Filter selects the sessions that meet all of its criteria. Its zero value
// selects every session.
type Filter struct {
	// SkipsEarlierActivity makes ReadFeed return a session only from when it is selected.
	SkipsEarlierActivity bool

	// criteria holds the values that ParseFilter has used, and sessionPrefixes the sessions that they name.
	criteria        url.Values
	sessionPrefixes []string
	requiresFiles   bool
	// protocols holds the names that criteria select or exclude, and fileHashes the files that they select.
	protocols  []string
	fileHashes []fileHash
	// Selected identifiers are at least startID, and below endID unless it is zero.
	startID, endID          record.SessionID
	conditions              []condition
	commands, wholeCommands []string
	selectors               []selector
	// ruleTests repeats the criteria on rules, for single events.
	ruleTests   []func(name string) bool
	usesUploads bool
	// user and password are the digests of the first values of those criteria.
	user, password *textDigest
	// matches is set by NarrowFilter, and holds all selected sessions.
	matches *record.Scope
}

// condition holds if a session has a term from first to last, or none if isNegated.
type condition struct {
	first, last term
	isNegated   bool
}

func requireTerm(kind termKind, value string) condition {
	return condition{first: newTerm(kind, value), last: newTerm(kind, value)}
}

func excludeTerm(kind termKind, value string) condition {
	return condition{first: newTerm(kind, value), last: newTerm(kind, value), isNegated: true}
}

// Criterion is one way to select sessions: a flag of the CLI and a query
// parameter of the console.
type Criterion struct {
	Name  string
	Usage string
	apply func(filter *Filter, value string) error
}

// ExclusionName is that of the criterion which negates another.
const ExclusionName = "exclude"

// SwitchNames lists the criteria whose values are yes and no.
var SwitchNames = []string{"has-commands", "typed"}

// The exclusion refers to Criteria, and so cannot be in its initializer.
func init() {
	Criteria = append(Criteria, Criterion{ExclusionName, "not matching this `filter=value`, such as source=192.0.2.0/24 (repeatable)", matchExclusion})
}

// Criteria lists all criteria.
var Criteria = []Criterion{
	{"since", "started at or after this `time`: 2027-01-08, 2027-01-08T09:30:00Z, or an age such as 90m or 7d",
		func(f *Filter, value string) error { return parseTimeBound(value, &f.startID) }},
	{"until", "started before this `time`", func(f *Filter, value string) error { return parseTimeBound(value, &f.endID) }},
	{"source", "from this `address` or CIDR prefix", matchAddress(termSource)},
	{"target", "to this `address` or CIDR prefix", matchAddress(termTarget)},
	{"port", "to this TCP `port`", matchPort},
	{"protocol", "of the protocol with this `name`", matchProtocol},
	{"user", "tried this user `name`", matchCredential(termUser)},
	{"password", "tried this `password` or public key; with --user, in the same attempt", matchCredential(termPassword)},
	{"command", "sent a command that contains this `text`, in any letter case", matchCommand},
	{"whole-command", "sent this `command`, as listed by \"sessions top command\"", matchWholeCommand},
	{"file-hash", "uploaded or wrote a file with this `SHA-256`", matchHash(termFile)},
	{"upload-hash", "uploaded a file with this `SHA-256`", matchHash(termUpload)},
	{"outcome", "with this handoff `outcome`: none, committed or aborted", matchChoice(map[string][]condition{
		HandoffNone:      {excludeTerm(termHandoff, HandoffCommitted), excludeTerm(termHandoff, HandoffAborted)},
		HandoffCommitted: {requireTerm(termHandoff, HandoffCommitted)},
		HandoffAborted:   {requireTerm(termHandoff, HandoffAborted), excludeTerm(termHandoff, HandoffCommitted)},
	})},
	{"tier", "last served by this `tier`: cheap or full", matchPresence(termTier, string(protocol.Full), string(protocol.Full), string(protocol.Cheap))},
	{"login", "with this login `result`: accepted or none", matchPresence(termLoggedIn, "", "accepted", "none")},
	{"state", "in this `state`: open or closed", matchPresence(termClosed, "", "closed", "open")},
	{"has-commands", "with at least one command (`yes|no`)", matchPresence(termHasCommands, "", "yes", "no")},
	{"typed", "typed key by key, as by a person (`yes|no`)", matchPresence(termTyped, "", "yes", "no")},
	{"campaign", "of the campaign with this `key`", matchCampaign},
	{visitField, "of the same visit as the session with this `ID`", matchVisit},
	{"hassh", "with this SSH client `fingerprint`", matchFingerprint(termHASSH)},
	{"ja4", "with this TLS client `fingerprint`", matchFingerprint(termJA4)},
	{"url", "named or requested this `URL`", matchValue(termURL)},
	{"rule", "escalated, tagged or limited by the rule with this `name`", matchValue(termRule)},
	{"persona", "served by the persona with this `name`", matchValue(termPersona)},
	{"asn", "from the autonomous system with this `number`", matchLocation(geography.ParseASN, getASN)},
	{"country", "from the country with this `code`", matchLocation(geography.ParseCountry, getCountry)},
	{"command-regex", "sent a command that matches this RE2 `pattern`, in any letter case", matchCommandPattern},
	{"user-regex", "tried a user name that matches this `pattern`", matchPattern(termUser)},
	{"password-regex", "tried a password or public key that matches this `pattern`", matchPattern(termPassword)},
	{"url-regex", "named or requested a URL that matches this `pattern`", matchPattern(termURL)},
	{"rule-regex", "matched a rule whose name matches this `pattern`", matchPattern(termRule)},
}

// exactCriteria names those in whose values white space counts, and ‹\n› is an escape.
var exactCriteria = []string{"user", "password", "command", "whole-command", "rule", "command-regex", "user-regex", "password-regex", "url-regex", "rule-regex", ExclusionName}

// ParseFilter returns the filter for values, whose keys are names of Criteria.
// It ignores other keys.
func ParseFilter(values url.Values) (Filter, error) {
	filter := Filter{criteria: url.Values{}}
	for _, criterion := range Criteria {
		for _, value := range values[criterion.Name] {
			filter.criteria.Add(criterion.Name, value)
			if !slices.Contains(exactCriteria, criterion.Name) {
				value = strings.TrimSpace(value)
			}
			if err := criterion.apply(&filter, value); err != nil {
				return Filter{}, fmt.Errorf("%s %.80q: %w", criterion.Name, value, err)
			}
		}
	}
	if filter.endID != (record.SessionID{}) && filter.startID.Compare(filter.endID) > 0 {
		return Filter{}, fmt.Errorf("until %.80q: expected a time after the start of the range, %.80q", values.Get("until"), values.Get("since"))
	}
	return filter, nil
}

func (f *Filter) addTerm(required term) {
	f.conditions = append(f.conditions, condition{first: required, last: required})
}

// IsEmpty reports whether the filter has no criteria.
func (f Filter) IsEmpty() bool {
	return len(f.conditions)+len(f.selectors) == 0 && len(f.commands)+len(f.wholeCommands) == 0 && f.startID == record.SessionID{} && f.endID == record.SessionID{}
}

func parseTimeBound(value string, bound *record.SessionID) error {
	parsed, err := ParseTime(value)
	*bound = findBoundID(parsed)
	return err
}

// findBoundID never returns the zero identifier, which would mean that there is no bound.
func findBoundID(bound time.Time) record.SessionID {
	return record.GetFirstSessionID(time.UnixMilli(max(bound.UnixMilli(), 1)))
}

// UsesUploads reports whether the filter needs the hashes of uploads.
func (f Filter) UsesUploads() bool { return f.usesUploads }

// ParseTime accepts a date, a time in UTC or with a zone, or an age.
func ParseTime(value string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02 15:04", time.DateOnly} {
		if parsed, err := time.Parse(layout, value); err == nil {
			return parsed, nil
		}
	}
	if parsed, isAge := ParseAge(value); isAge {
		return parsed, nil
	}
	return time.Time{}, errors.New("expected a time such as 2027-01-08 or 2027-01-08T09:30:00Z, or an age such as 90m or 7d")
}

// ParseAge returns the time that has the age value, such as 90m or 7d.
func ParseAge(value string) (_ time.Time, isAge bool) {
	if age, err := time.ParseDuration(value); err == nil && age >= 0 {
		return time.Now().Add(-age), true
	}
	if dayCount, err := strconv.ParseUint(strings.TrimSuffix(value, "d"), 10, 16); err == nil && strings.HasSuffix(value, "d") {
		return time.Now().UTC().AddDate(0, 0, -int(dayCount)), true
	}
	return time.Time{}, false
}

func matchText(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		f.conditions = append(f.conditions, requireTerm(kind, strings.ToLower(value)))
		return nil
	}
}

func matchProtocol(f *Filter, value string) error {
	f.protocols = append(f.protocols, strings.ToLower(value))
	return matchText(termProtocol)(f, value)
}

func matchChoice(choices map[string][]condition) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		value = strings.ToLower(value)
		if choices[value] == nil {
			return fmt.Errorf("expected one of %s", strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
		}
		f.conditions = append(f.conditions, choices[value]...)
		return nil
	}
}

func matchPresence(kind termKind, value, presentChoice, absentChoice string) func(*Filter, string) error {
	return matchChoice(map[string][]condition{presentChoice: {requireTerm(kind, value)}, absentChoice: {excludeTerm(kind, value)}})
}

func matchAddress(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		if address, err := netip.ParseAddr(value); err == nil {
			value = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()).String()
		}
		prefix, err := netip.ParsePrefix(value)
		if err != nil {
			return errors.New("expected an IP address or a CIDR prefix, without a port")
		}
		address, byteCount := prefix.Masked().Addr().AsSlice(), max((prefix.Bits()+7)/8, 1)
		first := newPrefixTerm(kind, address, byteCount)
		address[byteCount-1] |= byte(1<<(8*byteCount-prefix.Bits()) - 1)
		f.conditions = append(f.conditions, condition{first: first, last: newPrefixTerm(kind, address, byteCount)})
		return nil
	}
}

func matchPort(f *Filter, value string) error {
	port, err := strconv.ParseUint(value, 10, 16)
	if err != nil {
		return errors.New("expected a number from 0 to 65535")
	}
	return matchText(termPort)(f, strconv.FormatUint(port, 10))
}

func matchHash(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		digest, err := hex.DecodeString(value)
		if err != nil || len(digest) != sha256.Size {
			return errors.New("expected 64 hexadecimal digits")
		}
		f.addTerm(newFileTerm(kind, value))
		f.usesUploads, f.fileHashes = true, append(f.fileHashes, fileHash(digest))
		return nil
	}
}

func matchCommand(f *Filter, value string) error {
	if value != "" {
		f.commands = append(f.commands, normalizeCommand(sanitize.Unescape(value)))
	}
	return nil
}

func matchWholeCommand(f *Filter, value string) error {
	f.wholeCommands = append(f.wholeCommands, normalizeCommand(sanitize.Unescape(value)))
	return nil
}

var termQuery = defineLookup("term", func(t *transaction, required term) bool {
	return t.scanRow(`SELECT 1 FROM blocks CROSS JOIN postings USING (block) WHERE term = ? LIMIT 1`, []any{[]byte(required)}, new(int))
})

// CheckProtocols returns an error if filter names a protocol that is neither in Protocols nor in an index.
func (c *Catalog) CheckProtocols(ctx context.Context, filter Filter) error {
	for _, name := range filter.protocols {
		if slices.ContainsFunc(c.Protocols, func(known string) bool { return strings.ToLower(known) == name }) {
			continue
		}
		q := c.startInquiry(ctx)
		// An incomplete index may have the protocol, and the search itself reports that.
		if updateQuery.ask(q, true); !slices.Contains(termQuery.ask(q, newTerm(termProtocol, name)), true) && len(q.gaps) == 0 {
			q.addError(fmt.Errorf("protocol %.80q: expected one of %s", name, strings.Join(c.Protocols, ", ")))
			return q.finish()
		}
	}
	return nil
}

// RequireFiles returns a filter that also requires an uploaded or written file.
func (f Filter) RequireFiles() Filter {
	f.conditions = append(slices.Clone(f.conditions), condition{first: newFileTerm(termFile, ""), last: newFileTerm(termFile, strings.Repeat("ff", sha256.Size))})
	f.usesUploads, f.requiresFiles = true, true
	return f
}
