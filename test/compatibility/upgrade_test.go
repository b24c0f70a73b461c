package compatibility_test

import (
	"net/netip"
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/persona"
)

const personaPath = "lab-persona.yaml"

// editPersona adds values that only an operator can supply.
func editPersona(t *testing.T) *persona.Persona {
	edited, err := persona.Load(personaPath)
	testenv.RequireNoError(t, err)
	edited.Accounts = append(edited.Accounts, persona.Account{Protocol: "ssh", User: "root", Password: "added"})
	edited.Services["ssh"]["max_auth_tries"] = "4"
	testenv.RequireNoError(t, edited.Save(personaPath))
	return edited
}

func requireUpdatedPersona(t *testing.T, previous *persona.Persona) {
	t.Helper()
	updated, err := persona.Load(personaPath)
	testenv.RequireNoError(t, err)
	tryCount := updated.Services["ssh"]["max_auth_tries"]
	if updated.Version != persona.Version || !reflect.DeepEqual(updated.Accounts, previous.Accounts) || tryCount != "4" {
		t.Fatalf("the persona has version %d, accounts %v and max_auth_tries %q, expected %d, %v and 4",
			updated.Version, updated.Accounts, tryCount, persona.Version, previous.Accounts)
	}
}

func TestLabStartsAndHandsOffAfterReconnaissance(t *testing.T) { runForEachRelease(t, checkLab) }

func checkLab(t *testing.T, release string) {
	testenv.RequireRoot(t)
	binary := labtest.Build(t)
	extractRelease(t, release)
	previous := editPersona(t)
	for _, commandLine := range []string{"init .", "lab start --dir . --detach"} {
		if output, err := exec.CommandContext(t.Context(), binary, strings.Fields(commandLine)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", commandLine, err, output)
		}
	}
	opened, err := lab.Open(".")
	testenv.RequireNoError(t, err)
	running := labtest.Adopt(t, opened, binary)
	requireUpdatedPersona(t, previous)

	service := running.FindService(t, "ssh")
	socket, err := running.Dial(netip.AddrPortFrom(service.Address, service.Port))
	testenv.RequireNoError(t, err)
	defer socket.Close()
	conn, channels, requests, err := ssh.NewClientConn(socket, "", &ssh.ClientConfig{
		User: "root", Auth: []ssh.AuthMethod{ssh.Password("added")}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	testenv.RequireNoError(t, err)
	client := ssh.NewClient(conn, channels, requests)
	var output []byte
	// Only a full machine has factor, and it must first reproduce the other replies.
	for _, command := range []string{"cat /etc/passwd", "nproc", "factor 91"} {
		session, err := client.NewSession()
		testenv.RequireNoError(t, err)
		if output, err = session.CombinedOutput(command); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	if string(output) != "91: 7 13\n" {
		t.Errorf("factor 91 printed %q", output)
	}
}
