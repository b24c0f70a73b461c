package commit

// A new standby gets each session's log and state in the background. The session's commits
// are confirmed without it until then.
const (
	// copyBacklogLimit keeps copies from delaying the commits of other sessions.
	copyBacklogLimit = 512 << 10
	// copyReadLimit bounds a channel's concurrent LogRequests.
	copyReadLimit = 4
)

func (s *Session) needsCopy() bool {
	return s.channel != nil && s.phase == sessionOpen && !s.isCurrent && len(s.state) > 0
}

func (s *Session) requestCopy() {
	if s.needsCopy() && !s.isCopying {
		s.isCopying = true
		s.channel.copyQueue = append(s.channel.copyQueue, s)
		s.channel.effects.Wake()
	}
}

// continueCopies serves the queue in rotation, so that short logs finish first.
func (c *Channel) continueCopies() {
	for len(c.copyQueue) > 0 && c.readCount < copyReadLimit && c.getBacklogSize() < copyBacklogLimit {
		session := c.copyQueue[0]
		c.copyQueue[0], c.copyQueue = nil, c.copyQueue[1:]
		switch {
		case session.channel != c || !session.isCopying:
		case session.needsCopy() && session.sentLogEnd < session.logEnd:
			c.readCount++
			session.startReplica()
			session.effects.ReadLog(LogRequest{Start: session.sentLogEnd, End: session.logEnd, channel: c, replicaIndex: session.replicaIndex})
		default:
			session.isCopying = false
			session.finishCopy()
		}
	}
}

// HandleLog takes the log in [request.Start, end). After a failure, end is request.Start, and
// the session's next commit repeats the request.
func (s *Session) HandleLog(request LogRequest, data []byte, end int64) {
	request.channel.readCount--
	if s.channel == request.channel {
		s.isCopying = false
		if s.replicaIndex == request.replicaIndex && s.sentLogEnd == request.Start && s.needsCopy() {
			s.sendLog(data, end)
			s.finishCopy()
		}
		if end > request.Start {
			s.requestCopy()
		}
	}
	request.channel.continueCopies()
}

func (s *Session) finishCopy() {
	if s.needsCopy() && s.sentLogEnd == s.logEnd {
		s.sendState(s.state, s.attachments)
		s.awaitStandby(true)
	}
}
