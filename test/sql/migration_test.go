package sql

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestCancelReachesASessionThatHasChangedProxy(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	running := labtest.Start(t, lab.Options{CheapCounts: map[string]int{"mysql": 1, "postgres": 1}, ProxyCount: 2})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	queries := map[string]struct{ text, expectedError string }{
		"postgres": {"DO $$BEGIN RAISE NOTICE 'running'; PERFORM pg_sleep(30); END$$; SELECT 'end';", "ERROR:  57014"},
		"mysql":    {"DELIMITER //\nBEGIN NOT ATOMIC SELECT 'running'; SELECT sleep(10) FROM mysql.user; END //\nSELECT 'end' //", "ERROR 1317"},
	}
	// In one of the two rounds, the flow table sends the cancel to the session's former proxy.
	for index := range 2 {
		origin, destination := fmt.Sprint("proxy-", 1+index), fmt.Sprint("proxy-", 2-index)
		running.RunCLI(t, "drain", destination, "--wait")
		clients := map[string]*client{}
		for _, service := range status.Services {
			clients[service.Protocol] = (&target{Lab: running, Service: service, t: t}).startClient()
			clients[service.Protocol].expectLines("CREATE TABLE t AS SELECT 1 n; SELECT n FROM t", "1")
		}
		running.RunCLI(t, "drain", destination, "--undo")
		running.RunCLI(t, "drain", origin, "--wait")
		running.RunCLI(t, "drain", origin, "--undo")
		for protocolName, c := range clients {
			c.sendText(queries[protocolName].text)
			line := c.readLine()
			testenv.RequireNoError(t, c.command.Process.Signal(os.Interrupt))
			for ; !strings.HasPrefix(line, queries[protocolName].expectedError); line = c.readLine() {
				if line == "end" {
					t.Fatalf("the %s query on %s was not canceled", protocolName, destination)
				}
			}
		}
	}
}
