package rules

import (
	"slices"
	"strings"
)

// suppliedTextLimit bounds the giveaway matches that a Filter remembers, and
// suppliedLengthLimit the length of each.
const suppliedTextLimit, suppliedLengthLimit = 64, 256

// Filter finds giveaways in the replies of one session. Text that the attacker
// supplied, as in `echo cowrie`, is not a giveaway. The zero value is usable.
type Filter struct{ supplied map[string]bool }

// ObserveCommand exempts the text in command that matches a giveaway rule of set.
func (f *Filter) ObserveCommand(set *Set, command string) {
	for _, r := range set.file.Giveaway {
		for _, match := range r.expression.FindAllString(command, suppliedTextLimit) {
			if len(f.supplied) == suppliedTextLimit || len(match) > suppliedLengthLimit {
				continue
			}
			if f.supplied == nil {
				f.supplied = map[string]bool{}
			}
			f.supplied[strings.Clone(match)] = true
		}
	}
}

// FindGiveaway returns the name of the first giveaway rule of set that text
// matches, or the empty string.
func (f *Filter) FindGiveaway(set *Set, text []byte) string {
	for _, r := range set.file.Giveaway {
		if f.matchRule(r, text) {
			return r.Name
		}
	}
	return ""
}

// FindTrigger returns the first escalating giveaway rule of set that matches the
// text of a reply, or nil. It calls getText only if set has such a rule.
func (f *Filter) FindTrigger(set *Set, getText func() []byte) *Trigger {
	var text []byte
	for _, r := range set.file.Giveaway {
		if !r.Escalate {
			continue
		}
		if text == nil {
			text = getText()
		}
		if f.matchRule(r, text) {
			return set.newTrigger(r)
		}
	}
	return nil
}

func (f *Filter) matchRule(r rule, text []byte) bool {
	return slices.ContainsFunc(r.expression.FindAll(text, -1), func(match []byte) bool { return !f.supplied[string(match)] })
}
