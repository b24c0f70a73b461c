package index

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
)

// BenchmarkCells is BenchmarkBacklog with the peak's sessions and 100 MB/s of uploads in each cell. It
// compares an index for each cell with one for all.
func BenchmarkCells(b *testing.B) {
	for _, cellCount := range []int{1, 2, 4} {
		b.Run(fmt.Sprint(cellCount, "cells"), func(b *testing.B) {
			cells := []string{"a", "b", "c", "d"}[:cellCount]
			cluster := capturetest.StartCluster(b, capturetest.Options{Machines: []string{"1", "2", "3"}, Cells: cells, OnDisk: true})
			var indexes []*Index
			var traffic sync.WaitGroup
			for position, cell := range cells {
				load := &peakLoad{b: b, writer: cluster.NewCellWriter(cell, "proxy"), seed: uint64(position), delays: map[string][]time.Duration{}}
				traffic.Go(func() { load.writeTraffic(100) })
				indexes = append(indexes, openIndex(b, b.TempDir(), cluster.NewReader().SelectCell(cell)))
			}
			traffic.Wait()
			for name, indexes := range map[string][]*Index{"each": indexes, "one": {openIndex(b, b.TempDir(), cluster.NewReader())}} {
				startTime, startCPUTime := time.Now(), getCPUTime(b)
				var updates errgroup.Group
				for _, x := range indexes {
					updates.Go(func() error { return x.Update(b.Context()) })
					updates.Go(func() error { return x.UpdateFiles(b.Context()) })
				}
				testenv.RequireNoError(b, updates.Wait())
				b.ReportMetric(float64(b.N)/time.Since(startTime).Seconds(), name+"-x-real-time")
				b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()/float64(b.N*cellCount), name+"-cores/cell")
			}
		})
	}
}
