package index

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestFeedNamesTheOwnerAtTheTimeOfEachActivity(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "a"})
	appendAndIndex(1, 2, event.Migration{From: "a", To: "b"})
	appendAndIndex(1, 3, "NOOP")
	appendAndIndex(2, 4, event.Migration{From: "b", To: "c"})
	page, err := x.ReadFeed(t.Context(), Filter{}, Position{})
	var owners []string
	for _, item := range page.Items {
		owners = append(owners, item.Proxy)
	}
	if expected := []string{"a", "b", "b", "c"}; err != nil || !slices.Equal(owners, expected) {
		t.Errorf("the owners are %q, expected %q; error %v", owners, expected, err)
	}
}
