package verify_test

import "testing"

func TestHasChangedTime(t *testing.T) {
	const statLine = "Modify: 2026-03-04 10:00:00.100000000 +0000\n"
	for _, test := range []struct {
		command, expected, actual string
		isChanged                 bool
	}{
		{"stat /tmp/a", statLine, statLine, false},
		{"stat /tmp/a", statLine, "Modify: 2026-03-04 10:00:00.104000000 +0000\n", true},
		{"stat -c %Z /tmp/a", "1772618400\n", "1772618401\n", true},
		{"ls -l /tmp/a", "-rw-r--r-- 1 root root 2 Mar  4 10:00 /tmp/a\n", "-rw-r--r-- 1 root root 2 Mar  4 10:01 /tmp/a\n", true},
		{"echo $$", "4312\n", "5000\n", false},
	} {
		l := newLeg(t)
		l.requireMatch(test.command, test.expected, test.actual)
		l.requireMatch("id -u", "0\n", "0\n")
		if l.HasChangedTime() != test.isChanged {
			t.Errorf("%q with %q and %q: HasChangedTime() = %t, expected %t", test.command, test.expected, test.actual, !test.isChanged, test.isChanged)
		}
	}
}
