package visit

import (
	"context"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// BenchmarkAppend has a proxy and three owners with directories in one process, so it omits the network.
func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct{ deltaSize, batchSize int }{{200, 1}, {32 << 10, 64}} {
		b.Run(fmt.Sprintf("%dx%dB", load.batchSize, load.deltaSize), func(b *testing.B) {
			owners := map[string]*Directory{}
			for _, name := range threeAgents.Agents {
				owners[name] = NewDirectory(returnTTL)
				defer owners[name].OpenStore(b.TempDir())()
			}
			client := NewClient(func(_ context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
				return owners[name].Join(binding), nil
			})
			client.SetOwners(threeAgents, returnTTL)
			m := joinSession(client, 0, "writer")
			defer m.Leave()
			delta, version := protocol.Delta{Payload: make([]byte, load.deltaSize)}, uint64(0)
			b.SetBytes(int64(load.deltaSize * load.batchSize))
			startTime := measureCPUMicroseconds(b)
			for b.Loop() {
				for range load.batchSize {
					version++
					m.Append(version, delta)
				}
				testenv.RequireNoError(b, m.WaitForVersion(b.Context(), version))
			}
			b.ReportMetric((measureCPUMicroseconds(b)-startTime)/float64(b.N), "cpu-µs/op")
		})
	}
}

func measureCPUMicroseconds(b *testing.B) float64 {
	var usage unix.Rusage
	testenv.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}
