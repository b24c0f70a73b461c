package learn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/session/pace"
)

// unprobedCommands have classes that timedCommands lacks.
var unprobedCommands = []string{
	"cat /proc/cpuinfo | grep name | wc -l", "uname -m; nproc; id", "echo $(whoami)", "ps aux | grep ssh | head -n 1", "free | tail -n 1", "lscpu | grep -i model",
	"touch /tmp/a && chmod 700 /tmp/a", "cp /etc/passwd /tmp/b; mv /tmp/b /tmp/e", "df | awk '{print $1}'", "date | sha256sum | cut -c1-8", "which sh || pwd", "tail -n 1 /etc/issue",
	"w | wc -l", "A=$(date +%s); echo $A > /tmp/c", "ls -la / | grep tmp", "ls -lh $(which ls)", "uptime; free -m; df -h", "mkdir /tmp/d; rm -r /tmp/d",
}

func computeDistance(first, second []float64) float64 {
	return stat.KolmogorovSmirnov(slices.Sorted(slices.Values(first)), nil, slices.Sorted(slices.Values(second)), nil)
}

// BenchmarkPacing reports Kolmogorov-Smirnov distances between draws and the
// sandbox. One iteration runs each command once. The static model has only the
// persona, and the adaptive one also observes the probed commands.
func BenchmarkPacing(b *testing.B) {
	const interval = 5 * time.Millisecond
	open := openSandbox(b)
	learned, err := Learn(b.Context(), open, Options{Protocols: []string{"ssh"}, TimingRoundCount: 12, TimingInterval: interval})
	testenv.RequireNoError(b, err)
	for mode, run := range map[string]func(*probe.Client, string) probe.Reply{"exec": (*probe.Client).RunCommand, "terminal": (*probe.Client).TypeLine} {
		b.Run(mode, func(b *testing.B) {
			var timed timingConn
			client, err := timed.openClient(b.Context(), (&service{ServiceReport: ServiceReport{Protocol: "ssh"}, openFull: open}).openSession)
			testenv.RequireNoError(b, err)
			client.StartTerminal("dumb", 500)
			static, adaptive, samples := pace.New(learned), pace.New(learned), map[string][]float64{}
			commands := slices.Concat(timedCommands, unprobedCommands)
			for b.Loop() {
				for _, index := range rand.Perm(len(commands)) {
					time.Sleep(interval)
					run(client, commands[index])
					set, latency := "unprobed", timed.readTime.Sub(timed.sendTime)
					draws := map[string]time.Duration{"": latency, "-static": static.Draw("ssh", timed.input), "-adaptive": adaptive.Draw("ssh", timed.input)}
					if index < len(timedCommands) {
						set = "probed"
						adaptive.Observe("ssh", timed.input, latency)
					}
					for source, drawn := range draws {
						samples[set+source] = append(samples[set+source], float64(drawn))
					}
				}
			}
			testenv.RequireNoError(b, client.Close())
			for _, set := range []string{"probed", "unprobed"} {
				for _, source := range []string{"-static", "-adaptive"} {
					b.ReportMetric(computeDistance(samples[set], samples[set+source]), set+source)
				}
			}
		})
	}
}
