package index

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestFeedHasEachFileOnceAcrossRebuilds(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	var position Position
	var sizes []int64
	for _, body := range []string{"a", "bb", "ccc"} {
		session.sendCommand("BDAT 3")
		appendBody(session.Stream, []byte(body))
		session.sendCommand("BDAT 0 LAST")
		page, err := openIndex(t, t.TempDir(), session.cluster.NewReader()).ReadFeed(t.Context(), Filter{}, position)
		encoded, encodeErr := json.Marshal(page.Next)
		position = Position{}
		testenv.RequireNoError(t, errors.Join(err, encodeErr, json.Unmarshal(encoded, &position)))
		for _, item := range page.Items {
			if item.File != nil {
				sizes = append(sizes, item.File.Size)
			}
		}
	}
	if expected := []int64{1, 2, 3}; !slices.Equal(sizes, expected) {
		t.Errorf("the feed has files of sizes %v, expected %v", sizes, expected)
	}
}

func TestOldFilesAreSkippedOnlyInARebuiltIndex(t *testing.T) {
	t.Parallel()
	var history fileHistory
	history.selectUnread([]upload.File{{Time: trafficStart}})
	history.markEnd(trafficStart.Add(idleTimeout))
	history.IsRereading = true
	stalled := upload.File{Number: 1, Time: trafficStart, Partial: true}
	unread := history.selectUnread([]upload.File{{Time: trafficStart}, stalled})
	history.markEnd(trafficStart.Add(time.Hour))
	late := upload.File{Number: 2, Time: trafficStart}
	unread = append(unread, history.selectUnread([]upload.File{late})...)
	if !slices.Equal(unread, []upload.File{stalled, late}) || len(history.Recent) != 1 {
		t.Errorf("the unread files are %+v with the history %+v, expected numbers 1 and 2 with one recent file", unread, history)
	}
}

// Late records fill gaps of the upload, and leave its last record as it was.
func TestReplacementWithTheSameTimeRetractsOnlyTheEarlierUpload(t *testing.T) {
	t.Parallel()
	var history fileHistory
	digestsByTime, retractedTimes := map[int64]string{}, map[int64]bool{}
	for _, digest := range []string{"first", "second", "third", "third"} {
		for _, activity := range history.listActivities([]upload.File{{Time: trafficStart, SHA256: digest}}) {
			if retraction, isRetraction := activity.Event.(event.Retraction); isRetraction {
				retractedTimes[retraction.Time.UnixMicro()] = true
			} else {
				digestsByTime[activity.Time.UnixMicro()] += activity.File.SHA256
			}
		}
	}
	maps.DeleteFunc(digestsByTime, func(eventTime int64, _ string) bool { return retractedTimes[eventTime] })
	if actual := slices.Collect(maps.Values(digestsByTime)); !slices.Equal(actual, []string{"third"}) {
		t.Errorf("the uploads that no retraction names are %q, expected only the third", actual)
	}
}
