package export

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	// maxIndicatorCount and maxPatternBytes bound the memory of a Bundle.
	maxIndicatorCount = 250_000
	maxPatternBytes   = 512 << 20
	// maxSessionURLCount bounds a generation of Bundle.sessionURLs.
	maxSessionURLCount = 250_000
	// maxSightingCount is the limit of STIX 2.1 on a sighting's count.
	maxSightingCount = 999_999_999
	// indicatorCreationTime is constant, because all versions of a STIX object must have
	// the same one, and the first sighting depends on the filters and the retention.
	indicatorCreationTime = "1970-01-01T00:00:00.000000Z"
)

var (
	// stixNamespace makes identifiers deterministic, so that importing an
	// export twice creates no duplicates.
	stixNamespace = uuid.MustParse("6d1c0b0e-5f3a-4c57-9a41-d3c0f5911ce0")
	// literalEscaper keeps a value from ending the string literal of a STIX pattern.
	literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)
)

// Bundle collects STIX 2.1 indicators: attackers' addresses, the URLs in their
// commands and sinkholed requests, and the hashes of their files. Its zero value is empty.
type Bundle struct {
	byPattern    map[string]*indicator
	patternBytes int
	// sessionURLs has two generations of the URLs that have been counted for a session.
	sessionURLs [2]map[sessionURL]bool
}

type sessionURL struct {
	session record.SessionID
	url     *indicator
}

type indicator struct {
	name                string
	firstTime, lastTime time.Time
	count               int
}

// AddItem adds the indicators in item.
func (b *Bundle) AddItem(item index.FeedItem) error {
	if details, ok := item.Event.(event.Connect); ok {
		address, objectType := details.Source.Addr().WithZone(""), "ipv6-addr"
		if address.Is4() {
			objectType = "ipv4-addr"
		}
		b.addSighting(item.Time, "Source address", objectType+":value", address.String()).count++
	}
	for _, url := range item.FindURLs() {
		b.countURL(item.SessionID, b.addSighting(item.Time, "Requested URL", "url:value", url))
	}
	if item.File != nil && !item.File.Partial {
		b.addSighting(item.Time, "Uploaded file", "file:hashes.'SHA-256'", item.File.SHA256).count++
	}
	if len(b.byPattern) > maxIndicatorCount || b.patternBytes > maxPatternBytes {
		return fmt.Errorf("the bundle exceeds %d indicators or %d MiB; select fewer sessions", maxIndicatorCount, maxPatternBytes>>20)
	}
	return nil
}

// countURL counts url once for a session, in which one download names it in a command, in programs and in a request.
func (b *Bundle) countURL(id record.SessionID, url *indicator) {
	key := sessionURL{session: id, url: url}
	if id == (record.SessionID{}) || !b.sessionURLs[0][key] && !b.sessionURLs[1][key] {
		url.count++
	}
	if b.sessionURLs[0] == nil || len(b.sessionURLs[0]) >= maxSessionURLCount {
		b.sessionURLs = [2]map[sessionURL]bool{{}, b.sessionURLs[0]}
	}
	b.sessionURLs[0][key] = true
}

// addSighting leaves the count to its caller.
func (b *Bundle) addSighting(sightingTime time.Time, label, objectPath, value string) *indicator {
	if b.byPattern == nil {
		b.byPattern = make(map[string]*indicator)
	}
	pattern := fmt.Sprintf("[%s = '%s']", objectPath, literalEscaper.Replace(value))
	current := b.byPattern[pattern]
	switch {
	case current == nil:
		current = &indicator{name: label + " " + value, firstTime: sightingTime, lastTime: sightingTime}
		b.byPattern[pattern] = current
		b.patternBytes += len(pattern)
	case sightingTime.Before(current.firstTime):
		current.firstTime = sightingTime
	case sightingTime.After(current.lastTime):
		current.lastTime = sightingTime
	}
	return current
}

func newSTIXID(objectType, key string) string {
	return objectType + "--" + uuid.NewSHA1(stixNamespace, []byte(objectType+key)).String()
}

// WriteJSON writes the bundle, with an indicator and a sighting for each value.
func (b *Bundle) WriteJSON(output io.Writer) error {
	var objects []jsonObject
	// An indicator's valid_from moves either way with the filters, so only exportTime orders its versions.
	exportTime := time.Now().UTC().Format(timestampLayout)
	for _, pattern := range slices.Sorted(maps.Keys(b.byPattern)) {
		current := b.byPattern[pattern]
		first, last := current.firstTime.UTC().Format(timestampLayout), current.lastTime.UTC().Format(timestampLayout)
		// A sighting that starts at another time is another object, and replaces no earlier export's.
		indicatorID := newSTIXID("indicator", pattern)
		sightingID := newSTIXID("sighting", indicatorID+first)
		// Of two versions of a sighting, the one with more events is the newer, also if both end at lastTime.
		sightingVersion := current.lastTime.Add(time.Duration(current.count-1) * time.Microsecond).UTC().Format(timestampLayout)
		objects = append(objects, jsonObject{
			"type": "indicator", "spec_version": "2.1", "id": indicatorID, "created": indicatorCreationTime, "modified": exportTime, "name": current.name,
			"description": "Observed in a honeynet session.", "indicator_types": []string{"anomalous-activity"},
			"pattern": pattern, "pattern_type": "stix", "valid_from": first,
		}, jsonObject{
			"type": "sighting", "spec_version": "2.1", "id": sightingID, "created": first, "modified": sightingVersion,
			"sighting_of_ref": indicatorID, "first_seen": first, "last_seen": last, "count": min(current.count, maxSightingCount),
		})
	}
	return sanitize.WriteJSON(output, struct {
		Type    string       `json:"type"`
		ID      string       `json:"id"`
		Objects []jsonObject `json:"objects,omitempty"`
	}{Type: "bundle", ID: "bundle--" + uuid.NewString(), Objects: objects})
}
