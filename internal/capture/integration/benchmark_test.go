package integration

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/capture/capturetest"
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
			slices.Sort(latencies)
			for unit, index := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
				b.ReportMetric(latencies[index].Seconds()*1000, unit)
			}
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
