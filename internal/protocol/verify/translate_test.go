package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

func newTranslatingLeg(t testing.TB) *leg {
	current := newLeg(t)
	current.requireMatch("sleep 300 & echo $! >/tmp/job.pid; cat /tmp/job.pid", "<pid:4312>\n", "50000\n")
	current.requireMatch("mktemp -d", "/tmp/tmp.AAAAAAAAAA\n", "/tmp/tmp.BBBBBBBBBB\n")
	current.requireMatch("R=$RANDOM; echo $R > /tmp/seed; echo $R", "<random:6316>\n", "29999\n")
	return current
}

func TestTranslateInputReplacesIdentifiers(t *testing.T) {
	replacer := strings.NewReplacer("4312", "50000", "AAAAAAAAAA", "BBBBBBBBBB", "6316", "29999")
	for _, command := range []string{
		"kill 4312", "kill -9 77 4312", "kill -s TERM 4312 && echo ok", "kill -- -4312", "/bin/kill -0 '4312'", "wait 4312", "ps 4312",
		"ps -p 4312 -o comm=", "ps -o comm= -fp 1,4312", "ps aux | grep 4312", "cat /proc/4312/cmdline", "renice 5 -p 4312", "P=4312; kill $P",
		"cd /tmp/tmp.AAAAAAAAAA/x", "ls /tmp/d6316", "ls f6316.sh", "test $R = 6316", `[ "$P" -eq 4312 ]`,
	} {
		input, expected := newTranslatingLeg(t).translateCommand(command), replacer.Replace(command)
		if input.Command != expected || string(input.Data) != expected || !input.Has(protocol.Translated) {
			t.Errorf("%q became %q with data %q and flags %b", command, input.Command, input.Data, input.Flags)
		}
	}
}

func TestIdentifiersSurviveASnapshot(t *testing.T) {
	current := newTranslatingLeg(t)
	snapshot.Register(shell.Codec{})
	externals := getCatalog(t).NameExternals()
	encoded, err := snapshot.Encode(&current.Verifier, externals)
	testenv.RequireNoError(t, errors.Join(err, snapshot.Decode(encoded, &current.Verifier, externals)))
	const command, expected = "kill 4312; cd /tmp/tmp.AAAAAAAAAA", "kill 50000; cd /tmp/tmp.BBBBBBBBBB"
	if actual := current.translateCommand(command).Command; actual != expected {
		t.Errorf("%q became %q, expected %q", command, actual, expected)
	}
}

func TestTranslateInputKeepsUnrelatedNumbers(t *testing.T) {
	for _, command := range []string{
		"seq 4312", "seq 50000", "head -c 4312 f", "kill 43120", "kill 14312", "kill 77; sleep 4312", "mkdir -p 4312", "nc -l -p 4312", "echo 6316",
		"ps aux; mkdir -p 4312", "ps aux | head -n 4312", "dd if=/proc/version bs=4312",
	} {
		if input := newTranslatingLeg(t).translateCommand(command); input.Command != command || string(input.Data) != command || input.Has(protocol.Translated) {
			t.Errorf("%q became %q", command, input.Command)
		}
	}
}

func TestTranslateOutput(t *testing.T) {
	for _, current := range []replyCase{
		{"echo $!", "4312\n", "50000\n"},
		{"pwd; echo $P $R", "/tmp/tmp.AAAAAAAAAA\n4312 6316\n", "/tmp/tmp.BBBBBBBBBB\n50000 29999\n"},
		{"printenv R", "6316\n", "29999\n"},
		{"cat seed", "6316\n", "29999\n"},
		{"cat /tmp/job.pid", "4312\n", "50000\n"},
		{"ls", "\x1b[01;34mtmp.AAAAAAAAAA\x1b[0m\r\n", "\x1b[01;34mtmp.BBBBBBBBBB\x1b[0m\r\n"},
		{"ls /proc/4312/x", "ls: cannot access '/proc/4312/x'\n", "ls: cannot access '/proc/50000/x'\n"},
		{"ls /proc", "1\n4312\nacpi\n", "1\n50000\nacpi\n"},
		{"cat /proc/4312/stat", "4312 (sleep) S 1 4312 1 0 -1 50000\n", "50000 (sleep) S 1 50000 1 0 -1 50000\n"},
		{"ps -o pid= -p 4312", "   4312\n", "  50000\n"},
		{"ps aux", "root        4312  0.0  0.0  50000  4312 ?        S    19:56   0:00 sleep 50000\n", "root       50000  0.0  0.0  50000  4312 ?        S    19:56   0:00 sleep 50000\n"},
		{"seq 50000", "4312\n29999\n50000\n", "4312\n29999\n50000\n"},
		{"echo $HOME; seq 50000", "/root\n4312\n29999\n50000\n", "/root\n4312\n29999\n50000\n"},
		{"cat numbers", "29999\n50000\n", "29999\n50000\n"},
		{"ls -l", "-rw-r--r-- 1 root root 50000 Jan  7 19:56 f\n", "-rw-r--r-- 1 root root 50000 Jan  7 19:56 f\n"},
	} {
		if actual := newTranslatingLeg(t).translateReply(current.command, current.actual); actual != current.expected {
			t.Errorf("%q: the attacker sees %q, expected %q", current.command, actual, current.expected)
		}
	}
}

func TestOpaqueDataAndKeysAreNotTranslated(t *testing.T) {
	const text = "kill 4312 tmp.AAAAAAAAAA tmp.BBBBBBBBBB"
	current, opaque, keys := newTranslatingLeg(t), newStream(text), newStream(text)
	opaque.Flags |= protocol.Opaque
	keys.Flags |= protocol.Interactive
	for _, message := range []protocol.Message{current.TranslateInput(opaque), current.TranslateOutput(opaque), current.TranslateInput(keys)} {
		if string(message.Data) != text {
			t.Errorf("a message with flags %b became %q", message.Flags, message.Data)
		}
	}
	enter := current.TranslateInput(protocol.Message{Kind: shell.KindData, Flags: keys.Flags | protocol.Submit, Data: []byte("\r"), Command: "kill 4312"})
	if enter.Command != "kill 50000" || string(enter.Data) != "\r" || !enter.Has(protocol.Translated) {
		t.Errorf("the Enter key became %+v", enter)
	}
}

func TestHandleOfOpaqueWriteIsTranslated(t *testing.T) {
	newPacket := func(flags protocol.Flags, packetType, handle byte, rest string) protocol.Message {
		data := append([]byte{0, 0, 0, byte(13 + len(rest)), packetType, 0, 0, 0, 1, 0, 0, 0, 4, 0, 0, 0, handle}, rest...)
		return protocol.Message{Kind: shell.KindSFTP, Flags: flags, Data: data}
	}
	const handleReply, writeRequest, contents = 102, 6, "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x0aAAAAAAAAAA"
	current := newTranslatingLeg(t)
	exchange := verify.Exchange{Expected: []protocol.Message{newPacket(0, handleReply, 0, "")}, Actual: []protocol.Message{newPacket(0, handleReply, 7, "")}}
	if divergence := current.Compare(exchange); divergence != nil {
		t.Fatal(divergence)
	}
	actual := current.TranslateInput(newPacket(protocol.Opaque, writeRequest, 0, contents))
	if expected := newPacket(protocol.Opaque, writeRequest, 7, contents); !bytes.Equal(actual.Data, expected.Data) {
		t.Errorf("the write is %q, expected %q", actual.Data, expected.Data)
	}
}

// TestTranslationIsPermutation covers collisions between mapped and unmapped PIDs.
func TestTranslationIsPermutation(t *testing.T) {
	const firstPID, pidCount = 100, 12
	for seed := range uint64(50) {
		random, current := rand.New(rand.NewPCG(seed, 0)), newLeg(t)
		expectedPIDs, actualPIDs := random.Perm(pidCount), random.Perm(pidCount)
		for index := range random.IntN(pidCount) {
			current.requireMatch("echo $!", fmt.Sprintln(firstPID+expectedPIDs[index]), fmt.Sprintln(firstPID+actualPIDs[index]))
		}
		for pid := firstPID; pid < firstPID+pidCount; pid++ {
			shown := current.translateReply("echo $!", fmt.Sprint(pid))
			if command := current.translateCommand("kill " + shown).Command; command != fmt.Sprint("kill ", pid) {
				t.Fatalf("seed %d: process %d is shown as %s, but that gives %q", seed, pid, shown, command)
			}
		}
	}
}

func TestTranslationMovesReportedFields(t *testing.T) {
	actual := newTranslatingLeg(t).TranslateOutput(newOutput("<gauge:1> <pid:50000> <gauge:2> <pid:50000> <gauge:3>"))
	if expected := newOutput("<gauge:1> <pid:4312> <gauge:2> <pid:4312> <gauge:3>"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the output is %+v, expected %+v", actual, expected)
	}
}

func TestEmptyMapDoesNotAllocate(t *testing.T) {
	current, output := newLeg(t), newStream("4312\n")
	input := protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte("kill 4312"), Command: "kill 4312"}
	count := testing.AllocsPerRun(100, func() {
		current.TranslateInput(input)
		current.TranslateOutput(output)
		current.TranslateOutput(protocol.EndMarker(0))
	})
	if count != 0 {
		t.Errorf("an exchange allocates %.0f times", count)
	}
}

func TestRepeatedTokenIsTranslatedAcrossMessages(t *testing.T) {
	const line = "/tmp/tmp.BBBBBBBBBB/B\n"
	reply := strings.Repeat(line, 3)
	for boundary := len(line); boundary < len(reply); boundary++ {
		current := newTranslatingLeg(t)
		current.translateCommand("find /tmp")
		actual := string(current.TranslateOutput(newStream(reply[:boundary])).Data) + string(current.TranslateOutput(newStream(reply[boundary:])).Data)
		if actual != strings.Repeat("/tmp/tmp.AAAAAAAAAA/B\n", 3) {
			t.Errorf("boundary %d: the attacker sees %q", boundary, actual)
		}
	}
}

func TestStoredTimeSurvivesHandoff(t *testing.T) {
	const seen, replayed = "1800000000\n", "1800000060\n"
	for command, expected := range map[string]string{"T=$(date +%s); echo $T": seen, "cat time": seen, "date +%s": replayed} {
		current := newLeg(t)
		current.lag = time.Minute
		current.requireMatch(command, "<epoch:1800000000>\n", replayed)
		if stored, now := current.translateReply("echo $T", replayed), current.translateReply("echo $(date +%s)", replayed); stored != expected || now != replayed {
			t.Errorf("after %q the variable is %q and the clock %q, expected %q and %q", command, stored, now, expected, replayed)
		}
	}
}

func TestComputedVariableIsNotTranslated(t *testing.T) {
	current := newTranslatingLeg(t)
	for _, step := range []replyCase{
		{"i=49999; while [ $i -lt 50001 ]; do echo $i; i=$((i+1)); done", "49999\n50000\n", "49999\n50000\n"},
		{"s=$(wc -c < f)", "", ""},
		{"echo $s", "50000\n", "50000\n"},
		{"s=$!; echo $s", "4312\n", "50000\n"},
	} {
		if actual := current.translateReply(step.command, step.actual); actual != step.expected {
			t.Errorf("%q: the attacker sees %q, expected %q", step.command, actual, step.expected)
		}
	}
}

func TestArchiveIsNotTranslated(t *testing.T) {
	current, header := newTranslatingLeg(t), "tmp/tmp.BBBBBBBBBB/"+strings.Repeat("\x00", 81)
	if actual := current.translateReply("tar cf - /tmp", header); actual != header {
		t.Errorf("the header became %.30q", actual)
	}
	if actual := current.translateReply("find /tmp -print0", "/tmp\x00/tmp/tmp.BBBBBBBBBB\x00"); !strings.Contains(actual, "AAAAAAAAAA") {
		t.Errorf("the names %q are not translated", actual)
	}
}

func TestPostgresOperandIsTranslatedOnlyWithASystemObject(t *testing.T) {
	current := &leg{Verifier: getCatalog(t).NewVerifier("postgres", shell.Codec{}), t: t}
	current.requireMatch("", "<pid:4312> <oid:16391>", "50000 16386")
	for query, isTranslated := range map[string]bool{
		"delete from products where pid = 4312": false, "delete from orders where oid = 16391": false,
		"select * from pg_stat_activity where pid = 4312": true, "select * from pg_class where oid = 16391": true,
	} {
		if actual := current.translateCommand(query).Command; (actual != query) != isTranslated {
			t.Errorf("%q became %q", query, actual)
		}
	}
}
