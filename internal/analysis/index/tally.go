package index

const (
	// maxTallySize bounds the memory of the values that a stripe counts.
	maxTallySize = 32 << 20
	// rankedValueOverhead approximates the memory of a counted value without its text.
	rankedValueOverhead = 64
	// minListedCount is the number of values that a stripe lists besides a multiple of the limit.
	minListedCount = 4096
)

// tallyRequest selects the leading values of a stripe, unless it has Candidates.
type tallyRequest struct {
	Filter         Filter
	Field          string
	Limit, MaxSize int
	// Candidates selects these values.
	Candidates []RankedValue
}

// tally holds the counts of one stripe.
type tally struct {
	SessionCount int
	Values       []RankedValue
	// Labels is keyed by values.
	Labels map[string]string
	// Any count may be too low by MaxPrunedCount, and that of a value which is not listed by MaxUnlistedCount more.
	MaxPrunedCount, MaxUnlistedCount int
	// TotalSize is at least the memory of all values.
	TotalSize int
}

var tallyQuery = defineScan("tally", func(t *transaction, request tallyRequest) tally {
	if len(request.Candidates) > 0 {
		return t.tallyCandidates(request)
	}
	return t.tallyLeaders(request)
})

func (t *transaction) tallyCandidates(request tallyRequest) tally {
	counts, isCandidate := map[fieldValue]int{}, map[string]bool{}
	for _, candidate := range request.Candidates {
		isCandidate[candidate.Value] = true
	}
	scanField := t.findScanner(request.Field, func(value fieldValue) bool { return isCandidate[value.text] })
	var result tally
	result.SessionCount = t.countValues(request.Filter, scanField, func(value fieldValue, count int) {
		if isCandidate[value.text] {
			counts[value] += count
		}
	})
	for value, count := range counts {
		result.Values = append(result.Values, RankedValue{Value: value.text, IsDigest: value.isDigest, SessionCount: count})
	}
	return result
}

func (t *transaction) tallyLeaders(request tallyRequest) tally {
	scanField, counts, size := t.findScanner(request.Field, nil), map[fieldValue]int{}, 0
	result := tally{Labels: t.labels}
	if request.Field == commandField {
		scanField = t.sketchCommands(request, &result)
	}
	result.SessionCount = t.countValues(request.Filter, scanField, func(value fieldValue, count int) {
		previousCount := len(counts)
		if counts[value] += count; len(counts) > previousCount {
			size += rankedValueOverhead + len(value.text)
			result.TotalSize += rankedValueOverhead + len(value.text)
		}
		if size > request.MaxSize {
			var prunedCount int
			size, prunedCount = pruneCounts(counts, size, request.MaxSize/2)
			result.MaxPrunedCount += prunedCount
		}
	})
	listedCount := minListedCount + 4*max(request.Limit, 0)
	if result.Values = mergeCounts(nil, counts, listedCount); len(counts) > listedCount {
		result.MaxUnlistedCount = max(result.MaxUnlistedCount, result.Values[listedCount-1].SessionCount)
	}
	return result
}

// pruneCounts deletes the rarest values until size is at most targetSize.
func pruneCounts(counts map[fieldValue]int, size, targetSize int) (remainingSize, maxDeletedCount int) {
	for threshold := 1; size > targetSize; threshold *= 2 {
		for value, count := range counts {
			if count <= threshold && size > targetSize {
				delete(counts, value)
				size -= rankedValueOverhead + len(value.text)
				maxDeletedCount = max(maxDeletedCount, count)
			}
		}
	}
	return size, maxDeletedCount
}

// countValues calls addCount for each block and value of the selected sessions, and
// returns the number of those.
func (t *transaction) countValues(filter Filter, scanField fieldScanner, addCount func(fieldValue, int)) (sessionCount int) {
	t.visitBlocks(filter, func(m *matcher, current blockRange, selected *memberSet) {
		sessionCount += selected.countMembers()
		scanField(m, current.block, selected, addCount)
	})
	return sessionCount
}
