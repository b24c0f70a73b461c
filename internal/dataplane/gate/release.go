package gate

import (
	"runtime"
	"sync"
)

// releaseQueue releases the segments of the flows whose watermark has advanced.
// It holds each flow at most once.
type releaseQueue struct {
	mutex     sync.Mutex
	flows     []*flow
	isRunning bool
}

func (q *releaseQueue) addFlow(f *flow) {
	if f.isReleaseQueued.Swap(true) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.flows = append(q.flows, f); !q.isRunning {
		q.isRunning = true
		go q.releaseFlows()
	}
}

func (q *releaseQueue) releaseFlows() {
	for flows := q.takeFlows(); len(flows) > 0; flows = q.takeFlows() {
		// A reply that only waits for a processor makes its flow's ACK redundant.
		runtime.Gosched()
		for _, f := range flows {
			if f.isReleaseQueued.Store(false); f.needsRelease() {
				f.releaseSegments()
			}
		}
	}
}

func (q *releaseQueue) takeFlows() (flows []*flow) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	flows, q.flows, q.isRunning = q.flows, nil, len(q.flows) > 0
	return flows
}
