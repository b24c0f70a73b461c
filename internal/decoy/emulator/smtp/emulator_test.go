package smtp

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/decoy"
	server "decoysplice/internal/decoy/full/server/smtp"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/smtp"
)

func newEmulator(t testing.TB, templates map[string]string) *emulator {
	t.Helper()
	created, err := New(&persona.Persona{Services: map[string]map[string]string{smtp.Name: templates}})
	if err != nil {
		t.Fatal(err)
	}
	created.(*emulator).errorDelay = 0
	return created.(*emulator)
}

// startServer gives each session a stand-in server with the session's binding.
func startServer(t *testing.T) protocoltest.Opener {
	addresses := map[string]string{}
	return func(binding protocol.Binding) (protocol.Conn, error) {
		if addresses[binding.SessionID] == "" {
			instance := server.New(binding)
			instance.ErrorDelay = 0
			addresses[binding.SessionID] = protocoltest.Listen(t, instance.Serve)
		}
		return protocoltest.NewOpener(smtp.Adapter{}, "tcp", addresses[binding.SessionID])(binding)
	}
}

func learnTemplates(t *testing.T, open protocoltest.Opener) map[string]string {
	t.Helper()
	templates, err := Learn(t.Context(), open)
	if err != nil {
		t.Fatal(err)
	}
	return templates
}

func openSession(t *testing.T, open protocoltest.Opener) protocol.Conn {
	t.Helper()
	conn, err := open(protocoltest.Binding)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func listDecoys(t *testing.T) map[string]protocoltest.Opener {
	return map[string]protocoltest.Opener{"emulator": newEmulator(t, learnTemplates(t, startServer(t))).Open, "server": startServer(t)}
}

func TestSwaksLogsInAndRelaysInsideTLS(t *testing.T) {
	for name, open := range listDecoys(t) {
		for _, mechanism := range []string{"LOGIN", "PLAIN"} {
			t.Run(name+" "+mechanism, func(t *testing.T) {
				host := &protocoltest.Host{Profile: persona.Persona{Accounts: []persona.Account{{Protocol: smtp.Name, User: "info", Password: "secret"}}}}
				output := protocoltest.RunClient(t, "swaks", "--server", protocoltest.StartRelay(t, smtp.Adapter{}, host, open),
					"--helo", "client.example.test", "--from", "a@example.test", "--to", "b@example.org", "--tls", "--pipeline",
					"--auth", mechanism, "--auth-user", "info", "--auth-password", "secret")
				if !strings.Contains(output, "220 web01 ESMTP") || !strings.Contains(output, "<~  250 2.0.0 Ok: queued as ") {
					t.Errorf("the message was not queued inside TLS:\n%s", output)
				}
				var names []string
				for _, recorded := range host.ListEvents() {
					names = append(names, recorded.EventName())
					expected := event.Login{Method: strings.ToLower(mechanism), User: "info", Credential: "secret", Success: true}
					if login, ok := recorded.(event.Login); ok && login != expected {
						t.Errorf("login event is %+v, expected %+v", login, expected)
					}
				}
				if names = slices.Compact(names); !slices.Equal(names, []string{"client", "secret", "login"}) {
					t.Errorf("events are %q, expected the TLS client, its secrets and then the login", names)
				}
			})
		}
	}
}

func TestOpenSSLGetsEhloReplyInsideTLS(t *testing.T) {
	for name, open := range listDecoys(t) {
		address := protocoltest.StartRelay(t, smtp.Adapter{}, &protocoltest.Host{}, open)
		output := protocoltest.RunClient(t, "sh", "-c", `printf 'EHLO a\r\nQUIT\r\n' | openssl s_client -quiet -starttls smtp -connect `+address)
		if !strings.Contains(output, "250-ETRN\r\n250-AUTH") || !strings.Contains(output, "221 2.0.0 Bye") {
			t.Errorf("%s: expected an EHLO reply without STARTTLS:\n%s", name, output)
		}
	}
}

func TestPipelinedSessionIsAnsweredAfterHalfClose(t *testing.T) {
	const request = "HELO a\r\nDATA\r\nAUTH LOGIN\r\nYQ==\r\nYg==\r\nMAIL FROM:<>\r\nRCPT TO:<b@relay.example.test>\r\nDATA\r\nQUIT\r\n.\r\n" +
		"MAIL FROM:<>\r\nRCPT TO:<root@web01>\r\nBDAT 6 LAST\r\nQUIT\r\nVRFY postmaster\r\nNOOP"
	expected := []int{220, 250, 503, 334, 334, 535, 250, 250, 354, 250, 250, 250, 250, 252}
	for name, open := range listDecoys(t) {
		var codes []int
		for line := range bytes.Lines(protocoltest.SendAll(t, protocoltest.StartRelay(t, smtp.Adapter{}, &protocoltest.Host{}, open), []byte(request))) {
			codes = append(codes, smtp.ParseReplyCode(line))
		}
		if !slices.Equal(codes, expected) {
			t.Errorf("%s: reply codes are %v, expected %v", name, codes, expected)
		}
	}
}

func TestOnlyUnprobedInputIsUnsupported(t *testing.T) {
	for line, expected := range map[string]bool{
		"VRFY postmaster": false, "VRFY a1@b.example.test": false, "VRFY a@example.org": false, "VRFY root@WEB01": false, "AUTH LOGIN": false,
		"VRFY backup": true, "MAIL FROM:<a@[192.0.2.1]>": true, "ETRN example.test": true,
	} {
		current := &session{emulator: newEmulator(t, nil), binding: protocoltest.Binding}
		replies, _ := current.Respond(dialog{}.addCommands(line)[0])
		if actual := replies[0].Has(protocol.Unsupported); actual != expected {
			t.Errorf("%q: Unsupported is %t, expected %t", line, actual, expected)
		}
	}
}

func TestRepliesAreDelayedAfterTenErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delayed := newEmulator(t, nil)
		delayed.errorDelay = time.Second
		start := time.Now()
		inputs := dialog{}.addCommands(slices.Repeat([]string{"X"}, 13)...)
		if _, err := decoy.RunProbe(t.Context(), delayed.Open, protocoltest.Binding, inputs...); err != nil || time.Since(start) != 3*time.Second {
			t.Errorf("13 errors took %s of simulated time, expected 3s (error %v)", time.Since(start), err)
		}
	})
}

func TestNewRefusesTemplateWithoutCode(t *testing.T) {
	_, err := New(&persona.Persona{Services: map[string]map[string]string{smtp.Name: {"greeting": "hello"}}})
	if err == nil || !strings.Contains(err.Error(), `"greeting"`) {
		t.Errorf("error is %v, expected one that names the class", err)
	}
}

// FuzzSession checks that the emulator ends each exchange exactly once.
func FuzzSession(f *testing.F) {
	f.Add([]byte(strings.Join(listSampleCommands(), "\r\n")))
	f.Add([]byte("AUTH LOGIN\r\nYQ==\r\nYg==\r\nMAIL FROM:<>\r\nRCPT TO:<root>\r\nDATA\r\na\r\n.\r\nBDAT 1 LAST\r\na"))
	shared := newEmulator(f, map[string]string{"starttls": "454 4.7.0 TLS not available"})
	f.Fuzz(func(t *testing.T, stream []byte) {
		current := &session{emulator: shared, binding: protocoltest.Binding}
		protocoltest.StreamParser{Adapter: smtp.Adapter{}, Respond: func(input protocol.Message) []protocol.Message {
			replies, done := current.Respond(input)
			if done {
				replies = replies[:1]
			}
			if (len(replies) == 1) != input.Has(protocol.Submit) {
				t.Fatalf("%d replies to %+v", len(replies), input)
			}
			return replies
		}}.ReadMessages(t, stream, 0)
	})
}

func TestRepeatedParameterIsUnsupported(t *testing.T) {
	current := &session{emulator: newEmulator(t, nil), binding: protocoltest.Binding}
	for _, step := range []struct {
		line      string
		isRefused bool
	}{
		{"EHLO client", false}, {"MAIL FROM:<a@b> ENVID=a envid=a", true}, {"MAIL FROM:<a@b> ENVID=a RET=FULL", false},
		{"RCPT TO:<root> NOTIFY=NEVER NOTIFY=NEVER", true}, {"RCPT TO:<root> NOTIFY=NEVER", false},
	} {
		if replies, _ := current.Respond(dialog{}.addCommands(step.line)[0]); replies[0].IsRefusal() != step.isRefused {
			t.Errorf("%q got %q, expected IsRefusal to be %t", step.line, replies[0].Data, step.isRefused)
		}
	}
}
