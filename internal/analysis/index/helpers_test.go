package index

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

var trafficStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func openIndex(t testing.TB, directory string, log *reader.Reader) *Index {
	t.Helper()
	x, err := Open(directory, log)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { x.Close() })
	return x
}

// parseQuery parses criteria such as "user=root&port=22", which are not URL-encoded.
func parseQuery(query string) (Filter, error) {
	values := url.Values{}
	for pair := range strings.SplitSeq(query, "&") {
		name, value, _ := strings.Cut(pair, "=")
		values.Add(name, value)
	}
	return ParseFilter(values)
}

func searchIndex(t testing.TB, x *Index, query string, page Page) []Summary {
	t.Helper()
	filter, err := parseQuery(query)
	testenv.RequireNoError(t, err)
	summaries, err := x.Search(t.Context(), filter, page)
	testenv.RequireNoError(t, err)
	return summaries
}

// generator makes sessions with skewed sources and passwords, and 3.6 commands
// on average, of which a third occur in no other session.
type generator struct {
	random             *rand.Rand
	ranks, sourceRanks *rand.Zipf
}

func newGenerator() generator {
	random := rand.New(rand.NewPCG(1, 2))
	ranks := rand.NewZipf(random, 1.01, 1, 4999)
	return generator{random: random, ranks: ranks, sourceRanks: ranks}
}

var generatedCommands = []string{
	"uname -s -v -n -r -m", "whoami", "w", "free -m | grep Mem | awk '{print $2, $3}'", "cat /proc/mounts | head -n 3", "ls -lh $(which ls)",
	"echo UNIQUE-$((6*7))", "chmod +x /tmp/.uUNIQUE; stat -c %F /tmp/.uUNIQUE", "wget -q -O /tmp/.aUNIQUE http://files.example.test/a",
}

func (g generator) generateSession(startTime time.Time) (activities []Activity) {
	id := record.GetFirstSessionID(startTime)
	binary.BigEndian.PutUint64(id[8:], g.random.Uint64())
	addActivity := func(details event.Event, command string) {
		count := len(activities)
		activities = append(activities, Activity{SessionID: id, Sequence: uint64(count + 1), Time: startTime.Add(time.Duration(count) * time.Millisecond), Event: details, Command: command})
	}
	rank, protocolName, port := g.sourceRanks.Uint64(), "ssh", uint16(22)
	if g.random.IntN(5) == 0 {
		protocolName, port = "mysql", 3306
	}
	source := netip.AddrFrom4([4]byte{198, 18 + byte(rank>>16), byte(rank >> 8), byte(rank)})
	if rank%16 == 15 {
		source = netip.MustParseAddr(fmt.Sprintf("2001:db8:%x::1", rank%(1<<16)))
	}
	addActivity(event.Connect{
		Protocol: protocolName, Persona: "web", Proxy: "proxy-1", Source: netip.AddrPortFrom(source, 40000),
		Target: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(g.ranks.Uint64())}), port),
	}, "")
	addActivity(event.Login{Method: "password", User: "admin", Credential: fmt.Sprint("guess", g.ranks.Uint64())}, "")
	if protocolName == "ssh" && g.random.IntN(3) == 0 {
		addActivity(event.Login{Method: "password", User: "root", Credential: "secret", Success: true}, "")
		addActivity(event.Attach{Decoy: "ssh-1", Tier: "cheap"}, "")
		for range g.random.IntN(28) {
			addActivity(nil, strings.ReplaceAll(generatedCommands[g.random.IntN(len(generatedCommands))], "UNIQUE", id.String()[24:]))
		}
		if outcome := g.random.IntN(60); outcome < 3 {
			addActivity(event.HandoffBegin{}, "")
			if outcome < 2 {
				addActivity(event.HandoffAbort{Cause: "divergence", Command: "df -h", Diff: "-1\n+2\n"}, "")
			}
			if outcome > 0 {
				addActivity(event.Commit{Decoy: "full-1", Tier: "full", Cause: event.CauseHandoff}, "")
			}
		}
	}
	if g.random.IntN(50) > 0 {
		addActivity(event.Close{}, "")
	}
	return activities
}
