package writer

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A source's output is not limited while it has allowance.
	outputAllowance          = 512 << 20
	outputAllowancePerSecond = 128 << 10
	// excessOutputPerSecond is divided equally among the sources without allowance.
	excessOutputPerSecond = 4 << 20
	// outputChargeSize is how much output a stream logs between charges, so that
	// an interactive stream takes no shared lock and does not wait.
	outputChargeSize = 128 << 10
	// Each input exempts the output of a small reply, which grows with the time since the last input.
	minReplySize, maxReplySize, replySizePerSecond = 512, 16 << 10, 16 << 10
	// excessIdleTimeout is how long an idle source keeps its share of the excess rate.
	excessIdleTimeout      = time.Second
	allowanceSweepInterval = time.Minute
)

// outputLimiter bounds the output that sources make a writer log. Unlike input,
// endless output costs a source one command.
type outputLimiter struct {
	mutex sync.Mutex
	// allowances outlive streams, so that reconnecting restores nothing.
	allowances map[netip.Addr]*rate.Limiter
	// resumeTimes has an entry for each source that shares the excess rate.
	resumeTimes map[netip.Addr]time.Time
	sweepTime   time.Time
}

// chargeSource returns the time at which the charged stream may log more output.
func (l *outputLimiter) chargeSource(address netip.Addr, byteCount int, now time.Time) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.allowances == nil {
		l.allowances, l.resumeTimes = map[netip.Addr]*rate.Limiter{}, map[netip.Addr]time.Time{}
	}
	if now.Sub(l.sweepTime) > allowanceSweepInterval {
		l.sweepTime = now
		maps.DeleteFunc(l.allowances, func(_ netip.Addr, allowance *rate.Limiter) bool { return allowance.TokensAt(now) >= outputAllowance })
	}
	if l.allowances[address] == nil {
		l.allowances[address] = rate.NewLimiter(outputAllowancePerSecond, outputAllowance)
	}
	isAllowed := l.allowances[address].AllowN(now, byteCount)
	if isAllowed {
		return time.Time{}
	}
	maps.DeleteFunc(l.resumeTimes, func(_ netip.Addr, resumeTime time.Time) bool { return now.Sub(resumeTime) > excessIdleTimeout })
	if l.resumeTimes[address].Before(now) {
		l.resumeTimes[address] = now
	}
	duration := time.Duration(byteCount) * time.Second / excessOutputPerSecond * time.Duration(len(l.resumeTimes))
	l.resumeTimes[address] = l.resumeTimes[address].Add(duration)
	return l.resumeTimes[address]
}

func (s *Stream) chargeOutputLocked(byteCount int, now time.Time) {
	s.unchargedOutputBytes += byteCount
	if s.unchargedOutputBytes >= outputChargeSize && s.source != nil {
		s.outputResumeTime = s.writer.outputLimiter.chargeSource(s.source.address, s.unchargedOutputBytes, now)
		s.unchargedOutputBytes = 0
	}
}

// exemptReplyLocked keeps small replies from adding up to a charge, which would wait
// behind the source's downloads.
func (s *Stream) exemptReplyLocked(now time.Time) {
	replySize := min(max(now.Sub(s.inputTime).Seconds()*replySizePerSecond, minReplySize), maxReplySize)
	s.unchargedOutputBytes, s.inputTime = max(s.unchargedOutputBytes-int(replySize), 0), now
}

// WaitOutputCapacity is WaitCapacity before a read from the decoy. It also slows
// the bulk output of a source that has used its outputAllowance.
func (s *Stream) WaitOutputCapacity(ctx context.Context) error {
	s.mutex.Lock()
	resumeTime := s.outputResumeTime
	s.mutex.Unlock()
	if !resumeTime.IsZero() && time.Until(resumeTime) > 0 {
		select {
		case <-time.After(time.Until(resumeTime)):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.writer.done:
			return ErrClosed
		}
	}
	return s.WaitCapacity(ctx)
}
