package pool

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func runOnBothMachines(b *testing.B, run func(*testing.B, *Pool)) {
	b.Run("remote", func(b *testing.B) { run(b, startCluster(b, 1).startPool(b)) })
	b.Run("local", func(b *testing.B) {
		const shortcutSetupTime = 100 * time.Millisecond
		p := startCluster(b, 1).startPoolOn(b, "machine-0")
		time.Sleep(shortcutSetupTime)
		run(b, p)
	})
}

func BenchmarkOpen(b *testing.B) {
	runOnBothMachines(b, func(b *testing.B, p *Pool) {
		for b.Loop() {
			openLease(b, p, newRequest(protocol.Cheap)).Close()
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	runOnBothMachines(b, func(b *testing.B, p *Pool) {
		lease := openLease(b, p, newRequest(protocol.Cheap))
		for b.Loop() {
			readSlotID(b, lease)
		}
	})
}

func BenchmarkUpload(b *testing.B) {
	runOnBothMachines(b, func(b *testing.B, p *Pool) {
		lease := openLease(b, p, newRequest(protocol.Cheap))
		piece := protocol.Message{Data: make([]byte, 32<<10)}
		b.SetBytes(int64(len(piece.Data)))
		for b.Loop() {
			testenv.RequireNoError(b, lease.Write(piece))
		}
	})
}
