package forecast

import (
	"slices"
	"strconv"
	"testing"
)

func runSession(table *Table, protocolName string, commands ...string) *Session {
	session := table.StartSession(protocolName)
	for _, command := range commands {
		session.ObserveCommand(command)
	}
	return &session
}

// countUntilBenign returns the number of sessions with commands that are not benign.
func countUntilBenign(table *Table, commands ...string) int {
	count := 0
	for count <= relearningCount && !runSession(table, "ssh", commands...).IsBenign() {
		count++
	}
	return count
}

func TestRepeatedPrefixBecomesBenign(t *testing.T) {
	var table Table
	if count := countUntilBenign(&table, "id", "uname"); count != learningCount {
		t.Errorf("the prefix was benign after %d sessions, expected %d", count, learningCount)
	}
	for _, commands := range [][]string{{"uname"}, {"uname", "id"}, {"id", "uname", "w"}} {
		if runSession(&table, "ssh", commands...).IsBenign() {
			t.Errorf("the new prefix %q is benign", commands)
		}
	}
	if runSession(&table, "smtp", "id").IsBenign() {
		t.Error("the prefix is benign for another protocol")
	}
}

func TestEscalationAppliesToItsOwnPrefixes(t *testing.T) {
	for _, test := range []struct {
		escalating                []string
		expectedEmpty, expectedID int
	}{
		{[]string{"wget"}, relearningCount, 0},
		{[]string{"id", "w", "wget"}, 0, relearningCount},
		{[]string{"w", "wget"}, 0, 0},
	} {
		var table Table
		countUntilBenign(&table)
		countUntilBenign(&table, "id")
		runSession(&table, "ssh", test.escalating...).ObserveEscalation()
		if empty, id := countUntilBenign(&table), countUntilBenign(&table, "id"); empty != test.expectedEmpty || id != test.expectedID {
			t.Errorf("after %q: counts are %d and %d, expected %d and %d", test.escalating, empty, id, test.expectedEmpty, test.expectedID)
		}
	}
}

func TestLongPrefixIsNeverBenign(t *testing.T) {
	if count := countUntilBenign(new(Table), slices.Repeat([]string{"id"}, commandLimit+1)...); count <= relearningCount {
		t.Errorf("the prefix was benign after %d sessions", count)
	}
}

func TestFrequentPrefixSurvivesUniqueCommands(t *testing.T) {
	var table Table
	countUntilBenign(&table, "id")
	for index := range 10 * bucketCount * bucketSize {
		runSession(&table, "ssh", strconv.Itoa(index))
		if !runSession(&table, "ssh", "id").IsBenign() {
			t.Fatalf("the prefix was evicted by unique command %d", index)
		}
	}
}
