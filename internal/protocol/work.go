package protocol

// WorkLimiter is a Host that bounds the processor time that one source can request.
type WorkLimiter interface {
	// RunLimitedWork calls work, which must not block, once the source may use a
	// processor. It fails without that call if the connection closes first.
	RunLimitedWork(work func() error) error
}
