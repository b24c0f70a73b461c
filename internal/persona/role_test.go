package persona

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestAddressGetsTheRoleOfItsServices(t *testing.T) {
	identities, err := OpenIdentities(t.TempDir())
	testenv.RequireNoError(t, err)
	described := &Persona{Version: Version, Variety: true, Roles: ListShippedRoles()}
	for _, role := range described.ListRoles() {
		testenv.RequireNoError(t, role.validate())
	}
	for protocolNames, pattern := range map[string]string{"s7comm": "plc-gw", "ssh smtp mysql": "db", "ssh smtp": "mx", "ssh": "web|app"} {
		hostnames, address := map[string]bool{}, netip.MustParseAddr("203.0.113.1")
		for range 400 {
			identity, err := identities.GetWithRole(described, identities.SelectRole(described, address, strings.Fields(protocolNames)), address)
			testenv.RequireNoError(t, err)
			if !regexp.MustCompile(`^(`+pattern+`)-[a-z]+-\d+$`).MatchString(identity.Hostname) || hostnames[identity.Hostname] {
				t.Fatalf("an address with %s is named %q, expected a new name that starts with %s", protocolNames, identity.Hostname, pattern)
			}
			hostnames[identity.Hostname], address = true, address.Next()
		}
	}
}

func TestInvalidRoleIsReported(t *testing.T) {
	for role, expected := range map[string]string{
		"{name: printer}":                                                     "name of a shipped role",
		"{name: a, hostname: fixed}":                                          "with {number}",
		"{name: a, files: {/usr/bin/ls: x}}":                                  "expected a plain path",
		"{name: a, files: {/etc/../usr/a: x}}":                                "expected a plain path",
		"{name: a, sql_seed: SELECT 1}":                                       "no database",
		"{name: a, database: mysql}":                                          "expected a new name",
		"{name: a, database: 'a\"; DROP ROLE b'}":                             "expected a new name",
		"{name: a, files: {~/a: " + strings.Repeat("x", roleSizeLimit) + "}}": "the limits are",
	} {
		if _, err := Parse("persona", []byte("{version: 2, variety: true, roles: ["+role+"]}")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s has the error %v, expected %q", role, err, expected)
		}
	}
}
