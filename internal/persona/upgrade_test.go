package persona

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestLearnedPersonaKeepsWhatTheOperatorWrote(t *testing.T) {
	root, admin := Account{Protocol: "ssh", User: "root", Password: "a"}, Account{Protocol: "ssh", User: "admin", Password: "b"}
	latencies := map[string]map[string]Samples{"smtp": {"banner": {1}}}
	previous := &Persona{Version: Version, Accounts: []Account{root}, Hostname: "billing-db", BootTime: time.Unix(1, 0), Latencies: latencies, Services: map[string]map[string]string{
		"mysql": {"authentication": "caching_sha2_password", "version": "old"}, "ssh": {"version": "old", "max_sessions": "3"}, "smtp": {"banner": "220"},
	}}
	learned := &Persona{Accounts: []Account{admin, root}, Latencies: map[string]map[string]Samples{}, Services: map[string]map[string]string{
		"mysql": {"authentication": "mysql_native_password", "version": "new"}, "ssh": {"version": "new"},
	}}
	learned.InheritSettings(previous)
	learned.InheritServices(previous)
	expected := &Persona{Accounts: []Account{root, admin}, Hostname: "billing-db", BootTime: time.Unix(1, 0), Latencies: latencies, Services: map[string]map[string]string{
		"mysql": {"authentication": "caching_sha2_password", "version": "new"}, "ssh": {"version": "new", "max_sessions": "3"}, "smtp": {"banner": "220"},
	}}
	if diff := cmp.Diff(expected, learned); diff != "" {
		t.Error(diff)
	}
}
