package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/persona"
)

func TestLocalClientUsesAPasswordThatWasChosenOnAnEmulator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AllServices: true, ProxyCount: 1, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1, "postgres": 1}})
	v := c.newVisitor(t, "ssh")
	c.editPersonas(t, func(edited *persona.Persona) {
		if settings := edited.Services["postgres"]; settings != nil {
			settings["authentication"] = "password"
			edited.Accounts = append(edited.Accounts, persona.Account{Protocol: "postgres", User: "postgres", AnyPassword: true})
		}
	})
	database := v.withService("postgres").withLogin("postgres", "chosen")
	testenv.WaitUntil(t, "the proxy has the persona", func() bool { return database.runOnce("SELECT 1") == "1" })
	v.waitForGauge("proxy-1", "sessions_active", 0) // Overlapping logins would take a slot.
	v.expectOnce("PGPASSWORD=chosen psql -h 127.0.0.1 -U postgres -Atc 'SELECT 7 * 11'", "77")
	expectContains(t, v.runOnce("PGPASSWORD=other psql -h 127.0.0.1 -U postgres -Atc 'SELECT 1'"), "password authentication failed")
}
