package index

import (
	"fmt"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestCommandsSurviveMergesAndSplitsOfTheirGroups(t *testing.T) {
	t.Parallel()
	const sessionCount = 60
	x := openIndex(t, t.TempDir(), nil)
	testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) {
		commands := commandBuffer{}
		for number := range int64(sessionCount) {
			if commands.addCommand(number, "w"); number%20 < 3 {
				commands.saveCommands(tx)
				clear(commands)
			}
			commands.addCommand(number, fmt.Sprintf("%s <%d>", strings.Repeat("x", 5000), number))
		}
		commands.saveCommands(tx)
		expectedCounts := map[string]int{"w": sessionCount, "x <": sessionCount, "wx": 0, ">w": 0, ">x": 0}
		for number := range sessionCount {
			expectedCounts[fmt.Sprintf("<%d>", number)] = 1
		}
		for text, expected := range expectedCounts {
			if members := tx.searchCommands(0, []byte(text)); members.countMembers() != expected {
				t.Errorf("%d sessions have %q, expected %d", members.countMembers(), text, expected)
			}
		}
	}))
}
