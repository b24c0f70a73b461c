package index

import (
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/cluster/rules/prefilter"
)

// maxPatternSize bounds the time for which a regular expression compiles and runs.
const maxPatternSize = 1024

// A memberFinder returns the sessions of block that meet a criterion. It may ignore those that are not in candidates.
type memberFinder func(block int64, candidates *memberSet) memberSet

// selector is a criterion that no single term decides.
type selector struct {
	bind func(*transaction) memberFinder
	// isFixed is true if a session's start decides the result.
	isFixed bool
}

func (f *Filter) addSelector(findMembers func(t *transaction, block int64, candidates *memberSet) memberSet) {
	f.selectors = append(f.selectors, selector{bind: func(t *transaction) memberFinder {
		return func(block int64, candidates *memberSet) memberSet { return findMembers(t, block, candidates) }
	}})
}

// withTerm returns a filter that also requires a term, and shares no changes with f.
func (f Filter) withTerm(required term) Filter {
	f.conditions = append(slices.Clone(f.conditions), condition{first: required, last: required})
	return f
}

// matchExclusion takes NAME=VALUE, in which NAME is that of another criterion.
func matchExclusion(f *Filter, pair string) error {
	name, value, _ := strings.Cut(pair, "=")
	name = strings.TrimSpace(name)
	isNamed := func(criterion Criterion) bool { return criterion.Name == name }
	if !slices.ContainsFunc(Criteria, isNamed) || slices.Contains([]string{"since", "until", ExclusionName}, name) {
		return errors.New("expected FILTER=VALUE, such as source=192.0.2.0/24, with any filter but since, until and exclude")
	}
	excluded, err := ParseFilter(url.Values{name: {value}})
	if err == nil && excluded.IsEmpty() {
		err = errors.New("expected a value after =")
	}
	f.usesUploads, f.sessionPrefixes = f.usesUploads || excluded.usesUploads, append(f.sessionPrefixes, excluded.sessionPrefixes...)
	f.protocols = append(f.protocols, excluded.protocols...)
	f.selectors = append(f.selectors, selector{isFixed: !excluded.needsSelection(), bind: func(t *transaction) memberFinder {
		m := newMatcher(t, excluded)
		return func(block int64, candidates *memberSet) memberSet {
			remaining, members := *candidates, m.findCandidates(block)
			remaining.intersectMembers(&members, true)
			return remaining
		}
	}})
	return err
}

func compilePattern(flags, pattern string) (*prefilter.Regexp, error) {
	if len(pattern) > maxPatternSize {
		return nil, fmt.Errorf("expected a pattern of at most %d bytes", maxPatternSize)
	}
	return prefilter.Compile(flags + pattern)
}

// matchPattern selects the sessions with a value of kind that a regular expression matches.
func matchPattern(kind termKind) func(*Filter, string) error {
	return func(f *Filter, pattern string) error {
		expression, err := compilePattern("", pattern)
		if kind == termRule {
			f.ruleTests = append(f.ruleTests, func(name string) bool { return expression.MatchString(name) })
		}
		f.selectors = append(f.selectors, selector{bind: func(t *transaction) memberFinder {
			texts := textTester{transaction: t, isMatch: expression.MatchString, results: map[textDigest]bool{}}
			return func(block int64, candidates *memberSet) (members memberSet) {
				t.scanPostings(block, kind, func(stored, encoded []byte) {
					if candidates.countEncoded(encoded) > 0 && texts.testValue(block, stored) {
						members.addEncoded(encoded)
					}
				})
				return members
			}
		}})
		return err
	}
}

// matchCommandPattern searches the groups of a block in parallel, since a pattern without a literal takes tens of nanoseconds a byte.
func matchCommandPattern(f *Filter, pattern string) error {
	expression, err := compilePattern("(?im)", pattern)
	f.addSelector(func(t *transaction, block int64, candidates *memberSet) (members memberSet) {
		var workers errgroup.Group
		var mutex sync.Mutex
		var encoded []byte
		workers.SetLimit(runtime.GOMAXPROCS(0))
		t.scanRows(`SELECT commands FROM command_groups WHERE block = ?`, []any{block}, []any{&encoded}, func() {
			group := encoded
			workers.Go(func() error {
				var found memberSet
				for command, offsets := range decodeCommandGroup(group) {
					if candidates.countOffsets(offsets) > 0 && expression.MatchString(unsafe.String(unsafe.SliceData(command), len(command))) {
						found.addOffsets(offsets)
					}
				}
				mutex.Lock()
				defer mutex.Unlock()
				for index, word := range found {
					members[index] |= word
				}
				return nil
			})
		})
		t.checkError(workers.Wait())
		return members
	})
	return err
}
