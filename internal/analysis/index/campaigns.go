package index

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
)

// maxDetailCount bounds the sources and the payloads that a Campaign lists.
const maxDetailCount = 5

// Campaign describes the selected sessions that have the same protocol and the same set of command templates.
type Campaign struct {
	Key      string `json:"campaign"`
	Protocol string `json:"protocol"`
	Occurrence
	// OpenCount is the number of sessions that are still open. Their next command can move them to another campaign.
	OpenCount   int `json:"open_count"`
	SourceCount int `json:"source_count"`
	// Sources and Payloads hold those of the most sessions.
	Sources      []RankedValue `json:"sources"`
	PayloadCount int           `json:"payload_count"`
	Payloads     []PayloadUse  `json:"payloads"`
	// Commands holds the templates, in the order of the example.
	Commands []string `json:"commands"`
}

// PayloadUse is a file of a campaign.
type PayloadUse struct {
	Content
	SessionCount int `json:"session_count"`
}

// campaignTally can be merged with that of another index.
type campaignTally struct {
	key                     campaignKey
	sessionCount, openCount int
	first, last             record.SessionID
	lastNumber              int64
}

func (c *campaignTally) addEntry(current entry, number int64) {
	if c.sessionCount++; c.sessionCount == 1 || current.id.Compare(c.first) < 0 {
		c.first = current.id
	}
	if current.id.Compare(c.last) > 0 {
		c.last, c.lastNumber = current.id, number
	}
	if current.endTime == 0 {
		c.openCount++
	}
}

func (c *campaignTally) getOccurrence() Occurrence {
	return Occurrence{SessionCount: c.sessionCount, FirstTime: c.first.GetStartTime().UTC(), LastTime: c.last.GetStartTime().UTC(), Example: c.last}
}

// ListCampaigns returns those of the sessions that filter selects, and their number without listing.Limit.
func (x *Index) ListCampaigns(ctx context.Context, filter Filter, listing Listing) (campaigns []Campaign, totalCount int, err error) {
	filter = filter.withTerm(newTerm(termHasCommands, ""))
	err = x.runRead(ctx, func(t *transaction) {
		tallies := t.tallyCampaigns(filter, listing.NewSince)
		totalCount = len(tallies)
		sortCampaigns(tallies, listing)
		campaigns = t.describeCampaigns(filter, applyLimit(tallies, listing.Limit))
	})
	return campaigns, totalCount, err
}

// tallyCampaigns omits the campaigns that have any session before newSince, whether or not filter selects that.
func (t *transaction) tallyCampaigns(filter Filter, newSince time.Time) []*campaignTally {
	tallies, earlier := map[campaignKey]*campaignTally{}, Filter{}.withTerm(newTerm(termHasCommands, ""))
	if !newSince.IsZero() {
		earlier.endID = findBoundID(newSince)
		filter.startID = slices.MaxFunc([]record.SessionID{filter.startID, earlier.endID}, record.SessionID.Compare)
	}
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) {
		t.scanEntries(current.block, selected, func(offset uint16, session entry) {
			tally := tallies[session.campaign]
			if tally == nil {
				tally = &campaignTally{key: session.campaign}
				tallies[session.campaign] = tally
			}
			tally.addEntry(session, current.block*blockSize+int64(offset))
		})
	})
	if !newSince.IsZero() && len(tallies) > 0 {
		t.visitBlocks(earlier, func(_ *matcher, current blockRange, selected *memberSet) {
			t.scanEntries(current.block, selected, func(_ uint16, session entry) { delete(tallies, session.campaign) })
		})
	}
	return slices.Collect(maps.Values(tallies))
}

// sortCampaigns puts those last that have only open sessions, since most are known scripts that have not finished.
func sortCampaigns(tallies []*campaignTally, listing Listing) {
	getRank := func(tally *campaignTally) int { return tally.openCount / tally.sessionCount }
	slices.SortFunc(tallies, func(a, b *campaignTally) int {
		return cmp.Or(getRank(a)-getRank(b), listing.compareCounts(a.sessionCount, b.sessionCount), b.first.Compare(a.first))
	})
}

func (t *transaction) describeCampaigns(filter Filter, tallies []*campaignTally) []Campaign {
	type details struct {
		// sources has an element for each session.
		sources  [][16]byte
		payloads map[fieldValue]int
	}
	detailsByKey, startID := make(map[campaignKey]*details, len(tallies)), record.SessionID{0xff}
	for _, tally := range tallies {
		detailsByKey[tally.key] = &details{sources: make([][16]byte, 0, tally.sessionCount), payloads: map[fieldValue]int{}}
		startID = slices.MinFunc([]record.SessionID{startID, tally.first}, record.SessionID.Compare)
	}
	filter.startID = startID
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) {
		var detailsByOffset [blockSize]*details
		var listed memberSet
		t.scanEntries(current.block, selected, func(offset uint16, session entry) {
			if found := detailsByKey[session.campaign]; found != nil {
				found.sources = append(found.sources, session.source)
				detailsByOffset[offset] = found
				listed.addOffset(offset)
			}
		})
		t.scanFileUses(current.block, &listed, func(hash [32]byte, offset uint16) { detailsByOffset[offset].payloads[formatHash(hash)]++ })
	})
	campaigns, numbers := make([]Campaign, 0, len(tallies)), make([]int64, 0, len(tallies))
	for _, tally := range tallies {
		found := detailsByKey[tally.key]
		campaign := Campaign{
			Key: tally.key.String(), Occurrence: tally.getOccurrence(), OpenCount: tally.openCount,
			PayloadCount: len(found.payloads), Payloads: []PayloadUse{},
		}
		campaign.Sources, campaign.SourceCount = rankSources(found.sources)
		for _, ranked := range mergeCounts(nil, found.payloads, maxDetailCount) {
			campaign.Payloads = append(campaign.Payloads, PayloadUse{Content: t.findContent(ranked.Value), SessionCount: ranked.SessionCount})
		}
		campaigns, numbers = append(campaigns, campaign), append(numbers, tally.lastNumber)
	}
	t.loadTemplates(campaigns, numbers)
	return campaigns
}

func rankSources(sources [][16]byte) (ranked []RankedValue, distinctCount int) {
	counts := make(map[[16]byte]int, len(sources)/2)
	for _, source := range sources {
		counts[source]++
	}
	type countedSource struct {
		source [16]byte
		count  int
	}
	var largest []countedSource
	for source, count := range counts {
		largest = insertLimited(largest, countedSource{source, count}, maxDetailCount, func(a, b countedSource) int {
			return cmp.Or(b.count-a.count, bytes.Compare(a.source[:], b.source[:]))
		})
	}
	for _, current := range largest {
		ranked = append(ranked, RankedValue{Value: decodeSource(current.source).String(), SessionCount: current.count})
	}
	return ranked, len(counts)
}
