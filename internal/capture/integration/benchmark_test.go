package integration

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/protocol"
)

func startDiskCluster(b *testing.B) (*capturetest.Cluster, *writer.Writer) {
	cluster := capturetest.StartCluster(b, capturetest.Options{Machines: []string{"a", "b", "c"}, OnDisk: true})
	return cluster, cluster.NewWriter("proxy")
}

// sleepUntil avoids the millisecond granularity of the runtime's timers.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := unix.NsecToTimespec(int64(remaining))
		_ = unix.Nanosleep(&duration, nil) // The loop resumes an interrupted sleep.
	}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportCosts(b *testing.B, w *writer.Writer, startCPUTime time.Duration) {
	statistics := w.GetStatistics()
	b.ReportMetric(float64(statistics.SentBytes)/float64(statistics.DurableBytes), "copies")
	b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	count := len(latencies)
	slices.Sort(latencies)
	for unit, index := range map[string]int{"p50-ms": count / 2, "p99-ms": count * 99 / 100, "max-ms": count - 1} {
		b.ReportMetric(latencies[index].Seconds()*1000, unit)
	}
}

// BenchmarkExchange measures the time from an input's scheduled start to its
// durability, in an open loop. A fault starts halfway.
func BenchmarkExchange(b *testing.B) {
	for _, test := range []struct {
		name                    string
		interval, chunkInterval time.Duration
		injectFault             func(*capturetest.Node)
	}{
		{name: "1k", interval: time.Millisecond},
		{name: "10k", interval: 100 * time.Microsecond},
		{name: "1k+bulk", interval: time.Millisecond, chunkInterval: 800 * time.Microsecond},
		{name: "1k+bulk+pause", interval: time.Millisecond, chunkInterval: 800 * time.Microsecond, injectFault: func(node *capturetest.Node) { node.NetworkGate.Close() }},
		{name: "1k+bulk+stop", interval: time.Millisecond, chunkInterval: 800 * time.Microsecond, injectFault: (*capturetest.Node).Stop},
	} {
		b.Run(test.name, func(b *testing.B) {
			cluster, w := startDiskCluster(b)
			var background, exchanges sync.WaitGroup
			defer background.Wait()
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			if test.chunkInterval > 0 {
				background.Go(func() { uploadChunks(ctx, openSession(w), test.chunkInterval) })
			}
			latencies, data := make([]time.Duration, b.N), make([]byte, 256)
			start, startCPUTime := time.Now(), measureCPUTime(b)
			for index := range b.N {
				if index == b.N/2 && test.injectFault != nil {
					background.Go(func() { test.injectFault(cluster.Nodes[0]) })
				}
				scheduled, attacker := start.Add(time.Duration(index)*test.interval), openSession(w)
				sleepUntil(scheduled)
				exchanges.Add(1)
				attacker.AppendMessage(protocol.Output, protocol.Message{Data: data})
				attacker.AppendWire(data[:keystrokeSize])
				attacker.NotifyDurable(attacker.AppendMessage(protocol.Input, protocol.Message{Data: data[:keystrokeSize]}), func() {
					latencies[index] = time.Since(scheduled)
					exchanges.Done()
				})
			}
			exchanges.Wait()
			reportLatencies(b, latencies)
			reportCosts(b, w, startCPUTime)
		})
	}
}

func uploadChunks(ctx context.Context, uploader *session, interval time.Duration) {
	chunk := make([]byte, chunkSize)
	for scheduled := time.Now(); ctx.Err() == nil && uploader.WaitCapacity(ctx) == nil; scheduled = scheduled.Add(interval) {
		sleepUntil(scheduled)
		uploader.AppendWire(chunk)
		uploader.StartFlush()
	}
}

// BenchmarkUpload measures the durable throughput of one session.
func BenchmarkUpload(b *testing.B) {
	_, w := startDiskCluster(b)
	uploader, chunk, startCPUTime := openSession(w), make([]byte, chunkSize), measureCPUTime(b)
	b.SetBytes(chunkSize)
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		if err := uploader.WaitCapacity(b.Context()); err != nil {
			b.Fatal(err)
		}
		uploader.AppendWire(chunk)
	}
	if err := w.Flush(b.Context()); err != nil {
		b.Fatal(err)
	}
	b.StopTimer()
	reportCosts(b, w, startCPUTime)
}

// BenchmarkRepair stores one MiB for each iteration, erases a disk, and measures
// the repair and the exchanges that run beside it, with 41 MB/s of uploads.
func BenchmarkRepair(b *testing.B) {
	for _, mibPerSecond := range []uint32{16, 0} {
		b.Run(fmt.Sprint("limit=", mibPerSecond), func(b *testing.B) {
			cluster := capturetest.StartCluster(b, capturetest.Options{Machines: []string{"a", "b", "c"}, OnDisk: true, RepairMiBPerSecond: mibPerSecond})
			w, erased := cluster.NewWriter("proxy"), cluster.Nodes[0]
			uploader, chunk := openSession(w), make([]byte, chunkSize)
			for index := 0; index < b.N<<20/chunkSize && uploader.WaitCapacity(b.Context()) == nil; index++ {
				uploader.AppendWire(chunk)
			}
			lostBytes := erased.RequestStatus(transport.OperationStatus).StoredBytes
			erased.Stop()
			erased.Directory = b.TempDir()
			erased.Start()

			var background sync.WaitGroup
			var latencies []time.Duration
			ctx, cancel := context.WithCancel(b.Context())
			background.Go(func() { uploadChunks(ctx, uploader, 800*time.Microsecond) })
			background.Go(func() { latencies = timeKeystrokes(ctx, w) })
			start := time.Now()
			erased.WaitForCatchUp()
			b.ReportMetric(time.Since(start).Seconds(), "repair-s")
			b.ReportMetric(float64(lostBytes)/1e6, "lost-MB")
			cancel()
			background.Wait()
			reportLatencies(b, latencies)
		})
	}
}

// timeKeystrokes sends one keystroke a millisecond in an open loop, until ctx ends.
func timeKeystrokes(ctx context.Context, w *writer.Writer) (latencies []time.Duration) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	for scheduled := time.Now(); ctx.Err() == nil; scheduled = scheduled.Add(time.Millisecond) {
		sleepUntil(scheduled)
		attacker := openSession(w)
		pending.Add(1)
		attacker.NotifyDurable(attacker.appendRecord(keystrokeSize), func() {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(scheduled))
		})
	}
	pending.Wait()
	return latencies
}
