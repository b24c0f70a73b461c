package protocol

import (
	"fmt"
	"strings"
	"testing"
)

func TestHistoryOutlivesItsLoginRecordWithinTheSizeLimit(t *testing.T) {
	var logins EarlierLogins
	expected := map[string]string{}
	for index := range 1000 {
		login := EarlierLogin{User: []string{"root", "admin", "root"}[index%3], StartTime: int64(index), HasTerminal: true}
		logins.Update(login)
		login.History = fmt.Sprintln("echo", index)
		logins.Update(login)
		logins.Update(login) // A proposal can run twice.
		expected[login.User] += login.History
		actual := logins.GetHistory(login.User).Content
		isComplete := len(expected["root"])+len(expected["admin"]) <= SavedHistorySizeLimit
		if actual == "" || !strings.HasSuffix(expected[login.User], actual) || isComplete && actual != expected[login.User] {
			t.Fatalf("the history after login %d is %q, expected %q", index, actual, expected[login.User])
		}
		if size := len(logins.GetHistory("root").Content) + len(logins.GetHistory("admin").Content); size > SavedHistorySizeLimit {
			t.Fatalf("the histories have %d bytes, expected at most %d", size, SavedHistorySizeLimit)
		}
	}
}
