package main

import (
	"strings"
	"testing"
)

func TestSummaryHasEachFailureWithoutNodeLogs(t *testing.T) {
	// The summary has exactly the lines that start with a plus.
	const marked = `-ok  	decoysplice/test/e2e	324.344s
+--- FAIL: TestFirst (272.61s)
-    first_test.go:1: step 1
+    first_test.go:2: step 2
+    first_test.go:3: step 3
+    first_test.go:4: the output is:
+        1
+        2
+        3
-        --- FAIL: TestOfAnotherProcess (1.00s)
-    labtest.go:72: the logs are kept in bin/test/logs/1 (error: <nil>)
-    labtest.go:76: agent-1.log ends:
-        level=INFO msg=starting
+--- FAIL: TestSecond (1.00s)
+    --- FAIL: TestSecond/case (1.00s)
+        second_test.go:9: the reply is "", expected "written"
-    labtest.go:76: proxy-1.log ends:
-        level=INFO msg=starting
+panic: test timed out after 3h0m0s
-	running tests:
-FAIL
+FAIL	decoysplice/test/faults	300.000s
+internal/lab/lab.go:3:2: unused is not used (unused)
+make: *** [Makefile:70: test-lab] Error 1
`
	var output, expected string
	for line := range strings.Lines(marked) {
		output += line[1:]
		if line[0] == '+' {
			expected += line[1:]
		}
	}
	if summary := summarizeOutput(output); summary != expected {
		t.Errorf("the summary is:\n%s\nexpected:\n%s", summary, expected)
	}
}
