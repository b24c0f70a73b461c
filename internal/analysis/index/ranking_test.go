package index

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestRankingAgreesWithAScan(t *testing.T) {
	t.Parallel()
	references, _, shuffled := generateTraffic(blockSize + 2000)
	x := indexActivities(t, shuffled)
	getFileHash := func(r reference) string { return fmt.Sprintf("%x", hashText(r.Protocol)) }
	var files []upload.File
	for _, session := range references {
		files = append(files, upload.File{Session: session.id, SHA256: getFileHash(session)}, upload.File{Session: session.id, Number: 1, SHA256: getFileHash(session)})
	}
	testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) { tx.saveFiles(files) }))
	for field, listValues := range map[string]func(reference) []string{
		"source":    func(r reference) []string { return []string{r.Source.Addr().String()} },
		"protocol":  func(r reference) []string { return []string{r.Protocol} },
		"file-hash": func(r reference) []string { return []string{getFileHash(r)} },
		"command":   func(r reference) []string { return slices.Compact(slices.Sorted(slices.Values(r.commands))) },
	} {
		for _, query := range []string{"", "since=2027-01-01 02:10&until=2027-01-01T02:20:00Z", "command=%&outcome=none"} {
			expected, actual, sessionCount := map[string]int{}, map[string]int{}, 0
			for _, session := range references {
				if predicatesByQuery[query](session) {
					sessionCount++
					for _, value := range listValues(session) {
						expected[strings.ToLower(value)]++
					}
				}
			}
			filter, _ := parseQuery(query)
			ranking, err := x.RankValues(t.Context(), filter, field, len(expected)+1)
			for _, value := range ranking.Values {
				actual[value.Value] = value.SessionCount
			}
			if err != nil || !maps.Equal(actual, expected) || ranking.SessionCount != sessionCount {
				t.Errorf("%s of %q: %d values in %d sessions, expected %d in %d; error %v", field, query, len(actual), ranking.SessionCount, len(expected), sessionCount, err)
			}
		}
	}
	expectSameAnswersFromStripes(t, x)
	for _, field := range []string{commandField, "source"} {
		q := x.startInquiry(t.Context())
		all := map[fieldValue]int{}
		testenv.RequireNoError(t, x.runRead(t.Context(), func(tx *transaction) {
			tx.countValues(Filter{}, fieldScanners[field], func(value fieldValue, count int) { all[value] += count })
		}))
		for _, limit := range []int{0, 6, 40} {
			for _, maxSize := range []int{maxTallySize, 4096} {
				expected, actual := mergeCounts(nil, all, limit), q.rankValues(tallyRequest{Field: field, Limit: limit, MaxSize: maxSize}).Values
				if testenv.RequireNoError(t, q.finish()); !slices.Equal(actual, expected) {
					t.Errorf("in %d bytes, the ranking of %s is %v, expected %v", maxSize, field, actual, expected)
				}
			}
		}
	}
}

func TestRankingShowsADigestOnlyPastTheTextLimit(t *testing.T) {
	t.Parallel()
	longest := strings.Repeat("k", maxLongTextSize)
	for password, isDigest := range map[string]bool{longest[:32]: false, longest: false, longest + "k": true} {
		x := indexActivities(t, []Activity{{Sequence: 1, Event: event.Connect{}}, {Sequence: 2, Event: event.Login{Credential: password}}})
		ranking, err := x.RankValues(t.Context(), Filter{}, "password", 1)
		testenv.RequireNoError(t, err)
		if len(ranking.Values) != 1 || ranking.Values[0].IsDigest != isDigest || (ranking.Values[0].Value == password) == isDigest {
			t.Errorf("the ranking of %d bytes is %+v, expected one value with IsDigest %t", len(password), ranking, isDigest)
		}
	}
}
