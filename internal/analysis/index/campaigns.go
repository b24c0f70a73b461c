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

// campaignTally describes the sessions of a campaign in some stripes.
type campaignTally struct {
	Key                     campaignKey
	SessionCount, OpenCount int
	First, Last             record.SessionID
}

type campaignTallies map[campaignKey]*campaignTally

func (c campaignTallies) addTally(added campaignTally) {
	tally := c[added.Key]
	if tally == nil {
		c[added.Key] = new(added)
		return
	}
	tally.SessionCount, tally.OpenCount = tally.SessionCount+added.SessionCount, tally.OpenCount+added.OpenCount
	if compareIDs(added.First, tally.First) < 0 {
		tally.First = added.First
	}
	if compareIDs(added.Last, tally.Last) > 0 {
		tally.Last = added.Last
	}
}

func (c *campaignTally) getOccurrence() Occurrence {
	return Occurrence{SessionCount: c.SessionCount, FirstTime: c.First.GetStartTime().UTC(), LastTime: c.Last.GetStartTime().UTC(), Example: c.Last}
}

var campaignsQuery = defineScan("campaigns", func(t *transaction, filter Filter) campaignTallies {
	tallies := campaignTallies{}
	t.visitBlocks(filter.withTerm(newTerm(termHasCommands, "")), func(_ *matcher, current blockRange, selected *memberSet) {
		t.scanEntries(current.block, selected, func(_ uint16, session entry) {
			added := campaignTally{Key: session.campaign, SessionCount: 1, First: session.id, Last: session.id}
			if session.endTime == 0 {
				added.OpenCount = 1
			}
			tallies.addTally(added)
		})
	})
	return tallies
})

// ListCampaigns returns those of the sessions that filter selects, and their number without listing.Limit.
func (c *Catalog) ListCampaigns(ctx context.Context, filter Filter, listing Listing) (campaigns []Campaign, totalCount int, err error) {
	q := c.startSearch(ctx, filter)
	tallies := q.tallyCampaigns(filter, listing.NewSince)
	sortCampaigns(tallies, listing)
	campaigns = q.describeCampaigns(filter, selectPage(tallies, listing))
	return campaigns, len(tallies), q.finish()
}

// tallyCampaigns omits the campaigns that have any session before newSince, whether or not filter selects that.
func (q *inquiry) tallyCampaigns(filter Filter, newSince time.Time) []*campaignTally {
	tallies, earlier := campaignTallies{}, Filter{}
	if !newSince.IsZero() {
		earlier.endID = findBoundID(newSince)
		filter.startID = slices.MaxFunc([]record.SessionID{filter.startID, earlier.endID}, record.SessionID.Compare)
	}
	for _, part := range campaignsQuery.ask(q, filter) {
		for _, tally := range part {
			tallies.addTally(*tally)
		}
	}
	if !newSince.IsZero() && len(tallies) > 0 {
		for _, part := range campaignsQuery.ask(q, earlier) {
			maps.DeleteFunc(tallies, func(key campaignKey, _ *campaignTally) bool { return part[key] != nil })
		}
	}
	return slices.Collect(maps.Values(tallies))
}

// sortCampaigns puts those last that have only open sessions, since most are known scripts that have not finished.
func sortCampaigns(tallies []*campaignTally, listing Listing) {
	getRank := func(tally *campaignTally) int { return tally.OpenCount / tally.SessionCount }
	slices.SortFunc(tallies, func(a, b *campaignTally) int {
		return cmp.Or(getRank(a)-getRank(b), listing.compareCounts(a.SessionCount, b.SessionCount), b.First.Compare(a.First))
	})
}

type campaignDetailsRequest struct {
	Filter   Filter
	IsListed map[campaignKey]bool
}

// campaignDetails counts the sessions of each source and payload.
type campaignDetails struct {
	Sources  map[[16]byte]int
	Payloads map[fileHash]int
	// Protocol and Commands are those of Example, the newest session.
	Example  record.SessionID
	Protocol string
	Commands []string

	exampleNumber int64
}

func newCampaignDetails() *campaignDetails {
	return &campaignDetails{Sources: map[[16]byte]int{}, Payloads: map[fileHash]int{}}
}

var campaignDetailsQuery = defineScan("campaign details", func(t *transaction, request campaignDetailsRequest) map[campaignKey]*campaignDetails {
	detailsByKey := map[campaignKey]*campaignDetails{}
	t.visitBlocks(request.Filter.withTerm(newTerm(termHasCommands, "")), func(_ *matcher, current blockRange, selected *memberSet) {
		var detailsByOffset [blockSize]*campaignDetails
		var listed memberSet
		t.scanEntries(current.block, selected, func(offset uint16, session entry) {
			if !request.IsListed[session.campaign] {
				return
			}
			details := detailsByKey[session.campaign]
			if details == nil {
				details = newCampaignDetails()
				detailsByKey[session.campaign] = details
			}
			details.Sources[session.source]++
			detailsByOffset[offset] = details
			if listed.addOffset(offset); compareIDs(session.id, details.Example) > 0 {
				details.Example, details.exampleNumber = session.id, current.block*blockSize+int64(offset)
			}
		})
		t.scanFileUses(current.block, &listed, func(hash fileHash, offset uint16) { detailsByOffset[offset].Payloads[hash]++ })
	})
	t.loadTemplates(slices.Collect(maps.Values(detailsByKey)))
	return detailsByKey
})

// describeCampaigns omits one that its open sessions have left since its tally.
func (q *inquiry) describeCampaigns(filter Filter, tallies []*campaignTally) []Campaign {
	request := campaignDetailsRequest{Filter: filter, IsListed: map[campaignKey]bool{}}
	request.Filter.startID = record.SessionID{0xff}
	for _, tally := range tallies {
		request.IsListed[tally.Key] = true
		request.Filter.startID = slices.MinFunc([]record.SessionID{request.Filter.startID, tally.First}, compareIDs)
	}
	parts, campaigns := campaignDetailsQuery.ask(q, request), []Campaign{}
	var hashes []string
	for _, tally := range tallies {
		details := mergeCampaignDetails(parts, tally.Key)
		if details == nil {
			continue
		}
		campaign := Campaign{
			Key: tally.Key.String(), Protocol: details.Protocol, Occurrence: tally.getOccurrence(), OpenCount: tally.OpenCount,
			SourceCount: len(details.Sources), Sources: rankSources(details.Sources), PayloadCount: len(details.Payloads), Payloads: []PayloadUse{}, Commands: details.Commands,
		}
		for _, ranked := range rankKeys(details.Payloads, func(a, b fileHash) int { return bytes.Compare(a[:], b[:]) }) {
			use := PayloadUse{Content: Content{SHA256: formatHash(ranked)}, SessionCount: details.Payloads[ranked]}
			campaign.Payloads, hashes = append(campaign.Payloads, use), append(hashes, use.SHA256)
		}
		campaigns = append(campaigns, campaign)
	}
	contents := q.findContents(contentsRequest{Hashes: hashes})
	for _, campaign := range campaigns {
		for position, use := range campaign.Payloads {
			campaign.Payloads[position].Content = contents[use.SHA256].Content
		}
	}
	return campaigns
}

func mergeCampaignDetails(parts []map[campaignKey]*campaignDetails, key campaignKey) (merged *campaignDetails) {
	for _, part := range parts {
		details := part[key]
		if details == nil {
			continue
		}
		if merged == nil {
			merged = newCampaignDetails()
		}
		for source, count := range details.Sources {
			merged.Sources[source] += count
		}
		for hash, count := range details.Payloads {
			merged.Payloads[hash] += count
		}
		if compareIDs(details.Example, merged.Example) > 0 {
			merged.Example, merged.Protocol, merged.Commands = details.Example, details.Protocol, details.Commands
		}
	}
	return merged
}

// rankKeys returns the maxDetailCount keys with the highest counts.
func rankKeys[Key comparable](counts map[Key]int, compareKeys func(a, b Key) int) (keys []Key) {
	for key, count := range counts {
		if len(keys) < maxDetailCount || count >= counts[keys[maxDetailCount-1]] {
			keys = insertLimited(keys, key, maxDetailCount, func(a, b Key) int { return cmp.Or(counts[b]-counts[a], compareKeys(a, b)) })
		}
	}
	return keys
}

func rankSources(counts map[[16]byte]int) (ranked []RankedValue) {
	for _, source := range rankKeys(counts, func(a, b [16]byte) int { return bytes.Compare(a[:], b[:]) }) {
		ranked = append(ranked, RankedValue{Value: decodeSource(source).String(), SessionCount: counts[source]})
	}
	return ranked
}
