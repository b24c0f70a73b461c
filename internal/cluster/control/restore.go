package control

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// Controllers that have lost their disks get the settings back from the nodes' caches.
// A node can return at any time, also after an operator's change, so the settings record
// which parts an operator has set since the loss. The other parts, and those that were
// set again later, come from the newest copy. Controllers sign what they distribute, so a node
// cannot forge a copy.

// Lineage describes the settings since controllers last started without data. It is
// zero if an earlier release started them.
type Lineage struct {
	// ID is random.
	ID string `json:"id,omitempty"`
	// RestoredVersion is the newest version of another lineage that has been restored.
	RestoredVersion int64 `json:"restored_version,omitempty"`
	// AncestorIDs holds the sorted IDs of the lineages that have been restored, and of their ancestors.
	AncestorIDs []string `json:"ancestor_ids,omitempty"`
	// The remaining fields accumulate the changes of this lineage.
	HasInventory bool            `json:"has_inventory,omitempty"`
	HasRules     bool            `json:"has_rules,omitempty"`
	Drain        map[string]bool `json:"drain,omitempty"`
	// Authors holds, by name, the NotBefore of the oldest certificate that has made one.
	Authors map[string]time.Time `json:"authors,omitempty"`
}

// addAuthor returns l with a change by certificate.
func (l Lineage) addAuthor(certificate *x509.Certificate) Lineage {
	name := certificate.Subject.CommonName
	if oldest, ok := l.Authors[name]; l.ID != "" && (!ok || certificate.NotBefore.Before(oldest)) {
		l.Authors = maps.Collect(maps.All(l.Authors))
		l.Authors[name] = certificate.NotBefore
	}
	return l
}

func (l Lineage) hasRevokedAuthor(revocations pki.Revocations) bool {
	for name, notBefore := range l.Authors {
		if notBefore.Before(revocations[name]) {
			return true
		}
	}
	return false
}

func (l Lineage) addChange(change Change, deployment *config.Deployment) Lineage {
	if l.ID == "" {
		return l
	}
	l.HasInventory, l.HasRules = l.HasInventory || change.Inventory != nil, l.HasRules || change.Rules != nil
	l.Drain = selectDrains(l.Drain, deployment)
	maps.Copy(l.Drain, change.Drain)
	return l
}

// selectDrains returns the entries of drain whose names are in deployment.
func selectDrains[Value any](drain map[string]Value, deployment *config.Deployment) map[string]Value {
	selected := map[string]Value{}
	for _, name := range listDrainableNames(deployment) {
		if value, ok := drain[name]; ok {
			selected[name] = value
		}
	}
	return selected
}

// SignedSettings is a node's copy of the settings.
type SignedSettings struct {
	Settings  Settings      `json:"settings"`
	Signature pki.Signature `json:"signature"`
}

// SignWith returns a controller's signature of s.
func (s Settings) SignWith(credentials *pki.Credentials) (*pki.Signature, error) {
	encoded, err := json.Marshal(s)
	return credentials.SignMessage(encoded), err
}

// VerifySignature returns nil if a controller has signed the settings.
func (s SignedSettings) VerifySignature(credentials *pki.Credentials) error {
	encoded, err := json.Marshal(s.Settings)
	return errors.Join(err, credentials.VerifyMessage(encoded, s.Signature, pki.RoleController))
}

// Lacks reports whether the given settings hold changes that s has lost.
func (s Settings) Lacks(lineageID, revisionID string, version int64) bool {
	if s.continuesLineage(lineageID) {
		return !s.getHistory().includesRevision(revisionID, version)
	}
	return version > s.Lineage.RestoredVersion && !s.History.listsRevision(revisionID, version)
}

func (s Settings) continuesLineage(id string) bool { return s.Lineage.ID == "" || s.Lineage.ID == id }

// precedesLineage reports whether s is a backup from before the erasure that started other.
// An earlier release recorded no ancestors and no revisions. Its last version, unless that
// is the initial or an inherited one, is compared with the version that other has restored.
func (s Settings) precedesLineage(other Lineage) bool {
	startVersion := s.getHistory().StartVersion
	return slices.Contains(other.AncestorIDs, s.Lineage.ID) || max(1, s.Lineage.RestoredVersion) < startVersion && startVersion <= other.RestoredVersion
}

// RestoreFrom returns the successor of s, whose parsed inventory is current, with the
// changes in lost. It keeps the inventory of s if that of lost lacks most of the controllers.
func (s Settings) RestoreFrom(lost Settings, current *config.Deployment, now time.Time) (Settings, error) {
	deployment, err := lost.ParseInventory(current.Path)
	if err != nil {
		return Settings{}, err
	}
	next, own, isFork := lost, s.Lineage, s.continuesLineage(lost.Lineage.ID) || s.precedesLineage(lost.Lineage)
	ownRevisions := s.getHistory().listRevisionsOutside(lost.getHistory())
	if isFork {
		own = Lineage{}.addRevisions(ownRevisions)
	}
	if own.hasRevokedAuthor(lost.Revocations) {
		slog.Error("discarding all changes since the controllers lost their data, because a revoked certificate made one")
		own, s.Revocations = Lineage{ID: own.ID}, nil
		for index, revision := range ownRevisions {
			ownRevisions[index].Lineage = Lineage{ID: revision.ID} // A node may have it, and must not return it.
		}
	}
	own, next.ChangeTimes = s.ChangeTimes.mergeChanges(own, lost.ChangeTimes)
	next.Version, next.Revocations = max(s.Version+1, lost.Version+1, now.Unix()), s.Revocations.Merge(lost.Revocations)
	restoration := Revision{Version: next.Version, Lineage: Lineage{ID: rand.Text()}}
	if isFork {
		next.Lineage, next.History = lost.Lineage.addRevisions(ownRevisions), lost.getHistory().addRevisions(append(ownRevisions, restoration)...)
	} else {
		next.Lineage, next.History = own, s.getHistory().inheritRevisions(lost.getHistory()).addRevisions(restoration)
		next.Lineage.RestoredVersion = lost.Version
		ancestorIDs := slices.Concat(own.AncestorIDs, lost.Lineage.AncestorIDs, []string{lost.Lineage.ID})
		slices.Sort(ancestorIDs)
		next.Lineage.AncestorIDs = slices.Compact(ancestorIDs)
	}
	if own.HasInventory || validateControllerChange(current, deployment) != nil {
		next.Inventory, next.Files, deployment = s.Inventory, s.Files, current
	}
	if own.HasRules || validateRules("rules", next.Rules, deployment) != nil {
		next.Rules = s.Rules
	}
	drain := selectDrains(own.Drain, deployment)
	err = next.setDrains(lost, drain, deployment)
	if errors.Is(err, errNoActiveProxy) {
		for _, proxy := range deployment.Proxies {
			drain[proxy.Name] = slices.Contains(s.Drained, proxy.Name)
		}
		err = next.setDrains(lost, drain, deployment)
	}
	return next, err
}
