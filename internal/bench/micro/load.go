package micro

import (
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// usage is what the relay spent on some work.
type usage struct{ elapsed, cpu time.Duration }

// measureClients calls work for all clients concurrently.
func (t *testbed) measureClients(clients []client, work func(client) error) (usage, error) {
	startTime, startCPU := time.Now(), t.relay.readCPUTime()
	var group errgroup.Group
	for _, c := range clients {
		group.Go(func() error { return work(c) })
	}
	err := group.Wait()
	return usage{elapsed: time.Since(startTime), cpu: t.relay.readCPUTime() - startCPU}, err
}

// runClosedLoop keeps one exchange in flight on each client.
func (t *testbed) runClosedLoop(clients []client, duration time.Duration) (exchangeCount float64, _ usage, _ error) {
	var count atomic.Int64
	deadline := time.Now().Add(duration)
	used, err := t.measureClients(clients, func(c client) (err error) {
		for number := 1; err == nil && time.Now().Before(deadline); number++ {
			err = c.runExchange(number)
			count.Add(1)
		}
		return err
	})
	return float64(count.Load()), used, err
}

// runOpenLoop starts an exchange every interval, and returns the sorted
// latencies, which count from the scheduled times.
func runOpenLoop(clients []client, interval, duration time.Duration) ([]time.Duration, error) {
	latencies := make([]time.Duration, duration/interval+1)
	queues := make([]chan int, len(clients))
	var startTime time.Time
	var group errgroup.Group
	for index, c := range clients {
		queues[index] = make(chan int, len(latencies)/len(clients)+1)
		group.Go(func() error {
			for number := range queues[index] {
				if err := c.runExchange(number); err != nil {
					return err
				}
				latencies[number] = time.Since(startTime) - time.Duration(number)*interval
			}
			return nil
		})
	}
	startTime = time.Now()
	for number := range latencies {
		// time.Sleep would round the delay up to a millisecond.
		for scheduled := startTime.Add(time.Duration(number) * interval); time.Now().Before(scheduled); {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(scheduled)))), nil)
		}
		queues[number%len(clients)] <- number
	}
	for _, queue := range queues {
		close(queue)
	}
	err := group.Wait()
	slices.Sort(latencies)
	return latencies, err
}

// measureSyncs returns the sorted durations of 4 KiB overwrites with fdatasync.
func measureSyncs(directory string) ([]time.Duration, error) {
	file, err := os.CreateTemp(directory, "sync-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	block, durations := make([]byte, 4<<10), make([]time.Duration, 300)
	for index := range durations {
		startTime := time.Now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return nil, err
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return nil, err
		}
		durations[index] = time.Since(startTime)
	}
	slices.Sort(durations)
	return durations, nil
}
