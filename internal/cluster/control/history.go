package control

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"maps"
	"slices"
	"time"
)

// Controllers that start on backups keep their Lineage. If an operator makes a change before
// the nodes return, it gets a higher version than the changes that the backups lack. So the
// settings list the revisions that they include, and one that is not listed has been lost.

// maxHistorySize bounds the revisions of a History plus their drain entries.
const maxHistorySize = 256

// History lists the latest revisions that the settings include. It is never modified.
type History struct {
	// StartVersion precedes Revisions. The versions up to it count as included.
	StartVersion int64 `json:"start_version,omitempty"`
	// Revisions is ordered by version, and ends with that of the settings.
	Revisions []Revision `json:"revisions,omitempty"`
}

// Revision describes one version of the settings.
type Revision struct {
	Version int64 `json:"version"`
	// Lineage holds only this change, and a random ID for it.
	Lineage
}

// AddRevision records that author has made s from previous by change.
func (s *Settings) AddRevision(previous Settings, change Change, author *x509.Certificate) {
	parts := Lineage{ID: rand.Text(), HasInventory: change.Inventory != nil, HasRules: change.Rules != nil, Drain: change.Drain}
	s.Lineage = s.Lineage.addAuthor(author)
	s.History = previous.getHistory().addRevisions(Revision{Version: s.Version, Lineage: parts.addAuthor(author)})
}

// getHistory also covers settings that have no revision yet.
func (s Settings) getHistory() History {
	if len(s.History.Revisions) == 0 {
		return History{StartVersion: s.Version}
	}
	return s.History
}

// GetLastID returns the ID of the last revision, or "".
func (h History) GetLastID() string {
	if len(h.Revisions) == 0 {
		return ""
	}
	return h.Revisions[len(h.Revisions)-1].ID
}

func (h History) includesRevision(id string, version int64) bool {
	return version <= h.StartVersion || h.listsRevision(id, version)
}

func (h History) listsRevision(id string, version int64) bool {
	return slices.ContainsFunc(h.Revisions, func(other Revision) bool { return other.ID == id && other.Version == version })
}

func (h History) addRevisions(added ...Revision) History {
	h.Revisions = slices.Concat(h.Revisions, added)
	slices.SortStableFunc(h.Revisions, func(a, b Revision) int { return cmp.Compare(a.Version, b.Version) })
	size := 0
	for index, revision := range slices.Backward(h.Revisions) {
		if size >= maxHistorySize {
			return History{StartVersion: max(h.StartVersion, revision.Version), Revisions: h.Revisions[index+1:]}
		}
		size += 1 + len(revision.Drain)
	}
	return h
}

// inheritRevisions returns h with the revisions of ancestor, the history of a restored lineage.
// They keep only their IDs and versions, since they are not changes of the lineage of h.
func (h History) inheritRevisions(ancestor History) History {
	inherited := ancestor.listRevisionsOutside(h)
	for index, revision := range inherited {
		inherited[index].Lineage = Lineage{ID: revision.ID}
	}
	h.StartVersion = max(h.StartVersion, ancestor.StartVersion)
	return h.addRevisions(inherited...)
}

// listRevisionsOutside returns those of h that other does not include.
func (h History) listRevisionsOutside(other History) []Revision {
	return slices.DeleteFunc(slices.Clone(h.Revisions), func(own Revision) bool { return other.includesRevision(own.ID, own.Version) })
}

// addRevisions returns l with the changes of revisions.
func (l Lineage) addRevisions(revisions []Revision) Lineage {
	if len(revisions) == 0 {
		return l
	}
	l.Drain, l.Authors = maps.Collect(maps.All(l.Drain)), maps.Collect(maps.All(l.Authors))
	for _, revision := range revisions {
		l.HasInventory, l.HasRules = l.HasInventory || revision.HasInventory, l.HasRules || revision.HasRules
		maps.Copy(l.Drain, revision.Drain)
		for name, notBefore := range revision.Authors {
			l.Authors[name] = slices.MinFunc([]time.Time{notBefore, cmp.Or(l.Authors[name], notBefore)}, time.Time.Compare)
		}
	}
	return l
}
