package standin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// pidResponder answers each command with a line that has a volatile field.
type pidResponder struct{}

func (pidResponder) Respond(input protocol.Message) ([]protocol.Message, bool) {
	return []protocol.Message{
		{Channel: input.Channel, Kind: shell.KindData, Flags: protocol.Stream | protocol.Opaque, Data: []byte("echo\r\n")},
		{Channel: input.Channel, Kind: shell.KindData, Flags: protocol.Stream, Data: []byte("pid 42\r\n"), Fields: []protocol.Field{{Offset: 4, Length: 2, Type: "pid"}}},
		{Channel: input.Channel, Kind: shell.KindData, Flags: protocol.Stream | protocol.End, Data: []byte("# ")},
	}, false
}

// preparedConn records when its last PrepareWrite ended.
type preparedConn struct {
	protocol.Conn
	prepareTime *time.Time
}

func (c preparedConn) PrepareWrite([]protocol.Message) error {
	*c.prepareTime = time.Now()
	return nil
}

// openSession returns a wrapped connection, and a function that closes it and
// returns the journaled exchanges.
func openSession(t *testing.T, injections string) (protocol.Conn, func() []journal.Exchange) {
	t.Helper()
	return openSessionOn(t, protocol.Cheap, protocol.Binding{}, injections)
}

func openSessionOn(t *testing.T, tier protocol.Tier, binding protocol.Binding, injections string) (protocol.Conn, func() []journal.Exchange) {
	t.Helper()
	directory := t.TempDir()
	options := Options{InjectFile: filepath.Join(directory, "inject.yaml"), JournalDirectory: directory}
	if err := os.WriteFile(options.InjectFile, []byte("version: 1\ninject: "+injections), 0o600); err != nil {
		t.Fatal(err)
	}
	standIn, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	conn := standIn.Wrap(preparedConn{decoy.NewConn(pidResponder{}), new(time.Time)}, Decoy{Name: "ssh-1", Tier: tier, Count: 1}, binding, shell.Codec{})
	return conn, func() (exchanges []journal.Exchange) {
		conn.Close()
		if err := standIn.Close(); err != nil {
			t.Fatal(err)
		}
		paths, _ := filepath.Glob(filepath.Join(directory, journal.FilePattern))
		if err := journal.ReadFile(paths[0], func(entry journal.Entry) {
			if entry.Exchange != nil {
				exchanges = append(exchanges, *entry.Exchange)
			}
		}); err != nil {
			t.Fatal(err)
		}
		return exchanges
	}
}

func newCommand(line string) protocol.Message {
	return protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(line), Command: line}
}

func TestInjectionsAlterTheReplyAndTheJournal(t *testing.T) {
	conn, closeSession := openSession(t, `[
  {name: first, role: cheap, delay_ms: 2},
  {name: second, role: cheap, match: '^ps', delay_ms: {uniform: [3, 3]}, find: '^', replace: 'emulated '},
  {name: other_command, role: cheap, match: uname, delay_ms: 100},
  {name: other_role, role: full, delay_ms: 100},
  {name: no_command, role: cheap, share: 0, delay_ms: 100},
  {name: no_decoy, role: cheap, decoy_share: 0.9, delay_ms: 100}]`)
	if err := conn.Write(newCommand("ps")); err != nil {
		t.Fatal(err)
	}
	var text, pid string
	for range 3 {
		output, err := conn.Read()
		if err != nil {
			t.Fatal(err)
		}
		text += string(output.Data)
		for _, field := range output.Fields {
			pid = string(output.Data[field.Offset:][:field.Length])
		}
	}
	if text != "echo\r\nemulated pid 42\r\n# " || pid != "42" {
		t.Errorf("the reply is %q with field %q", text, pid)
	}
	exchange := closeSession()[0]
	if diff := cmp.Diff([]journal.Text{{Kind: uint8(shell.KindData), Data: []byte("emulated pid 42\r\n# ")}}, exchange.Reply); diff != "" {
		t.Error(diff)
	}
	if exchange.Command != "ps" || exchange.InjectedDelay != 5*time.Millisecond || exchange.ServiceTime < exchange.InjectedDelay {
		t.Errorf("the journaled exchange is %+v", exchange)
	}
}

func TestOnlyDelaysOfReplayedExecChannelsOverlap(t *testing.T) {
	const delay = 300 * time.Millisecond
	for _, test := range []struct {
		tier        protocol.Tier
		secondFlags protocol.Flags
		overlaps    bool
	}{{protocol.Full, protocol.Emulated, true}, {protocol.Full, 0, false}, {protocol.Cheap, protocol.Emulated, false}} {
		conn, closeSession := openSessionOn(t, test.tier, protocol.Binding{Protocol: "ssh"}, "[{name: all, role: "+string(test.tier)+", delay_ms: 300}]")
		first, second := newCommand("id"), newCommand("w")
		first.Flags, second.Flags, second.Channel = first.Flags|protocol.Emulated, second.Flags|test.secondFlags, 2
		err := conn.Write(first, second)
		for index := 0; index < 6 && err == nil; index++ {
			_, err = conn.Read()
		}
		if err != nil {
			t.Fatal(err)
		}
		exchanges := closeSession()
		gap := time.Duration(exchanges[1].InputTime - exchanges[0].InputTime)
		if gap < delay != test.overlaps || min(exchanges[0].ServiceTime, exchanges[1].ServiceTime) < delay {
			t.Errorf("%+v: the commands were taken %s apart, and journaled as %+v", test, gap, exchanges)
		}
	}
}

func TestUnansweredCommandIsJournaledAtClose(t *testing.T) {
	conn, closeSession := openSession(t, "[]")
	if err := conn.Write(newCommand("id")); err != nil {
		t.Fatal(err)
	}
	if exchanges := closeSession(); len(exchanges) != 1 || exchanges[0].Command != "id" || exchanges[0].ServiceTime != 0 {
		t.Errorf("the journaled exchanges are %+v", exchanges)
	}
}

func TestDecoyShareIsRoundedDown(t *testing.T) {
	for share, expected := range map[float64]int{0: 0, 0.009: 0, 0.29: 29, 0.555: 55, 1: 100} {
		injection := compiledInjection{Injection: Injection{Role: protocol.Full, DecoyShare: &share}}
		selectedCount := 0
		for index := range 100 {
			if injection.appliesTo(Decoy{Tier: protocol.Full, Index: index, Count: 100}) {
				selectedCount++
			}
		}
		if selectedCount != expected {
			t.Errorf("decoy_share %v selects %d of 100 decoys, expected %d", share, selectedCount, expected)
		}
	}
}

func TestServiceTimeExcludesPreparation(t *testing.T) {
	conn, closeSession := openSession(t, "[]")
	if err := conn.Write(newCommand("ps")); err != nil {
		t.Fatal(err)
	}
	prepareTime := *conn.(*leg).conn.(preparedConn).prepareTime
	if inputTime := time.Unix(0, closeSession()[0].InputTime); prepareTime.IsZero() || inputTime.Before(prepareTime) {
		t.Errorf("the service time starts at %s, and the preparation ended at %s", inputTime, prepareTime)
	}
}
