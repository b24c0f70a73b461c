package verify_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

const (
	firstUUID  = "3f1c2a9e-5b7d-4e10-9a64-0c8d2e7b41f5"
	secondUUID = "c87e13a5-af2c-4cec-ad54-e9c38ecdcd15"
	thirdUUID  = "fde819cb-155f-4ab0-a2bb-27153ff28924"
)

type replyCase struct{ command, expected, actual string }

func TestVolatileFieldsMatch(t *testing.T) {
	for _, current := range []replyCase{
		{"x", "7963 <gauge:985>\n", "7963 1012\n"},
		{"x", "used <gauge:985>M of 7963M\n", "used 12M of 7963M\n"},
		{"x", "a   <gauge:985>  b\n", "a  1012  b\n"},
		{"x", "<temp_name:/tmp/tmp.tHH9UH6Rao>\n", "/tmp/tmp.kVUZviWxDu\n"},
		{"free", "Mem:    7963     985    6000\n", "Mem:    7963    1012     900\n"},
		{"df", "Filesystem Size   Used Avail Use% On\ntmpfs      9000 999999  5000  10% /\n", "Filesystem Size    Used Avail Use% On\ntmpfs      9000 1000003  4990  10% /\n"},
		{"sleep 400 & echo pid=$!", "\x1b[?2004l\r[1] 4312\r\npid=4312\r\n# ", "\x1b[?2004l\r[1] 50000\r\npid=50000\r\n# "},
		{"mktemp /var/tmp/a.XXXXXXXX", "/var/tmp/a.tHH9UH6R\n", "/var/tmp/a.kVUZviWx\n"},
		{"cat /proc/sys/kernel/random/uuid", firstUUID + "\n", secondUUID + "\n"},
		{"grep MHz /proc/cpuinfo", "cpu MHz\t\t: 2596.124\n", "cpu MHz\t\t: 3100.5\n"},
		{"time true", "\nreal\t0m0.001s\n", "\nreal\t0m0.004s\n"},
		{"date", "Thu Dec 31 23:59:59 UTC 2026\n", "Fri Jan  1 00:00:00 UTC 2027\n"},
		{"uptime", " 23:59:59 up 59 min,  1 user,  load average: 9.05, 0.91, 3.05\n", " 00:00:01 up  1:00,  1 user,  load average: 10.05, 0.91, 3.05\n"},
		{"ps -eo pid,comm", "    PID COMMAND\n     56 ps\n", "    PID COMMAND\n   1256 ps\n"},
	} {
		newLeg(t).requireMatch(current.command, current.expected, current.actual)
	}
}

func TestOtherDifferencesDiverge(t *testing.T) {
	for _, current := range []replyCase{
		{"x", "7963 <gauge:985>\n", "7964 985\n"},
		{"x", "<gauge:985>\n", "many\n"},
		{"x", "<gauge:root>\n", "985\n"},
		{"x", "<undeclared:985>\n", "986\n"},
		{"x", "<random:985>\n", "40000\n"},
		{"x", "<pid:985>\n", "0985\n"},
		{"x", "<pid:1>\n", "2\n"},
		{"x", "a <gauge:985> b\n", "a  986 b\n"},
		{"x", "<gauge:985>\n", "986"},
		{"x", "<gauge:985>\n", "986\r\n"},
		{"x", "<temp_name:/tmp/tmp.tHH9UH6Rao>\n", "/var/tmp.kVUZviWxDu\n"},
		{"x", "<pid:50> <pid:50>\n", "60 61\n"},
		{"x", "<pid:50> <pid:51>\n", "60 60\n"},
		{"echo $$; nproc", "50\n6\n", "50\n8\n"},
		{"nproc; echo $RANDOM", "6\n50\n", "8\n50\n"},
		{"LANG=C nproc; echo $$", "6\n50\n", "8\n50\n"},
		{"echo $$ $(nproc)", "50 6\n", "50 8\n"},
		{"echo $$ | wc -c", "3\n", "5\n"},
		{"echo $((RANDOM * 2))", "50\n", "52\n"},
		{"pgrep -c sshd", "2\n", "3\n"},
		{"pgrep sshd | grep -c 1", "2\n", "3\n"},
		{"free -m | awk '{print $3, $2}'", "985 7963\n", "985 7964\n"},
		{"free -m | awk '{print $2}'", "7963\n", "7964\n"},
		{"df -h", "overlay 252G 21G 71G 23% /\n", "overlay 251G 21G 71G 23% /\n"},
		{"df -h", "overlay 252G 21G 71G 23% /\n", "overlay  252G 22G 71G 23% /\n"},
		{"cat /proc/stat", "btime 1796352036\n", "btime 1796352096\n"},
		{"mktemp; which python3", "/usr/bin/python3\n", "/usr/bin/python2\n"},
		{"cd /proc/sys/kernel; cat random/uuid random/boot_id", firstUUID + "\n", secondUUID + "\n"},
		{"date", "Thu Jan  7 19:56:08 UTC 2027\n", "Thu Jan  7 19:56:09 CET 2027\n"},
		{"date", "Thu Jan  7 19:56:08 UTC 2027\n", "Fri Jan  7 19:56:09 UTC 2027\n"},
		{"date", "Thu Jan 07 19:56:08 UTC 2027\n", "Thu Jan  7 19:56:09 UTC 2027\n"},
		{"date -d @1799352036 +%s", "1799352036\n", "1799352037\n"},
		{"ls -l", "-rw-r--r-- 1 root root 1092 Jan  7 19:56 f\n", "-rw-r--r-- 1 root root 1094 Jan  7 19:56 f\n"},
		{"netstat -tln", "tcp 0 0 0.0.0.0:40000 0.0.0.0:* LISTEN\n", "tcp 0 0 0.0.0.0:40001 0.0.0.0:* LISTEN\n"},
		{"ps ax", "     56 ?        S      0:00 a\n", "     56 ?        Z      0:00 a\n"},
	} {
		newLeg(t).requireDivergence(current.command, current.expected, current.actual)
	}
}

func TestClockMustFollowReplayLag(t *testing.T) {
	current := newLeg(t)
	current.lag = 100 * time.Second
	current.requireMatch("T=$(date +%s); echo $T", "1799352000\n", "1799352101\n")
	current.requireDivergence("date +%s", "1799352000\n", "1799352010\n")
	current.requireDivergence("date +%s", "1799352000\n", "1799352110\n")
	current.lag = 0
	current.requireMatch("echo $T", "<epoch:1799352000>\n", "1799352101\n")
	current.requireDivergence("date +%s", "1799352200\n", "1799352190\n")
}

func TestIdentifiersStayConsistent(t *testing.T) {
	current := newLeg(t)
	current.requireMatch("echo $$", "50\n", "50\n")
	current.requireDivergence("echo $$", "50\n", "51\n")
	current.requireMatch("echo $!", "60\n", "70\n")
	current.requireDivergence("echo $!", "60\n", "60\n")
	current.requireDivergence("echo $!", "61\n", "70\n")
	current.requireMatch("kill 60", "bash: kill: (60) - No such process\n", "bash: kill: (70) - No such process\n")
	current.requireMatch("echo $TOKEN", "<uuid:"+firstUUID+">\n", secondUUID+"\n")
	current.requireMatch("cat f", "token="+firstUUID, "token="+secondUUID)
	current.requireDivergence("echo $TOKEN", "<uuid:"+firstUUID+">\n", thirdUUID+"\n")
	// Nothing stores these values, so a repeat is a coincidence.
	current.requireMatch("echo $RANDOM", "<random:5>\n", "6\n")
	current.requireMatch("echo $RANDOM", "<random:5>\n", "7\n")
}

func TestDivergentReplyAddsNoIdentifier(t *testing.T) {
	current := newLeg(t)
	current.requireDivergence("x", "<pid:60>\na\n", "70\nb\n")
	current.requireMatch("echo $!", "60\n", "71\n")
}

func TestUnorderedRowsKeepEqualIdentifiers(t *testing.T) {
	const first, second = "     10 root 20 0 1 2 3 S 0.0 0.0 0:00.03 sshd\n", "     20 root 20 0 4 5 6 S 0.0 0.0 0:00.20 sshd\n"
	current := newLeg(t)
	current.requireMatch("top -bn1", first+second, second+first)
	current.requireDivergence("top -bn1", first+second, first+first)
	if input := current.translateCommand("kill 10"); input.Command != "kill 10" {
		t.Errorf("the rows were crossed: the command is %q", input.Command)
	}
}

func TestMessageStructure(t *testing.T) {
	stderr := protocol.Message{Kind: shell.KindStderr, Flags: protocol.Stream, Data: []byte("e")}
	newStatus := func(text string) protocol.Message {
		return protocol.Message{Kind: shell.KindExitStatus, Data: []byte(text)}
	}
	makeOpaque := func(message protocol.Message) protocol.Message {
		message.Flags |= protocol.Opaque
		return message
	}
	type reply = []protocol.Message
	for name, current := range map[string]struct {
		expected, actual reply
		matches          bool
	}{
		"interleaving":    {reply{newStream("a"), stderr, newStream("b")}, reply{stderr, newStream("ab"), protocol.EndMarker(0)}, true},
		"flags":           {reply{makeOpaque(newStream("x\r\n")), newOutput("<gauge:1>")}, reply{newStream("x\r\n2")}, true},
		"opaque field":    {reply{makeOpaque(newOutput("<gauge:1>"))}, reply{newStream("2")}, false},
		"other stream":    {reply{newStream("e")}, reply{stderr}, false},
		"exit status":     {reply{newStatus("0")}, reply{newStatus("1")}, false},
		"missing message": {reply{newStatus("0")}, nil, false},
		"extra message":   {nil, reply{newStatus("0")}, false},
		"raw bytes":       {reply{{Kind: protocol.KindRaw, Data: []byte("a")}}, reply{{Kind: protocol.KindRaw, Data: []byte("b")}}, false},
	} {
		if divergence := newLeg(t).Compare(verify.Exchange{Expected: current.expected, Actual: current.actual}); (divergence == nil) != current.matches {
			t.Errorf("%s: the result is %+v, expected a match: %t", name, divergence, current.matches)
		}
	}
}

func TestVerdictIsIndependentOfStreamSplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	splitStream := func(text string) (pieces []protocol.Message) {
		for piece := range slices.Chunk([]byte(text), 1+random.IntN(40)) {
			pieces = append(pieces, newStream(string(piece)))
		}
		return pieces
	}
	for _, pair := range slices.Repeat(readCorpus(t, "ssh*.jsonl"), 10) {
		exchange := verify.Exchange{Command: pair.Input, Expected: splitStream(pair.ReplyA), Actual: splitStream(pair.ReplyB), LagUncertainty: corpusLag}
		if divergence := newLeg(t).Compare(exchange); (divergence == nil) != (pair.Expected == "match") {
			t.Errorf("%s is labelled %s, but the result is %+v", pair.ID, pair.Expected, divergence)
		}
	}
}

func TestDiffIsBoundedAndInert(t *testing.T) {
	filler := strings.Repeat("line\n", 100_000)
	divergence := newLeg(t).compare("x", filler+"a\x1b[2J\u009b\n"+filler, filler+"b\n"+filler)
	if divergence == nil {
		t.Fatal("the replies match")
	}
	if !strings.HasPrefix(divergence.Reason, "line 100001:") || !strings.Contains(divergence.Diff, `-a\x1b[2J\u009b\n`+"\n+b") || len(divergence.Diff) > 8192 {
		t.Errorf("unexpected divergence: %+v", divergence)
	}
}

func TestUnorderedLinesMustBeEqual(t *testing.T) {
	catalog, err := verify.LoadCatalog()
	if err != nil {
		t.Fatal(err)
	}
	newReply := func(text string) []protocol.Message {
		return []protocol.Message{{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte(text)}}
	}
	for current, isMatch := range map[replyCase]bool{
		{"COMMAND DOCS", "a\nb\nb\n", "b\na\nb\n"}: true,
		{"COMMAND DOCS", "a\nb\nb\n", "b\na\na\n"}: false,
		{"LRANGE COMMAND 0 1", "a\nb\n", "b\na\n"}: false,
	} {
		exchange := verify.Exchange{Command: current.command, Expected: newReply(current.expected), Actual: newReply(current.actual)}
		if divergence := catalog.NewVerifier("redis", shell.Codec{}).Compare(exchange); (divergence == nil) != isMatch {
			t.Errorf("%q: the divergence is %v, expected a match: %t", current, divergence, isMatch)
		}
	}
}
