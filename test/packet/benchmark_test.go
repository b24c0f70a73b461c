package packet_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab/labtest"
)

// measurement is one configuration under test. All sessions are handed off.
type measurement struct {
	*labtest.Lab
	isSpliced bool
}

// BenchmarkModes applies one proxy's share of the peak load to each gate and
// splice mode. Each load has a fixed size: run it with -benchtime 1x.
func BenchmarkModes(b *testing.B) {
	for _, mode := range []struct {
		name         string
		sessions     config.Sessions
		replacements []labtest.Replacement
	}{
		{"ungated", config.Sessions{AckGate: config.GateNFQueue}, []labtest.Replacement{gateOff}},
		{"ebpf", config.Sessions{AckGate: config.GateEBPF}, nil},
		{"nfqueue", config.Sessions{AckGate: config.GateNFQueue}, nil},
		{"packet_splice", config.Sessions{AckGate: config.GateEBPF, PacketSplice: true}, nil},
	} {
		b.Run(mode.name, func(b *testing.B) {
			labtest.Build(b, mode.replacements...)
			b.Setenv("GOMAXPROCS", "4") // for the nodes
			m := measurement{Lab: startLab(b, mode.sessions, mode.replacements...), isSpliced: mode.sessions.PacketSplice}
			b.Run("exchange", m.measureExchanges)
			b.Run("upload", func(b *testing.B) { m.measureTransfer(b, "smtp", 32, (*client).runUpload) })
			b.Run("download", func(b *testing.B) { m.measureTransfer(b, "modbus", 16, (*client).runDownload) })
			b.Run("connection", m.measureConnections)
		})
	}
}

func (m measurement) openSessions(b *testing.B, protocol string, count int) (clients []*client) {
	for range count {
		c := dialService(b, m.Lab, protocol, false)
		if clients = append(clients, c); protocol == "smtp" {
			c.runCommand(b, trigger, 250)
		} else {
			c.writeRegisters(b, 1)
		}
	}
	for index := 0; m.isSpliced && index < count; index++ {
		waitForEvent(b, m.Lab, clients[index], "splice")
	}
	return clients
}

func (m measurement) readProxyCPUSeconds(b *testing.B) float64 {
	const userTimeIndex, ticksPerSecond = 13, 100
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", getProxyPID(b, m.Lab)))
	testenv.RequireNoError(b, err)
	total := 0.0
	for _, field := range strings.Fields(string(stat))[userTimeIndex:][:2] {
		ticks, err := strconv.ParseFloat(field, 64)
		testenv.RequireNoError(b, err)
		total += ticks
	}
	return total / ticksPerSecond
}

// measureExchanges is an open loop whose sessions have Zipf-distributed rates.
func (m measurement) measureExchanges(b *testing.B) {
	const sessionCount, totalRate, harmonicSum, duration = 50, 800, 4.5, 4 * time.Second
	clients, latencies := m.openSessions(b, "modbus", sessionCount), make([][]time.Duration, sessionCount)
	startCPU, start := m.readProxyCPUSeconds(b), time.Now()
	var sessions sync.WaitGroup
	for index, c := range clients {
		drawInterval := func() time.Duration {
			return time.Duration(rand.ExpFloat64() * float64(index+1) * harmonicSum / totalRate * float64(time.Second))
		}
		sessions.Go(func() {
			for offset := drawInterval(); offset < duration; offset += drawInterval() {
				time.Sleep(offset - time.Since(start))
				c.readRegisters(b, 1)
				latencies[index] = append(latencies[index], time.Since(start)-offset)
			}
		})
	}
	sessions.Wait()
	sorted := slices.Concat(latencies...)
	slices.Sort(sorted)
	b.ReportMetric((m.readProxyCPUSeconds(b)-startCPU)*1e6/float64(len(sorted)), "cpu-us/exchange")
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1e3, "p99-ms")
}

func (m measurement) measureTransfer(b *testing.B, protocol string, count int, runTraffic func(*client, testing.TB)) {
	c := m.openSessions(b, protocol, 1)[0]
	startCPU, start := m.readProxyCPUSeconds(b), time.Now()
	gigabits := 0.0
	for range count {
		runTraffic(c, b)
		gigabits += float64(c.sent.Len()+c.received.Len()) * 8 / 1e9
		c.sent.Reset()
		c.received.Reset()
	}
	b.ReportMetric(gigabits/time.Since(start).Seconds(), "Gbps")
	b.ReportMetric((m.readProxyCPUSeconds(b)-startCPU)*1e3/gigabits, "cpu-ms/Gbit")
	b.ReportMetric(float64(c.getTCPInfo(b).Total_retrans), "retransmissions")
}

func (m measurement) measureConnections(b *testing.B) {
	const count = 300
	startCPU := m.readProxyCPUSeconds(b)
	for range count {
		c := dialService(b, m.Lab, "smtp", false)
		c.runCommand(b, "QUIT", 221)
		c.conn.Close()
	}
	b.ReportMetric((m.readProxyCPUSeconds(b)-startCPU)*1e6/count, "cpu-us/connection")
}
