package commit

// A new standby gets each session's log and state in the background. The session's commits
// are confirmed without it until then.
const (
	// copyBacklogLimit keeps copies from delaying the commits of other sessions.
	copyBacklogLimit = 512 << 10
	// copyReadLimit bounds a channel's LogRequests, including those whose results are queued.
	copyReadLimit = 8
)

func (r *remoteReplica) needsCopy() bool {
	s := r.session
	if r.channel == nil || s.phase != sessionOpen || s.isSwitching || s.transfer != nil {
		return false
	}
	return r == s.next || len(s.state) > 0 && (!r.isCurrent || r.logEnd < s.logEnd)
}

func (r *remoteReplica) needsLog() bool {
	return r.needsCopy() && len(r.session.state) > 0 && r.logEnd < r.session.logEnd
}

func (r *remoteReplica) requestCopy() {
	if c := r.channel; r.needsCopy() && !r.isCopying && c.connection != connectionClosed {
		r.isCopying, c.copyQueue = true, append(c.copyQueue, r)
		c.effects.Wake()
	}
}

func (c *Channel) canCopy() bool {
	return c.state != channelAsynchronous && c.connection != connectionClosed
}

// continueCopies serves the queue in rotation, so that short logs finish first.
func (c *Channel) continueCopies() {
	for len(c.copyQueue) > 0 && c.canCopy() && c.readCount < copyReadLimit && c.switchCount < switchLimit && c.getBacklogSize() < copyBacklogLimit {
		r := c.copyQueue[0]
		c.copyQueue[0], c.copyQueue = nil, c.copyQueue[1:]
		if r.needsLog() {
			c.readCount++
			r.session.effects.ReadLog(LogRequest{Start: r.logEnd, End: r.session.logEnd, replica: r, channel: c, logGeneration: r.session.logGeneration})
		} else {
			r.isCopying = false
			r.finishCopy()
		}
	}
}

// HandleLog takes the log in [request.Start, end). After a failure, end is request.Start, and
// the session's next commit repeats the request.
func (s *Session) HandleLog(request LogRequest, data []byte, end int64) {
	r, c := request.replica, request.channel
	c.readCount--
	r.isCopying = false
	if start := r.replicaPosition; r.needsLog() && c.canCopy() && request.logGeneration == s.logGeneration && r.logEnd == request.Start {
		r.appendLog(data, end)
		if queued := r.submitRecords(start); queued != nil {
			queued.isCopy = true
			c.readCount++
		}
		r.finishCopy()
	}
	if end > request.Start {
		r.requestCopy()
	}
	c.continueCopies()
}

// finishCopy does nothing unless the replica has the log.
func (r *remoteReplica) finishCopy() {
	switch s, start := r.session, r.replicaPosition; {
	case !r.needsCopy() || r.needsLog():
	case !r.channel.canCopy():
		r.requestCopy()
	case r == s.replica:
		r.appendState(s.state, s.attachments)
		r.submitRecords(start)
		s.awaitStandby(true)
	case len(r.queue) == 0 && s.replica.channel.canEndReplicas():
		s.startSwitch()
	}
}
