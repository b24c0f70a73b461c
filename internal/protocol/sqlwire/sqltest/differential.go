package sqltest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/verify"
)

// RunExchange sends inputs and returns the output up to an End or a close.
func RunExchange(t testing.TB, conn protocol.Conn, inputs ...protocol.Message) (reply []protocol.Message) {
	t.Helper()
	testenv.RequireNoError(t, conn.Write(inputs...))
	for {
		output, err := conn.Read()
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return reply
		}
		testenv.RequireNoError(t, err)
		if reply = append(reply, output); output.Has(protocol.End) {
			return reply
		}
	}
}

// OpenSession opens a session that ends with the test.
func OpenSession(t testing.TB, open protocoltest.Opener, binding protocol.Binding) protocol.Conn {
	t.Helper()
	conn, err := open(binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// Pair is one session on an emulator and its replay on a real server.
type Pair struct {
	t                testing.TB
	emulator, server protocol.Conn
	verifier         *verify.Verifier
}

// OpenPair opens both sessions and requires their greetings to match.
func OpenPair(t testing.TB, name string, codec protocol.Codec, openEmulator, openServer protocoltest.Opener, binding protocol.Binding) *Pair {
	t.Helper()
	catalog, err := verify.LoadCatalog()
	testenv.RequireNoError(t, err)
	p := &Pair{t, OpenSession(t, openEmulator, binding), OpenSession(t, openServer, binding), catalog.NewVerifier(name, codec)}
	p.ExpectMatch()
	return p
}

// ExpectMatch checks that the emulator supports inputs and that the server's
// reply passes verification. It returns the emulator's reply.
func (p *Pair) ExpectMatch(inputs ...protocol.Message) []protocol.Message {
	p.t.Helper()
	exchange := verify.Exchange{Expected: RunExchange(p.t, p.emulator, inputs...), LagUncertainty: time.Minute}
	for _, input := range inputs {
		exchange.Command += input.Command
	}
	exchange.Actual = p.runTranslated(inputs)
	if hasUnsupported(exchange.Expected) {
		p.t.Errorf("%.200q is flagged as unsupported", exchange.Command)
	} else if divergence := p.verifier.Compare(exchange); divergence != nil {
		p.t.Errorf("%.200q: %s\n%s", exchange.Command, divergence.Reason, divergence.Diff)
	}
	return exchange.Expected
}

// ExpectUnsupported checks that the emulator flags the first output for inputs.
func (p *Pair) ExpectUnsupported(inputs ...protocol.Message) {
	p.t.Helper()
	if reply := RunExchange(p.t, p.emulator, inputs...); len(reply) == 0 || !hasUnsupported(reply[:1]) {
		p.t.Errorf("%.200q is not flagged as unsupported", inputs[0].Command)
	}
}

// RunPromoted returns the server's reply as the attacker sees it after a handoff.
func (p *Pair) RunPromoted(inputs ...protocol.Message) []protocol.Message {
	p.t.Helper()
	reply := p.runTranslated(inputs)
	for index, output := range reply {
		reply[index] = p.verifier.TranslateOutput(output)
	}
	return reply
}

func (p *Pair) runTranslated(inputs []protocol.Message) []protocol.Message {
	var translated []protocol.Message
	for _, input := range inputs {
		translated = append(translated, p.verifier.TranslateInput(input))
	}
	return RunExchange(p.t, p.server, translated...)
}

func hasUnsupported(reply []protocol.Message) bool {
	return slices.ContainsFunc(reply, func(output protocol.Message) bool { return output.Has(protocol.Unsupported) })
}

// ExpectText checks the text values of reply, joined by spaces.
func ExpectText(t testing.TB, codec protocol.Codec, reply []protocol.Message, expected string) {
	t.Helper()
	if actual := GetText(codec, reply); actual != expected {
		t.Errorf("the reply is %.300q, expected %q", actual, expected)
	}
}

// GetText returns the text values of reply, joined by spaces.
func GetText(codec protocol.Codec, reply []protocol.Message) string {
	return strings.Join(strings.Fields(string(verify.ExtractText(codec, reply))), " ")
}

// CompareGeneratedQueries checks sessions of random queries, some of which have
// several statements. extra holds templates for GenerateStatement.
func CompareGeneratedQueries(t *testing.T, openPair func(t *testing.T, seed int) *Pair, newQuery func(string) protocol.Message, extra ...string) {
	const sessionCount, queryCount = 20, 250
	for seed := range sessionCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			pair, random := openPair(t, seed), rand.New(rand.NewPCG(uint64(seed), 0))
			for index := 0; index < queryCount && !t.Failed(); index++ {
				query := GenerateStatement(random, extra...)
				for random.IntN(4) == 0 {
					query += "; " + GenerateStatement(random)
				}
				pair.ExpectMatch(newQuery(query))
			}
		})
	}
}

// GenerateStatement returns a statement that both emulators support, or one of
// extra. In a template, "#" is a number and "%" a table.
func GenerateStatement(random *rand.Rand, extra ...string) string {
	templates := append([]string{
		"BEGIN", "COMMIT", "commit", "ROLLBACK", "DROP TABLE %", "SELECT #", "SELECT * FROM %", "SELECT count(*) FROM %",
		"CREATE TEMPORARY TABLE % (id int, body text)", "INSERT INTO % VALUES (#, 'a#')", "insert into % values (#, NULL), (7, 'it''s')",
		"UPDATE % SET body = 'a#' WHERE id = #", "DELETE FROM % WHERE id = #", "SELECT body FROM % WHERE id = #",
	}, extra...)
	statement := strings.ReplaceAll(templates[random.IntN(len(templates))], "%", fmt.Sprint("t", random.IntN(2)))
	for strings.Contains(statement, "#") {
		statement = strings.Replace(statement, "#", fmt.Sprint(random.IntN(3)), 1)
	}
	return statement
}

// CompareHandshakes checks that the addresses server and relay answer request
// equally, apart from matches of volatile, which sees each byte as one character.
func CompareHandshakes(t testing.TB, server, relay string, volatile *regexp.Regexp, request []byte) {
	t.Helper()
	readReply := func(address string) string {
		var characters []rune
		for _, value := range sendHandshake(t, address, request) {
			characters = append(characters, rune(value))
		}
		return volatile.ReplaceAllString(string(characters), "$1$2$3")
	}
	if expected, actual := readReply(server), readReply(relay); actual != expected {
		t.Errorf("request %q:\nexpected %q\nactual   %q", request, expected, actual)
	}
}

// sendHandshake sends request, half-closes, and returns all that the server at
// address sends before it closes or resets the connection.
func sendHandshake(t testing.TB, address string, request []byte) []byte {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	testenv.RequireNoError(t, err)
	defer socket.Close()
	testenv.RequireNoError(t, socket.SetDeadline(time.Now().Add(testenv.HangTimeout)))
	_, err = socket.Write(request)
	testenv.RequireNoError(t, err)
	_ = socket.(*net.TCPConn).CloseWrite() // It fails after a reset.
	reply, err := io.ReadAll(socket)
	if !errors.Is(err, syscall.ECONNRESET) {
		testenv.RequireNoError(t, err)
	}
	return reply
}

// MutateBytes returns a copy of data with one byte replaced, removed or inserted,
// or with its end removed.
func MutateBytes(random *rand.Rand, data []byte) []byte {
	data = slices.Clone(data)
	const values = "\x00\x01\x05,=anpy \x7f\xff"
	index, value := random.IntN(len(data)), values[random.IntN(len(values))]
	switch random.IntN(5) {
	case 0:
		return data[:index]
	case 1:
		return slices.Delete(data, index, index+1)
	case 2:
		return slices.Insert(data, index, value)
	default:
		data[index] = value
		return data
	}
}

// CheckStream parses stream as one direction of a connection. Any split must
// give the same messages, and the codec must keep them well-formed.
func CheckStream(t testing.TB, adapter protocol.Adapter, host *Host, direction protocol.Direction, stream []byte, seed uint64) []protocol.Message {
	t.Helper()
	readMessages := func(seed uint64) (messages []protocol.Message) {
		var conn protocol.Conn
		var err error
		if socket := protocoltest.NewSocket(stream, seed); direction == protocol.Input {
			conn, _, err = adapter.Accept(t.Context(), socket, host)
		} else {
			conn, err = adapter.Connect(t.Context(), socket, protocol.Server{})
		}
		if err != nil {
			return nil
		}
		defer conn.Close()
		return ReadAll(conn)
	}
	expected, actual := readMessages(0), readMessages(seed)
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("seed %d gives %+v, expected %+v", seed, actual, expected)
	}
	CheckCodec(t, adapter, direction, expected)
	return expected
}

// ReadAll returns the messages of conn up to the first error.
func ReadAll(conn protocol.Conn) (messages []protocol.Message) {
	for {
		message, err := conn.Read()
		if err != nil {
			return messages
		}
		messages = append(messages, message)
	}
}

// CheckCodec requires an identity rewrite to keep each of messages, and any
// other rewrite to leave its argument unmodified.
func CheckCodec(t testing.TB, codec protocol.Codec, direction protocol.Direction, messages []protocol.Message) {
	t.Helper()
	for _, message := range messages {
		original := bytes.Clone(message.Data)
		codec.Rewrite(direction, message, func(protocol.Value) []byte { return []byte("42") })
		if kept := codec.Rewrite(direction, message, func(value protocol.Value) []byte { return value.Data }); !bytes.Equal(kept.Data, original) {
			t.Fatalf("rewriting changed %q to %q", original, kept.Data)
		}
	}
}

// CheckEmulator sends inputs and requires at most one End for each exchange.
func CheckEmulator(t testing.TB, conn protocol.Conn, inputs []protocol.Message) {
	t.Helper()
	// Write fails only after the test has closed conn.
	go func() {
		_ = conn.Write(append(slices.Clip(inputs), protocol.Message{Kind: protocol.KindCloseWrite})...)
	}()
	openCount := 1 // The greeting.
	for _, input := range inputs {
		if !input.Has(protocol.Continue) {
			openCount++
		}
	}
	for _, output := range ReadAll(conn) {
		if output.Has(protocol.End) {
			openCount--
		}
		if openCount < 0 || len(output.Data) > protocol.MaxDataSize {
			t.Fatalf("an output of %d bytes leaves %d exchanges open", len(output.Data), openCount)
		}
	}
}
