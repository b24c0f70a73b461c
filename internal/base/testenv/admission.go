package testenv

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minFreeDiskSize keeps a full disk from showing as unrelated failures.
	minFreeDiskSize       = 2 << 30
	admissionPollInterval = 20 * time.Millisecond
	// minIdleShare leaves room for the bursts of the admitted labs, such as their start or a replay.
	minIdleShare = 0.35
)

// admissions is the state of this process's tests.
var admissions = struct {
	sync.Mutex
	admitted     map[string]bool // by the name of the test
	waitingCount int
}{admitted: map[string]bool{}}

// ReserveCores blocks until coreCount of the machine's cores are not reserved by
// any test process of this user, and reserves them until t ends. The reservation
// covers later calls of t and of its subtests, so no test waits while it holds one.
//
// Tests that -run selects are admitted first, so that nobody waits for a whole suite.
// The others follow longest first, according to durations.txt in this package. Once a
// quarter of the cores is reserved, they also wait until minIdleShare of the machine is idle.
func ReserveCores(t testing.TB, coreCount int) {
	t.Helper()
	if !startWaiting(t) {
		return
	}
	priority := getExpectedDuration(t)
	if isSelectedByRun() {
		priority = math.MaxInt64
	}
	release, err := waitForCores(coreCount, priority)
	admissions.Lock()
	admissions.waitingCount--
	admissions.admitted[t.Name()] = true
	admissions.Unlock()
	startTime := time.Now()
	t.Cleanup(func() {
		admissions.Lock()
		delete(admissions.admitted, t.Name())
		admissions.Unlock()
		release()
		recordDuration(t, time.Since(startTime))
	})
	RequireNoError(t, errors.Join(err, checkFreeDisk(os.TempDir())))
}

func isSelectedByRun() bool { return flag.Lookup("test.run").Value.String() != "" }

// startWaiting counts t as waiting, unless it or one of its parents has been admitted.
func startWaiting(t testing.TB) bool {
	admissions.Lock()
	defer admissions.Unlock()
	for name := range admissions.admitted {
		if strings.HasPrefix(t.Name()+"/", name+"/") {
			return false
		}
	}
	admissions.waitingCount++
	return true
}

func waitForCores(coreCount int, priority time.Duration) (release func(), err error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return func() {}, err
	}
	// On the smallest machines, two labs still overlap their timeouts.
	minCapacity := max(runtime.NumCPU()/4, 4)
	cores := semaphore{directory: filepath.Join(cache, "decoysplice-test-cores"), capacity: max(runtime.NumCPU(), minCapacity), minCapacity: minCapacity}
	request, err := cores.enqueue(coreCount, priority)
	if err != nil {
		return func() {}, err
	}
	for {
		isGranted, err := request.tryAcquire(func() bool { return !isSelectedByRun() && measureIdleShare() < minIdleShare })
		if isGranted || err != nil {
			return request.release, err
		}
		if borrowIdleReservation() {
			request.leaveQueue()
			return request.release, nil
		}
		time.Sleep(min(time.Duration(request.position+1)*admissionPollInterval, time.Second))
	}
}

// borrowIdleReservation prevents a deadlock with the limit of -parallel. If waiting tests
// occupy all of it, an admitted test cannot run its parallel subtests, and its cores are idle.
func borrowIdleReservation() bool {
	parallelLimit, _ := strconv.Atoi(flag.Lookup("test.parallel").Value.String())
	admissions.Lock()
	defer admissions.Unlock()
	return len(admissions.admitted) > 0 && admissions.waitingCount >= parallelLimit
}

func checkFreeDisk(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return err
	}
	if freeSize := status.Bavail * uint64(status.Bsize); freeSize < minFreeDiskSize {
		return fmt.Errorf("%s has %d MiB of free space, expected at least %d", directory, freeSize>>20, minFreeDiskSize>>20)
	}
	return nil
}
