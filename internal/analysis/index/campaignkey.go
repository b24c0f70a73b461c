package index

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/analysis/template"
)

const (
	// maxTemplateCount bounds a templateSet. Past it, the lowest hashes are kept.
	maxTemplateCount = 256
	templateUseSize  = 12
	maxTemplateSize  = 2048
)

// campaignKey is a hash of a protocol and a set of templates. It is the same in every index.
type campaignKey uint64

func (k campaignKey) String() string {
	if k == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(k))
}

func parseCampaignKey(text string) (campaignKey, error) {
	number, err := strconv.ParseUint(text, 16, 64)
	if err != nil || campaignKey(number).String() != text {
		return 0, errors.New(`expected the 16 hexadecimal digits that "sessions campaigns" lists`)
	}
	return campaignKey(number), nil
}

// templateSet holds the distinct templates of a session's commands, ordered by hash. Each has
// 8 bytes of hash and 4 of its first sequence number. Order and repetition do not change a key.
type templateSet []byte

func (s templateSet) getHash(index int) uint64 {
	return binary.BigEndian.Uint64(s[index*templateUseSize:])
}

func (s *templateSet) addHash(hash, sequence uint64) {
	count := len(*s) / templateUseSize
	index := sort.Search(count, func(index int) bool { return s.getHash(index) >= hash })
	use := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, hash), uint32(min(sequence, math.MaxUint32)))
	if index == count || s.getHash(index) != hash {
		*s = slices.Insert(*s, index*templateUseSize, use...)[:min(count+1, maxTemplateCount)*templateUseSize]
	} else if existing := (*s)[index*templateUseSize:][:templateUseSize]; string(use) < string(existing) {
		copy(existing, use)
	}
}

func (s templateSet) computeKey(protocolName string) campaignKey {
	if len(s) == 0 {
		return 0
	}
	text := []byte(protocolName)
	for use := range slices.Chunk(s, templateUseSize) {
		text = append(text, use[:8]...)
	}
	return campaignKey(max(xxhash.Sum64(text), 1))
}

// saveTemplate adds the template of a command to its session.
func (t *transaction) saveTemplate(state *sessionState, activity Activity) {
	text := template.Normalize(activity.Command)
	hash, block := xxhash.Sum64String(text), state.number/blockSize
	if state.Templates.addHash(hash, activity.Sequence); t.isFirstSave("templates", block, text) {
		t.executeQuery(`INSERT INTO templates VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET block = ?2 WHERE block < ?2`,
			int64(hash), block, []byte(truncateText(text, maxTemplateSize)))
	}
}

// loadTemplates sets the protocol and the commands of each of campaigns to those of its example.
// Two queries serve all, since each query has a fixed cost.
func (t *transaction) loadTemplates(campaigns []*campaignDetails) {
	numbers := []int64{}
	slices.SortFunc(campaigns, func(a, b *campaignDetails) int { return int(a.exampleNumber - b.exampleNumber) }) // Neighbors share pages.
	for _, campaign := range campaigns {
		numbers = append(numbers, campaign.exampleNumber)
	}
	sets, texts := make([]templateSet, len(numbers)), map[int64]string{}
	var index int
	var protocolName, text string
	t.scanRows(`SELECT listed.key, state ->> 'protocol', state ->> 'templates' FROM json_each(?) AS listed CROSS JOIN sessions ON number = listed.value`,
		[]any{t.encodeJSON(numbers)}, []any{&index, &protocolName, &text}, func() {
			set, err := base64.StdEncoding.DecodeString(text)
			t.checkError(err)
			campaigns[index].Protocol, sets[index] = protocolName, set
			for use := range slices.Chunk(sets[index], templateUseSize) {
				texts[int64(use.getHash(0))] = ""
			}
		})
	var hash int64
	t.scanRows(`SELECT hash, text FROM json_each(?) AS listed CROSS JOIN templates ON hash = listed.value`,
		[]any{t.encodeJSON(slices.Sorted(maps.Keys(texts)))}, []any{&hash, &text}, func() { texts[hash] = text })
	compareSequences := func(a, b templateSet) int { return bytes.Compare(a[8:], b[8:]) }
	for index, set := range sets {
		for _, use := range slices.SortedStableFunc(slices.Chunk(set, templateUseSize), compareSequences) {
			campaigns[index].Commands = append(campaigns[index].Commands, texts[int64(use.getHash(0))])
		}
	}
}

func matchCampaign(f *Filter, value string) error {
	key, err := parseCampaignKey(value)
	f.addSelector(func(t *transaction, block int64, candidates *memberSet) (members memberSet) {
		t.scanEntries(block, candidates, func(offset uint16, current entry) {
			if current.campaign == key {
				members.addOffset(offset)
			}
		})
		return members
	})
	return err
}

func scanCampaigns(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
	counts := map[campaignKey]int{}
	m.transaction.scanEntries(block, selected, func(_ uint16, current entry) { counts[current.campaign]++ })
	delete(counts, 0)
	for key, count := range counts {
		addCount(fieldValue{text: key.String()}, count)
	}
}
