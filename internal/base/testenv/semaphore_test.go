package testenv

import (
	"testing"
	"time"
)

func enqueueRequest(t *testing.T, s semaphore, weight int, priority time.Duration) *permitRequest {
	t.Helper()
	request, err := s.enqueue(weight, priority)
	RequireNoError(t, err)
	t.Cleanup(request.release)
	return request
}

func expectGrant(t *testing.T, request *permitRequest, expected bool) {
	t.Helper()
	if isGranted, err := request.tryAcquire(func() bool { return false }); isGranted != expected || err != nil {
		t.Fatalf("tryAcquire returned %t and %v, expected %t", isGranted, err, expected)
	}
}

func TestLightRequestDoesNotOvertakeAHeavyOne(t *testing.T) {
	s := semaphore{directory: t.TempDir(), capacity: 4}
	first, heavy, light := enqueueRequest(t, s, 3, 0), enqueueRequest(t, s, 9, 0), enqueueRequest(t, s, 1, 0)
	expectGrant(t, first, true)
	expectGrant(t, heavy, false)
	expectGrant(t, light, false)
	first.release()
	expectGrant(t, heavy, true)
	expectGrant(t, light, false)
	heavy.release()
	expectGrant(t, light, true)
}

func TestLongestTestIsAdmittedFirst(t *testing.T) {
	s := semaphore{directory: t.TempDir(), capacity: 2}
	short, long := enqueueRequest(t, s, 1, time.Second), enqueueRequest(t, s, 1, time.Minute)
	expectGrant(t, short, false)
	expectGrant(t, long, true)
	expectGrant(t, short, true)
}

func TestDeadProcessBlocksNobody(t *testing.T) {
	s := semaphore{directory: t.TempDir(), capacity: 1}
	holder, waiter, survivor := enqueueRequest(t, s, 1, 0), enqueueRequest(t, s, 1, 0), enqueueRequest(t, s, 1, 0)
	expectGrant(t, holder, true)
	holder.permits[0].Close()
	expectGrant(t, survivor, false)
	waiter.entry.Close()
	expectGrant(t, survivor, true)
}

func TestOverloadLeavesOnlyTheMinimumCapacity(t *testing.T) {
	s := semaphore{directory: t.TempDir(), capacity: 8, minCapacity: 4}
	var request *permitRequest
	for index, expected := range []bool{true, true, false} {
		request = enqueueRequest(t, s, 2, 0)
		if isGranted, err := request.tryAcquire(func() bool { return true }); isGranted != expected || err != nil {
			t.Fatalf("request %d: tryAcquire returned %t and %v, expected %t", index, isGranted, err, expected)
		}
	}
	expectGrant(t, request, true)
}
