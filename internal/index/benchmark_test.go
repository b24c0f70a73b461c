package index

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/event"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/testenv"
)

const (
	// peakSessionInterval gives 1,400 sessions and 5,000 commands a second.
	peakSessionInterval = time.Second / 1400
	// Each upload has 3.3 MB and runs at 1 MB/s.
	uploadPieceSize, uploadPieceCount = 32 << 10, 100
	uploadPieceInterval               = uploadPieceSize * time.Microsecond
	probeInterval                     = 50 * time.Millisecond
)

func BenchmarkSearchOfAMillion(b *testing.B) {
	const sessionCount, transactionSize = 1_000_000, 10_000
	x, g, startTime := openIndex(b, b.TempDir(), nil), newGenerator(), time.Now()
	var oldestUniqueCommand string
	for first := 0; first < sessionCount; first += transactionSize {
		var activities []Activity
		for index := range transactionSize {
			activities = append(activities, g.generateSession(trafficStart.Add(time.Duration(first+index)*peakSessionInterval))...)
		}
		if first == 0 {
			oldestUniqueCommand = activities[slices.IndexFunc(activities, func(a Activity) bool { return strings.HasPrefix(a.Command, "wget") })].Command
		}
		testenv.RequireNoError(b, x.runWrite(b.Context(), func(t *transaction) { t.applyActivities(activities) }))
	}
	info, err := os.Stat(filepath.Join(x.directory, databaseName))
	testenv.RequireNoError(b, err)
	b.Logf("indexed %d sessions in %s, to %d MB", sessionCount, time.Since(startTime), info.Size()/1e6)
	for _, query := range []string{
		"", "until=2027-01-01 00:05", "source=198.18.0.0", "source=198.18.19.130", "source=198.18.0.0/17&target=203.0.113.0/25&port=25",
		"user=admin&password=guess4990", "user=root&protocol=mysql", "outcome=aborted", "command=wget", "command=" + oldestUniqueCommand,
		"command=wget&protocol=mysql", "command=xmrig", "command=chmod +x&outcome=aborted&source=198.18.1.0/24", "file-hash=" + strings.Repeat("a", 64),
		"command=uname -s -m", "command=/tmp/proc", "command=ls -lh $(which ls -lh", "command=~",
	} {
		b.Run(strings.ReplaceAll(query, "/", "_"), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(searchIndex(b, x, query, Page{Limit: 100, NewestFirst: true}))), "sessions")
			}
		})
	}
}

// peakLoad writes to a capture log on a schedule, and times records from their
// scheduled time until a search finds them.
type peakLoad struct {
	b      *testing.B
	writer *writer.Writer
	index  *Index
	tasks  sync.WaitGroup

	mutex  sync.Mutex
	delays map[string][]time.Duration
}

// BenchmarkFreshnessAtPeak runs for as many seconds as it has iterations.
func BenchmarkFreshnessAtPeak(b *testing.B) {
	for _, megabytesPerSecond := range []int{0, 100, 375} {
		b.Run(fmt.Sprint(megabytesPerSecond, "MBps"), func(b *testing.B) {
			cluster := capturetest.StartCluster(b, capturetest.Options{Machines: []string{"a", "b", "c"}, OnDisk: true})
			load := &peakLoad{b: b, writer: cluster.NewWriter("proxy-1"), index: openIndex(b, b.TempDir(), cluster.NewReader()), delays: map[string][]time.Duration{}}
			ctx, cancel := context.WithCancel(b.Context())
			var following sync.WaitGroup
			following.Go(func() { load.index.Follow(ctx) })
			g := newGenerator()
			load.scheduleTasks(peakSessionInterval, func(index int, dueTime time.Time) { load.writeSession(g.generateSession(dueTime), index%100 == 0) })
			if megabytesPerSecond > 0 {
				load.scheduleTasks(uploadPieceCount*uploadPieceInterval/time.Duration(megabytesPerSecond), func(index int, dueTime time.Time) {
					load.tasks.Go(func() { load.writeUpload(dueTime, index%20 == 0) })
				})
			}
			load.tasks.Wait()
			cancel()
			following.Wait()
			for name, delays := range load.delays {
				slices.Sort(delays)
				b.ReportMetric(delays[len(delays)/2].Seconds(), name+"-p50-s")
				b.ReportMetric(delays[len(delays)-1].Seconds(), name+"-max-s")
			}
		})
	}
}

func (l *peakLoad) scheduleTasks(interval time.Duration, run func(index int, dueTime time.Time)) {
	l.tasks.Go(func() {
		startTime := time.Now()
		for index := range int(time.Duration(l.b.N) * time.Second / interval) {
			dueTime := startTime.Add(time.Duration(index) * interval)
			time.Sleep(time.Until(dueTime))
			run(index, dueTime)
		}
	})
}

func (l *peakLoad) addDelay(name string, dueTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delays[name] = append(l.delays[name], time.Since(dueTime))
}

func (l *peakLoad) writeSession(activities []Activity, isProbed bool) {
	stream := l.writer.OpenStream(activities[0].SessionID)
	defer stream.Close()
	for _, activity := range activities {
		if activity.Event != nil {
			stream.AppendEvent(activity.Event)
			continue
		}
		stream.AppendWire(make([]byte, 200))
		stream.ReportRead(make([]byte, 200))
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: activity.Command, Data: []byte(activity.Command)})
		stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Data: make([]byte, 200)})
	}
	if isProbed {
		l.tasks.Go(func() {
			for err := ErrNotFound; errors.Is(err, ErrNotFound); _, err = l.index.FindSession(l.b.Context(), activities[0].SessionID.String()) {
				time.Sleep(probeInterval)
			}
			l.addDelay("session", activities[0].Time)
		})
	}
}

func (l *peakLoad) writeUpload(dueTime time.Time, isProbed bool) {
	stream, piece, digest := l.writer.OpenStream(record.NewSessionID()), make([]byte, uploadPieceSize), sha256.New()
	defer stream.Close()
	_, _ = rand.Read(piece)
	stream.AppendEvent(event.Connect{Protocol: smtp.Name})
	stream.AppendMessage(protocol.Input, smtp.NewCommand(fmt.Append(nil, "BDAT ", uploadPieceSize*uploadPieceCount)))
	for index := 0; index < uploadPieceCount && stream.WaitCapacity(l.b.Context()) == nil; index++ {
		dueTime = dueTime.Add(uploadPieceInterval)
		time.Sleep(time.Until(dueTime))
		if appendBody(stream, piece); isProbed {
			digest.Write(piece)
		}
	}
	stream.AppendMessage(protocol.Input, smtp.NewCommand([]byte("BDAT 0 LAST")))
	if stream.WaitDurable(l.b.Context(), stream.AppendEvent(event.Close{})) != nil || !isProbed {
		return
	}
	l.addDelay("durable", dueTime)
	for query := fmt.Sprintf("file-hash=%x", digest.Sum(nil)); len(searchIndex(l.b, l.index, query, Page{Limit: 1})) == 0; {
		time.Sleep(probeInterval)
	}
	l.addDelay("hash", dueTime)
}
