package index

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
)

var (
	commonFileHash     = strings.Repeat("c", 64)
	benchmarkSize      = flag.Int("sessions", 1_000_000, "`count` of sessions that BenchmarkSearch indexes, or searches in an existing index")
	benchmarkDirectory = flag.String("index", "", "`directory` in which BenchmarkSearch keeps its index")
)

// indexSessions puts each command of a session in another transaction, as think time does on a live index.
func indexSessions(b *testing.B, x *Index) {
	const transactionSize, sourceCount = 10_000, 1 << 17
	g, pending, transactionCount := newGenerator(), map[int][]Activity{}, *benchmarkSize/transactionSize
	g.sourceRanks = rand.NewZipf(g.random, 1.01, 1, sourceCount-1)
	for current := 0; current < transactionCount || len(pending) > 0; current++ {
		var files []upload.File
		for index := 0; index < transactionSize && current < transactionCount; index++ {
			due := current
			for _, activity := range g.generateSession(trafficStart.Add(time.Duration(current*transactionSize+index) * peakSessionInterval)) {
				if pending[due] = append(pending[due], activity); activity.Command != "" {
					due++
				}
				if index%12 == 0 && activity.Sequence == 1 {
					files = append(files, upload.File{Session: activity.SessionID, Time: activity.Time, SHA256: commonFileHash})
				}
			}
		}
		testenv.RequireNoError(b, x.runWrite(b.Context(), func(t *transaction) {
			t.applyActivities(pending[current])
			t.saveFiles(files)
		}))
		delete(pending, current)
	}
}

func BenchmarkSearch(b *testing.B) {
	x, startTime := openIndex(b, cmp.Or(*benchmarkDirectory, b.TempDir()), nil), time.Now()
	if len(searchIndex(b, x, "", Page{Limit: 1})) == 0 {
		indexSessions(b, x)
	}
	uniqueCommand := searchIndex(b, x, "command=wget", Page{Limit: 1})[0].ID.String()[24:]
	until := "until=" + trafficStart.Add(time.Duration(*benchmarkSize)*peakSessionInterval).Format(time.RFC3339)
	filter, err := parseQuery(until)
	testenv.RequireNoError(b, err)
	info, err := os.Stat(filepath.Join(x.directory, databaseName))
	testenv.RequireNoError(b, err)
	b.Logf("indexed in %s, to %d MB", time.Since(startTime), info.Size()/1e6)
	for name, listing := range map[string]Listing{"largest": {Order: OrderLargest, Limit: 50}, "new": {NewSince: trafficStart.Add(5 * time.Minute), Order: OrderRarest, Limit: 50}} {
		b.Run("campaigns="+name, func(b *testing.B) {
			for b.Loop() {
				_, _, err := x.ListCampaigns(b.Context(), filter, listing)
				testenv.RequireNoError(b, err)
			}
		})
	}
	for _, field := range slices.DeleteFunc(ListRankedFields(), func(field string) bool { return field == "asn" || field == "country" }) {
		b.Run("top="+field, func(b *testing.B) {
			for b.Loop() {
				_, err := x.RankValues(b.Context(), filter, field, 20)
				testenv.RequireNoError(b, err)
			}
		})
	}
	for _, query := range []string{
		"", "until=2027-01-01 00:05", "source=198.18.0.0", "source=198.18.19.130", "source=198.18.0.0/17&target=203.0.113.0/25&port=25",
		"source=2001:db8::/33", "target=203.0.113.200", "protocol=ssh", "user=admin", "password=guess4990", "user=admin&password=guess4990",
		"user=root&protocol=mysql", "outcome=aborted", "outcome=none", "tier=full&state=open&login=accepted",
		"file-hash=" + strings.Repeat("a", 64), "file-hash=" + commonFileHash, "file-hash=" + commonFileHash + "&outcome=aborted&state=open",
		"command=wget", "command=w", "command=" + uniqueCommand, "command=xmrig", "command=wget&protocol=mysql",
		"command=chmod +x&outcome=aborted&source=198.18.1.0/24", "command=e&outcome=aborted&state=open",
		"command=uname -s -m", "command=/tmp/proc", "command=ls -lh $(which ls -lh", "command=~", "command= ~",
		`command-regex=\d{9}z?\s{3}`, `password-regex=^x\d`, "campaign=0123456789abcdef", "exclude=command=wget&exclude=user=admin",
		"command=uname -s -m&source=198.18.0.0/17&target=203.0.113.0/25&port=22&user=root&password=secret&outcome=none&state=closed",
	} {
		b.Run(strings.ReplaceAll(query, "/", "_"), func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				searchTime := time.Now()
				b.ReportMetric(float64(len(searchIndex(b, x, until+"&"+query, Page{Limit: 100, NewestFirst: true}))), "sessions")
				slowest = max(slowest, time.Since(searchTime))
			}
			b.ReportMetric(slowest.Seconds()*1000, "max-ms")
		})
	}
}
