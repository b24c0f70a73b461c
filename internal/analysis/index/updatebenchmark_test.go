package index

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	random "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	// peakSessionInterval gives 1,400 sessions and 5,000 commands a second.
	peakSessionInterval = time.Second / 1400
	thinkTime           = 300 * time.Millisecond
	// Each upload has 3.3 MB and runs at 1 MB/s.
	uploadPieceSize, uploadPieceCount = 32 << 10, 100
	uploadPieceInterval               = uploadPieceSize * time.Microsecond
	probeInterval                     = 50 * time.Millisecond
)

// peakLoad writes to a capture log on a schedule, for as many seconds as its
// benchmark has iterations.
type peakLoad struct {
	b      *testing.B
	writer *writer.Writer
	index  *Index
	tasks  sync.WaitGroup
	// seed makes the sessions differ from those of other cells.
	seed uint64
	// isProbing times a sample of records, from their scheduled time until a search finds them.
	isProbing bool

	mutex      sync.Mutex
	delays     map[string][]time.Duration
	fileHashes []string
}

func runAtEachUploadRate(b *testing.B, run func(load *peakLoad, megabytesPerSecond int)) {
	for _, megabytesPerSecond := range []int{0, 100, 375} {
		b.Run(fmt.Sprint(megabytesPerSecond, "MBps"), func(b *testing.B) {
			cluster := capturetest.StartCluster(b, capturetest.Options{Machines: []string{"a", "b", "c"}, OnDisk: true})
			run(&peakLoad{b: b, writer: cluster.NewWriter("proxy-1"), index: openIndex(b, b.TempDir(), cluster.NewReader()), delays: map[string][]time.Duration{}}, megabytesPerSecond)
		})
	}
}

func BenchmarkFreshnessAtPeak(b *testing.B) {
	runAtEachUploadRate(b, func(load *peakLoad, megabytesPerSecond int) {
		ctx, cancel := context.WithCancel(b.Context())
		var following sync.WaitGroup
		following.Go(func() { load.index.Follow(ctx) })
		load.isProbing = true
		load.writeTraffic(megabytesPerSecond)
		cancel()
		following.Wait()
		for name, delays := range load.delays {
			slices.Sort(delays)
			load.b.ReportMetric(delays[len(delays)/2].Seconds(), name+"-p50-s")
			load.b.ReportMetric(delays[len(delays)-1].Seconds(), name+"-max-s")
		}
	})
}

// BenchmarkBacklog indexes a finished log. It reports the seconds of traffic per second,
// and the cores that the index and the nodes' scans need to keep up.
func BenchmarkBacklog(b *testing.B) {
	runAtEachUploadRate(b, func(load *peakLoad, megabytesPerSecond int) {
		b := load.b
		load.writeTraffic(megabytesPerSecond)
		startTime, startCPUTime := time.Now(), getCPUTime(b)
		var updates errgroup.Group
		updates.Go(func() error { return load.index.Update(b.Context()) })
		testenv.RequireNoError(b, errors.Join(load.index.UpdateFiles(b.Context()), updates.Wait()))
		b.ReportMetric(float64(b.N)/time.Since(startTime).Seconds(), "x-real-time")
		b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()/float64(b.N), "cores")
		for _, hash := range load.fileHashes {
			if !load.hasFile(hash) {
				b.Fatalf("no session has file %s", hash)
			}
		}
	})
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	testenv.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (l *peakLoad) writeTraffic(megabytesPerSecond int) {
	g := newGenerator()
	g.random = random.New(random.NewPCG(1, 2+l.seed))
	l.scheduleTasks(peakSessionInterval, func(index int, dueTime time.Time) {
		activities := g.generateSession(dueTime)
		l.tasks.Go(func() { l.writeSession(activities) })
		if l.isProbing && index%100 == 0 {
			l.tasks.Go(func() { l.probeSession(activities[0].SessionID, dueTime) })
		}
	})
	if megabytesPerSecond > 0 {
		l.scheduleTasks(uploadPieceCount*uploadPieceInterval/time.Duration(megabytesPerSecond), func(index int, dueTime time.Time) {
			l.tasks.Go(func() { l.writeUpload(dueTime, index%20 == 0) })
		})
	}
	l.tasks.Wait()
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

func (l *peakLoad) writeSession(activities []Activity) {
	stream := l.writer.OpenStream(activities[0].SessionID)
	defer stream.Close()
	for _, activity := range activities {
		if activity.Event != nil {
			stream.AppendEvent(activity.Event)
			continue
		}
		time.Sleep(thinkTime)
		appendWire(stream, make([]byte, 200))
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: activity.Command, Data: []byte(activity.Command)})
		stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Data: make([]byte, 200)})
	}
}

func (l *peakLoad) probeSession(id record.SessionID, dueTime time.Time) {
	for err := ErrNotFound; errors.Is(err, ErrNotFound); _, err = l.index.FindSession(l.b.Context(), id.String()) {
		time.Sleep(probeInterval)
	}
	l.addDelay("session", dueTime)
}

func (l *peakLoad) hasFile(hash string) bool {
	return len(searchIndex(l.b, l.index, "file-hash="+hash, Page{Limit: 1})) > 0
}

// exchangeKeys logs the start of an SSH session, and returns the client's encrypter.
func (l *peakLoad) exchangeKeys(stream *writer.Stream) *packet.Stream {
	keys := packet.Keys{Cipher: "aes128-gcm@openssh.com", Key: make([]byte, 16), IV: make([]byte, 12)}
	secret, err := json.Marshal(map[string]any{"version": 1, "input": keys})
	encrypter := packet.NewCleartextStream()
	stream.AppendEvent(event.Connect{Protocol: "ssh"})
	appendWire(stream, []byte("SSH-2.0-test\r\n"))
	stream.AppendEvent(event.Secret{Format: "ssh-keys", Data: secret})
	appendWire(stream, encrypter.SealPacket(append(make([]byte, packet.HeaderSize), wire.NewKeys), 0))
	if err := errors.Join(err, encrypter.ChangeKeys(keys, false)); err != nil {
		l.b.Error(err)
	}
	return encrypter
}

func (l *peakLoad) writeUpload(dueTime time.Time, isSampled bool) {
	stream, piece, digest := l.writer.OpenStream(record.NewSessionID()), make([]byte, uploadPieceSize), sha256.New()
	defer stream.Close()
	_, _ = rand.Read(piece)
	encrypter := l.exchangeKeys(stream)
	header := binary.BigEndian.AppendUint64(append(make([]byte, packet.HeaderSize), wire.ChannelData), uploadPieceSize)
	var sealed []byte
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: "cat > a"})
	for index := uint64(0); index < uploadPieceCount && stream.WaitCapacity(l.b.Context()) == nil; index++ {
		dueTime = dueTime.Add(uploadPieceInterval)
		time.Sleep(time.Until(dueTime))
		sealed = encrypter.SealPacket(append(append(sealed[:0], header...), piece...), 0)
		appendWire(stream, sealed)
		if stream.AppendLocatedInput(protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: piece}, index*uploadPieceSize); isSampled {
			digest.Write(piece)
		}
	}
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindEOF})
	if stream.WaitDurable(l.b.Context(), stream.AppendEvent(event.Close{})) != nil || !isSampled {
		return
	}
	hash := fmt.Sprintf("%x", digest.Sum(nil))
	l.mutex.Lock()
	l.fileHashes = append(l.fileHashes, hash)
	l.mutex.Unlock()
	for l.addDelay("durable", dueTime); l.isProbing && !l.hasFile(hash); {
		time.Sleep(probeInterval)
	}
	l.addDelay("hash", dueTime)
}
