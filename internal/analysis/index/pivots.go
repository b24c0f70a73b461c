package index

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"decoysplice/internal/analysis/geography"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/postgres"
)

const (
	// minKeystrokeCount is the number of single keys from which a session counts as typed.
	minKeystrokeCount = 3
	// maxPivotCount bounds the rules and the URLs that a session lists. All are searchable.
	maxPivotCount = 8
	// maxURLCount bounds the URLs of one activity that are searchable.
	maxURLCount        = 64
	maxFingerprintSize = 64
)

// ErrNoGeography reports a use of ASNs or countries without an MMDB file.
var ErrNoGeography = errors.New("ASNs and countries need an MMDB file: put it beside the deployment file, or pass --mmdb")

// Pivot is a value of a session, which the criterion Field takes.
type Pivot struct {
	Field string `json:"field"`
	Value string `json:"value"`
	// Label is the organization of an ASN.
	Label string `json:"label,omitempty"`
}

// ListPivots returns the values by which related sessions can be found.
func (c *Catalog) ListPivots(ctx context.Context, id record.SessionID) ([]Pivot, error) {
	q := c.startInquiry(ctx)
	if pivots := slices.Concat(pivotsQuery.ask(q, id)...); len(pivots) > 0 {
		return pivots, nil
	}
	return []Pivot{}, q.finish()
}

var pivotsQuery = defineLookup("pivots", func(t *transaction, id record.SessionID) []Pivot {
	state, _ := t.findSession(id)
	if state.HighestSequence == 0 {
		return nil
	}
	pivots := []Pivot{{Field: "visit", Value: id.String()}, {Field: "campaign", Value: state.Campaign}, {Field: "hassh", Value: state.HASSH}, {Field: "ja4", Value: state.JA4}}
	if database, _ := t.index.loadGeography(); database != nil { // A filter on a location reports a damaged file.
		location := database.Locate(state.Source.Addr())
		pivots = append(pivots, Pivot{Field: "asn", Value: location.ASN, Label: location.Organization}, Pivot{Field: "country", Value: location.Country})
	}
	for _, name := range state.Rules {
		pivots = append(pivots, Pivot{Field: "rule", Value: name})
	}
	for _, url := range state.URLs {
		pivots = append(pivots, Pivot{Field: "url", Value: url})
	}
	return slices.DeleteFunc(pivots, func(pivot Pivot) bool { return pivot.Value == "" })
})

// addPivot keeps the lowest values, which do not depend on the order of arrival.
func addPivot(values *[]string, added string) {
	if index, isKnown := slices.BinarySearch(*values, added); !isKnown && len(added) <= maxSummaryTextSize {
		*values = slices.Insert(*values, index, added)[:min(len(*values)+1, maxPivotCount)]
	}
}

// applyPivots returns the terms that the session gains from activity. It passes their texts to saveText.
func (s *sessionState) applyPivots(activity Activity, saveText func(string)) (terms []term) {
	addTerm := func(kind termKind, value string) {
		if value != "" {
			terms = append(terms, newTerm(kind, value))
			saveText(value)
		}
	}
	switch details := activity.Event.(type) {
	case event.Connect:
		addTerm(termPersona, details.Persona)
	case event.Client:
		// Releases up to 5e986ed4 did not set HasClientNames, so a fingerprint also needs the proxy's form.
		if hassh := details.GetProxyProperty("hassh"); details.Properties["user"] == "" && s.Protocol != postgres.Name && len(hassh) <= maxFingerprintSize {
			s.HASSH = max(s.HASSH, hassh)
			addTerm(termHASSH, hassh)
		}
		if ja4 := details.GetProxyProperty("ja4"); len(details.Properties) == 1 && len(ja4) <= maxFingerprintSize {
			s.JA4 = max(s.JA4, ja4)
			addTerm(termJA4, ja4)
		}
	case event.HandoffBegin:
		addPivot(&s.Rules, details.Rule)
		addTerm(termRule, details.Rule)
	case event.RuleMatch:
		addPivot(&s.Rules, details.Rule)
		addTerm(termRule, details.Rule)
	}
	for _, url := range applyLimit(activity.FindURLs(), maxURLCount) {
		addPivot(&s.URLs, url)
		addTerm(termURL, url)
	}
	return terms
}

// matchValue selects the sessions with exactly that text, or with its digest as a ranking shows it.
func matchValue(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		text := sanitize.Unescape(value)
		required := newTerm(kind, text)
		if digest, isDigest := parseDigest(value); isDigest {
			required = term(string(rune(kind)) + string(digest[:sha256.Size]))
		}
		if f.addTerm(required); kind == termRule {
			f.ruleTests = append(f.ruleTests, func(name string) bool { return newTerm(kind, name) == required })
		}
		return nil
	}
}

func matchFingerprint(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error { return matchValue(kind)(f, strings.ToLower(value)) }
}

// HasRuleCriteria reports whether the filter names rules.
func (f Filter) HasRuleCriteria() bool { return len(f.ruleTests) > 0 }

// AcceptsRule reports whether name meets one of the filter's criteria on rules, or it has none.
func (f Filter) AcceptsRule(name string) bool {
	return !f.HasRuleCriteria() || slices.ContainsFunc(f.ruleTests, func(isAccepted func(string) bool) bool { return isAccepted(name) })
}

func (x *Index) loadGeography() (*geography.Database, error) {
	x.geographyMutex.Lock()
	defer x.geographyMutex.Unlock()
	if x.geography == nil && x.ListGeographyPaths != nil {
		if paths := x.ListGeographyPaths(); len(paths) > 0 {
			var err error
			if x.geography, err = geography.Open(paths); err != nil {
				return nil, err
			}
		}
	}
	if x.geography == nil {
		return nil, ErrNoGeography
	}
	return x.geography, nil
}

// locateSource is not stored in the index, so that a newer file needs no rebuild.
func (t *transaction) locateSource(source [16]byte) geography.Location {
	if t.geography == nil && t.err == nil {
		t.geography, t.err = t.index.loadGeography()
	}
	if t.geography == nil {
		return geography.Location{}
	}
	return t.geography.Locate(decodeSource(source))
}

func getASN(location geography.Location) Pivot {
	return Pivot{Value: location.ASN, Label: location.Organization}
}

func getCountry(location geography.Location) Pivot { return Pivot{Value: location.Country} }

func matchLocation(parseValue func(string) (string, error), getValue func(geography.Location) Pivot) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		expected, err := parseValue(value)
		f.addSelector(func(t *transaction, block int64, candidates *memberSet) (members memberSet) {
			t.scanEntries(block, candidates, func(offset uint16, session entry) {
				if getValue(t.locateSource(session.source)).Value == expected {
					members.addOffset(offset)
				}
			})
			return members
		})
		f.selectors[len(f.selectors)-1].isFixed = true
		return err
	}
}

func scanLocationField(getValue func(geography.Location) Pivot) fieldScanner {
	return func(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
		counts := map[Pivot]int{}
		for source, count := range m.transaction.countSources(block, selected) {
			counts[getValue(m.transaction.locateSource(source))] += count
		}
		for value, count := range counts {
			if value.Value != "" {
				addCount(fieldValue{text: value.Value}, count)
				m.transaction.labels[value.Value] = value.Label
			}
		}
	}
}
