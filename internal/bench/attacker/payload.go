package attacker

import (
	"context"
	"io"
	"time"
)

// payloadReader yields the random bytes of one transfer at the workload's
// transfer rate and counts them as load.
type payloadReader struct {
	ctx       context.Context
	session   *session
	size      int64
	readSize  int64
	startTime time.Time
}

func newPayloadReader(ctx context.Context, s *session, size int64) *payloadReader {
	return &payloadReader{ctx: ctx, session: s, size: size, startTime: time.Now()}
}

func (r *payloadReader) Read(buffer []byte) (int, error) {
	if r.readSize == r.size {
		return 0, io.EOF
	}
	generator := r.session.generator
	buffer = buffer[:min(int64(len(buffer)), r.size-r.readSize)]
	r.readSize += int64(len(buffer))
	delay := max(time.Until(r.startTime.Add(generator.Workload.GetTransferTime(r.readSize))), 0)
	// The timeout applies to each piece, and does not run during pacing.
	if err := r.session.wire.SetDeadline(time.Now().Add(delay + r.session.plan.Timeout)); err != nil {
		return 0, err
	}
	if err := sleepFor(r.ctx, delay); err != nil {
		return 0, err
	}
	if generator.Workload.GetWindow().Contains(generator.getOffset()) {
		r.session.record.Volume.PayloadBytes += int64(len(buffer))
	}
	return r.session.payload.Read(buffer)
}
