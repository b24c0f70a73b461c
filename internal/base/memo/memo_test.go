package memo

import (
	"strconv"
	"strings"
	"testing"
)

func TestCollidingKeysGetTheirOwnResults(t *testing.T) {
	var table Table[string]
	for index := range 8 * slotCount {
		key := "key" + strconv.Itoa(index%(4*slotCount))
		if result := table.Get(key, strings.ToUpper); result != strings.ToUpper(key) {
			t.Fatalf("the result for %q is %q, expected it in upper case", key, result)
		}
	}
}

func TestOnlyShortKeysAreKept(t *testing.T) {
	for size, expectedCount := range map[int]int{0: 1, maxKeySize: 1, maxKeySize + 1: 2} {
		var table Table[int]
		callCount := 0
		for range 2 {
			table.Get(strings.Repeat("x", size), func(string) int { callCount++; return 0 })
		}
		if callCount != expectedCount {
			t.Errorf("a key of %d bytes is computed %d times, expected %d", size, callCount, expectedCount)
		}
	}
}
