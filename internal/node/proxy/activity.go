package proxy

import (
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/splice"
)

// activity is the state of a connection's TCP stream towards its client.
type activity struct {
	idleTime time.Duration
	// unansweredCount is the number of consecutive retransmissions or window probes.
	unansweredCount uint8
	// mayHaveOutput is false if nothing is unacknowledged or unsent.
	mayHaveOutput bool
}

// getSplice returns nil unless a packet splice has frozen the connection's socket.
func (c *connection) getSplice() *splice.Splice {
	if r := c.relay.Load(); r != nil {
		return r.splice.joined.Load()
	}
	return nil
}

// getActivity asks the splice, or else the kernel, so that a relay's data path needs no clock.
func (c *connection) getActivity() activity {
	if joined := c.getSplice(); joined != nil {
		spliced := joined.GetActivity()
		return activity{idleTime: time.Since(spliced.DataTime), unansweredCount: spliced.UnansweredCount, mayHaveOutput: true}
	}
	return convertTCPInfo(c.getTCPInfo())
}

func convertTCPInfo(info *unix.TCPInfo) activity {
	idleMilliseconds := min(info.Last_data_recv, info.Last_data_sent)
	if info.Retransmits > 0 { // Retransmissions to a vanished client are no activity.
		idleMilliseconds = info.Last_ack_recv
	}
	return activity{
		idleTime:        time.Duration(idleMilliseconds) * time.Millisecond,
		unansweredCount: max(info.Retransmits, info.Probes),
		mayHaveOutput:   info.Unacked > 0 || info.Notsent_bytes > 0 || info.Probes > 0,
	}
}
