package shell_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/statedelta/script"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// externalMachine is a sandbox that gets only ordinary inputs. Its own state check is the reference.
type externalMachine struct {
	*login
	deltas []protocol.Message
	// checks is newest first.
	checks []string
}

func (m *externalMachine) runScript(input []string) string {
	m.t.Helper()
	m.Start(shell.KindExec, "exec sh -c '"+strings.ReplaceAll(script.Runner, "'", `'\''`)+"'")
	for _, data := range input {
		m.SendStdin(data)
	}
	reply := m.Finish()
	if status := reply.GetText(shell.KindExitStatus); status != "0" {
		m.t.Fatalf("the script has the status %s: %s", status, reply.GetText(shell.KindStderr))
	}
	return reply.GetText(shell.KindData)
}

// renderVisit gives a new machine the renderings of what visit does on an emulator.
func renderVisit(t *testing.T, user string, visit func(*login)) *externalMachine {
	binding := newBinding(user)
	binding.HasExternalMachines = true
	emulated := openLogin(t, getFixture(t).emulator.Open, binding, nil)
	visit(emulated)
	m := &externalMachine{login: openLogin(t, learn.NewMachineOpener(t.Context(), getFixture(t).machine), binding, nil), deltas: emulated.hangUp()}
	var input []string
	for _, message := range m.deltas {
		delta, err := protocol.DecodeDelta(message.Data)
		testenv.RequireNoError(t, err)
		rendering, _, err := protocol.CutRendering(delta.Operations)
		if testenv.RequireNoError(t, err); len(message.Data) > protocol.MaxDataSize {
			t.Errorf("a delta has %d bytes", len(message.Data))
		}
		if !message.IsTransientDelta() {
			input, m.checks = append(input, string(rendering.Request), string(delta.Payload)), slices.Insert(m.checks, 0, string(rendering.Check))
		}
	}
	m.runScript(input)
	return m
}

func (m *externalMachine) expectEqualFiles() {
	m.t.Helper()
	if differences := m.runScript(m.checks); differences != "" {
		m.t.Errorf("the script finds differences: %s", differences)
	}
	if difference := m.checkState(m.deltas); difference != "" {
		m.t.Errorf("the sandbox finds differences: %s", difference)
	}
}

func TestRenderingsOfGeneratedCommandsGiveTheSameFiles(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			renderVisit(t, chooseOne(random, "root", "admin"), func(l *login) {
				l.RunCommand(prepareFiles)
				for range linesPerSession {
					l.RunCommand("cd /tmp/w; " + generate(random, "line"))
				}
			}).expectEqualFiles()
		})
	}
}

func TestRenderingsKeepNamesAndBinaryData(t *testing.T) {
	machine := renderVisit(t, "root", func(l *login) {
		for _, name := range []string{"it's", "$(touch expanded)", "-n", "%s\\n", "line\nbreak\n", "\xff*"} {
			uploadFile(l.Client, "/tmp/"+name, 1)
		}
		uploadFile(l.Client, "/tmp/large", 100)
		l.expectOutput(`cd /tmp; cp large copy; echo -e '-\x00%d\\\x27' >> copy; mkdir d; mv copy d; mv d e; echo x > e/f`, "")
	})
	machine.expectEqualFiles()
	machine.RunCommand("cd /tmp; echo y > e/f; rm ./-n; echo >> large; mkdir d")
	expected := "/tmp/e/f has another content\n/tmp/d exists, but was removed on the emulator\n/tmp/large has 3276801 bytes, expected 3276800\n/tmp/-n is missing\n"
	if actual := machine.runScript(machine.checks); actual != expected {
		t.Errorf("the differences are %q, expected %q", actual, expected)
	}
}

// The agent repeats this check until a silent write has happened.
func TestRenderedCheckNoticesAMissingChmod(t *testing.T) {
	machine := renderVisit(t, "root", func(l *login) { l.expectOutput("cd /tmp; echo > default; echo > private; chmod 600 private", "") })
	machine.expectEqualFiles()
	machine.RunCommand("chmod 664 /tmp/default /tmp/private") // Another umask is no difference.
	if actual, expected := machine.runScript(machine.checks), "/tmp/private has mode 664, expected 600\n"; actual != expected {
		t.Errorf("the differences are %q, expected %q", actual, expected)
	}
}
