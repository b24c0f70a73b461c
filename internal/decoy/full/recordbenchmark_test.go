package full

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/decoy"
)

// measureRecords reports the median time and the mean compressed size of the record that follows each call of change.
func measureRecords(b *testing.B, log *recordLog, change func()) {
	var durations []time.Duration
	size := 0
	for b.Loop() {
		change()
		log.data = nil
		startTime := time.Now()
		log.takeRecord()
		if durations = append(durations, time.Since(startTime)); len(log.data) > 0 {
			size += getCompressedSize(log.data)
		}
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(float64(size/len(durations)), "bytes")
}

func BenchmarkShellRecord(b *testing.B) {
	machine := startMachine(b, Options{Limits: Limits{CPUPercent: 400}})
	for _, setup := range [][2]string{
		{"small", ":"},
		{"10000-files", "for d in /tmp/{1..100}; do mkdir $d; (cd $d; touch {1..100}); done"},
		{"50MB-once-mapped", "head -c 50M /dev/urandom >/tmp/large; " + mappedWrite + " /tmp/large"},
		{"50MB", "head -c 50M /dev/urandom >/tmp/large"},
	} {
		for _, change := range [][2]string{{"none", ":"}, {"append", "echo x >>/tmp/f"}, {"create", "mktemp"}, {"append-to-large", "echo x >>/tmp/large"}} {
			b.Run(setup[0]+"/"+change[0], func(b *testing.B) {
				shell := startRecordedShell(b, machine, 0)
				shell.runCommand(setup[1])
				_, _ = shell.slot.(decoy.RecordingSlot).TakeRecord(b.Context(), io.Discard) // It may exceed its budget.
				takeSnapshot(b, shell.slot)
				measureRecords(b, &shell.recordLog, func() { shell.runCommand(change[1]) })
			})
		}
	}
}

// BenchmarkUploadRecords reports the time of all records of an SFTP upload, with one for each 2 MiB.
func BenchmarkUploadRecords(b *testing.B) {
	const writeType, chunkSize, window = 6, 32 << 10, 64
	machine, chunk := startMachine(b, Options{Limits: Limits{CPUPercent: 400}}), strings.Repeat("x", chunkSize)
	for _, size := range []int{50 << 20, 200 << 20} {
		b.Run(fmt.Sprint(size>>20, "MiB"), func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				shell := startRecordedShell(b, machine, 0)
				for handle, offset := shell.openSFTPFile("/tmp/upload"), 0; offset < size; offset += chunkSize {
					shell.sendSFTP(writeType, uint32(1), handle, uint64(offset), chunk)
					if shell.readExchange(); (offset+chunkSize)%(window*chunkSize) == 0 {
						startTime := time.Now()
						shell.takeRecord()
						total, shell.data = total+time.Since(startTime), shell.data[:0]
					}
				}
				shell.slot.Close()
			}
			b.ReportMetric(total.Seconds()*1e3/float64(b.N), "record-ms")
		})
	}
}

func BenchmarkDatabaseRecord(b *testing.B) {
	for _, protocolName := range []string{"postgres", "mysql"} {
		options := newDatabaseOptions(b, protocolName)
		options.Limits.CPUPercent = 400 // The start of a server has just used up the default.
		machine := startMachine(b, options)
		b.Run(protocolName+"/base", func(b *testing.B) {
			var log recordLog
			measureRecords(b, &log, func() {
				if log.slot != nil {
					log.slot.Close()
				}
				log = recordLog{t: b, slot: acquireSlot(b, machine, newBinding(protocolName, defaultUsers[protocolName]))}
			})
		})
		for _, statement := range [][2]string{{"none", "SELECT ''"}, {"insert", "INSERT INTO t VALUES (%d)"}, {"create", "CREATE TABLE t%d (v int)"}} {
			b.Run(protocolName+"/"+statement[0], func(b *testing.B) {
				database, count := startRecordedDatabase(b, machine, protocolName), 0
				database.runStatements("CREATE TABLE t (v int)")
				database.takeRecord()
				measureRecords(b, &database.recordLog, func() {
					if count++; statement[0] == "none" {
						database.runStatements(statement[1])
					} else {
						database.runStatements(fmt.Sprintf(statement[1], count))
					}
				})
			})
		}
	}
}
