package sandbox

import (
	"strings"
	"testing"
)

func TestTaskWithAnUnknownWaitMayBeRunning(t *testing.T) {
	for _, test := range []struct {
		state, wchanFlag, function string
		expected                   bool
	}{
		{"R", "0", "0", true},
		{"D", "1", "folio_wait_bit", true},
		{"S", "1", "seccomp_do_user_notification", true},
		{"S", "1", "0", true}, // It is still on its run queue.
		{"S", "1", "anon_pipe_read", false},
		{"S", "0", "0", false}, // The reader lacks permission.
		{"Z", "1", "0", false},
	} {
		// In proc_pid_stat(5), the state is field 3 and wchan is field 35.
		stat := " " + test.state + strings.Repeat(" 7", 35-3-1) + " " + test.wchanFlag + " 7 7\n"
		if actual := mayBeRunning(stat, test.function); actual != test.expected {
			t.Errorf("%+v: the result is %t", test, actual)
		}
	}
}
