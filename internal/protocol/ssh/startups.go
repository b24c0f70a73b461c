package ssh

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

// startupLimit is sshd's MaxStartups: from start unauthenticated connections on,
// percent of the new ones are refused, rising linearly to all of them at full.
type startupLimit struct {
	start, percent, full int
}

func parseStartupLimit(text string) (limit startupLimit, ok bool) {
	var numbers []int
	for field := range strings.SplitSeq(text, ":") {
		number, err := strconv.Atoi(field)
		if err != nil || number < 1 {
			return limit, false
		}
		numbers = append(numbers, number)
	}
	switch len(numbers) {
	case 1:
		return startupLimit{start: numbers[0], percent: 100, full: numbers[0]}, true
	case 3:
		limit = startupLimit{start: numbers[0], percent: numbers[1], full: numbers[2]}
		return limit, limit.start <= limit.full && limit.percent <= 100
	default:
		return limit, false
	}
}

func (l startupLimit) computeRefusalPercent(connectionCount int) int {
	switch {
	case connectionCount < l.start:
		return 0
	case connectionCount >= l.full:
		return 100
	default:
		return l.percent + (100-l.percent)*(connectionCount-l.start)/(l.full-l.start)
	}
}

// startupCounter counts the unauthenticated connections of each public address.
type startupCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *startupCounter) tryIncrement(address string, limit startupLimit) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if rand.IntN(100) < limit.computeRefusalPercent(c.counts[address]) {
		return false
	}
	if c.counts == nil {
		c.counts = make(map[string]int)
	}
	c.counts[address]++
	return true
}

func (c *startupCounter) decrementCount(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[address]--; c.counts[address] == 0 {
		delete(c.counts, address)
	}
}
